package nearjoin.server.api.http;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Serves each call that may change the cluster as a {@link ClientCall}, whatever its route.
 *
 * @param log empty on a node that is no voter
 */
record ClusterChanges(Supplier<Optional<RunLog>> log) {
  Response serve(Route route, Request request, List<String> path)
      throws IOException, InterruptedException {
    ClientCall call =
        new ClientCall(
            request.idempotencyKey().map(key -> route.method() + path + key).orElse(null),
            request.attempt(),
            request.permit().loggedHash().orElse(null),
            request::clientHasLeft);
    try {
      Optional<RunLog> voter = log.get();
      if (!route.needsQuorum()) {
        // Such a change is made on this node, where no entry would be checked.
        call.requireClient();
      } else if (voter.isPresent() && route.logsRetries()) {
        call.replaceEarlierAttempts(voter.get());
      }
      return Scopes.call(ClientCall.CURRENT, call, () -> route.handler().handle(request));
    } catch (ClientCall.GivenUp e) {
      // If a client does wait, its next attempt has a higher number.
      throw new NearjoinException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()), e);
    }
  }
}
