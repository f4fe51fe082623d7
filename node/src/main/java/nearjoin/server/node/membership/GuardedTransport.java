package nearjoin.server.node.membership;

import java.time.Duration;
import java.util.Map;
import nearjoin.cluster.log.ratis.RaftRoutes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Arrivals;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/**
 * The transport of the join and the voter, which a duplicate may not use. Nor may a node ask for
 * votes until it knows that it is no duplicate: its vote for itself would be its office's second.
 * No call goes to a peer whose release is too old.
 */
public record GuardedTransport(Transport transport, DuplicateGuard guard, KnownRoster roster)
    implements Transport {
  @Override
  public String self() {
    return transport.self();
  }

  @Override
  public byte[] call(String peer, Route route, byte[] request, Duration patience)
      throws InterruptedException {
    if (RaftRoutes.asksForVote(route) && !peer.equals(self())) {
      guard.checkUnlessKnown(peer);
    }
    if (guard.refusal().isPresent()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "Another process answers as " + self() + ".");
    }
    try {
      roster.requireSupported(peer);
      return transport.call(peer, route, request, patience);
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.UNREACHABLE) {
        // It may have moved while this node was not listening.
        roster.refreshSoon();
      }
      throw e;
    }
  }

  @Override
  public Map<String, Arrivals.Total> arrivals() {
    return transport.arrivals();
  }

  @Override
  public void serve(Route route, Handler handler) {
    transport.serve(route, handler);
  }
}
