package nearjoin.server.node.membership;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Release;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;

/**
 * Refuses peers whose release is too old. Only a cluster that is still at version 1 can have one:
 * in any other, such a node stops by itself. That version does not show that there is one, so each
 * peer is asked for its release.
 */
final class PeerReleases {
  private final NodeContext context;
  private final Set<String> supported = ConcurrentHashMap.newKeySet();

  PeerReleases(NodeContext context) {
    this.context = context;
    supported.add(context.office());
  }

  /** Throws if the peer is too old, or does not answer. */
  void require(String peer) throws InterruptedException {
    if (supported.contains(peer)) {
      return;
    }
    Release release;
    try {
      release =
          NodeCalls.HEALTH
              .ask(
                  context.transport(), peer, Call.Nothing.NOTHING, context.timing().briefPatience())
              .vitals()
              .release();
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.UNREACHABLE) {
        throw e;
      }
      // It is joining, and answers once it has the roster. It is refused then, if need be.
      return;
    }
    release.requireSupported(peer);
    supported.add(peer);
  }
}
