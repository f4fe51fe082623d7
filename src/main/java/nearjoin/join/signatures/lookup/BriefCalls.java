package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;

/** Calls that somebody waits for. Where there is a choice, a silent peer costs only the first. */
final class BriefCalls {
  private final SignatureContext node;

  /** The peers that did not answer, each with the time of the last try. */
  private final Map<String, Long> absent = new ConcurrentHashMap<>();

  /** One of several peers' answer. */
  record Reply(String peer, byte[] answer) {}

  BriefCalls(SignatureContext node) {
    this.node = node;
  }

  String self() {
    return node.transport().self();
  }

  byte[] call(String peer, Route route, byte[] request) throws InterruptedException {
    try {
      byte[] answer = node.transport().call(peer, route, request, node.timing().witnessWait());
      absent.remove(peer);
      return answer;
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.UNREACHABLE) {
        absent.put(peer, System.nanoTime());
      }
      throw e;
    }
  }

  /** Asks them in turn, the absent ones last. Throws {@code NOT_READY} with all their reasons. */
  Reply callAny(List<String> peers, Route route, byte[] request) throws InterruptedException {
    Set<String> inTurn = new LinkedHashSet<>(present(peers));
    inTurn.addAll(peers);
    List<String> reasons = new ArrayList<>();
    for (String peer : inTurn) {
      try {
        return new Reply(peer, call(peer, route, request));
      } catch (NearjoinException e) {
        if (e.code() == ErrorCode.NOT_FOUND) {
          throw e;
        }
        reasons.add((e.code() == ErrorCode.UNREACHABLE ? "" : peer + ": ") + e.getMessage());
      }
    }
    throw new NearjoinException(ErrorCode.NOT_READY, String.join(" ", reasons));
  }

  /** Those not known to be absent. The others are tried again in the background. */
  List<String> present(List<String> peers) {
    peers.forEach(this::tryAgainIfDue);
    return peers.stream().filter(peer -> !absent.containsKey(peer)).toList();
  }

  private void tryAgainIfDue(String peer) {
    Long tried = absent.get(peer);
    long now = System.nanoTime();
    if (tried != null
        && now - tried > node.ticks(5).toNanos()
        && absent.replace(peer, tried, now)) {
      Thread.startVirtualThread(
          () -> {
            try {
              var _ = call(peer, LookupRoutes.BASIS, new byte[0]);
            } catch (NearjoinException | InterruptedException _) {
              // It stays absent.
            }
          });
    }
  }
}
