package nearjoin.join.signatures.lookup;

import java.time.Duration;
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

/** Calls that somebody waits for. A silent peer holds up only the first. */
final class BriefCalls {
  /** A peer that has just been silent gets this long to show that it is back. */
  private static final Duration GLANCE = Duration.ofMillis(200);

  private record Silence(NearjoinException failure, long nanos) {}

  private record Ping(Thread thread, long nanos) {}

  private final SignatureContext node;
  private final Map<String, Silence> silent = new ConcurrentHashMap<>();
  private final Map<String, Ping> pings = new ConcurrentHashMap<>();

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
    Silence last = silent.get(peer);
    if (last != null && !isOlder(last.nanos(), node.timing().witnessWait())) {
      var _ = ping(peer).join(GLANCE);
      if (silent.containsKey(peer)) {
        throw last.failure();
      }
    }
    return send(peer, route, request);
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
      var _ = ping(peer);
    }
  }

  /** It goes on after its caller has given up, so that a distant peer is heard too. */
  private Thread ping(String peer) {
    Runnable ping =
        () -> {
          try {
            var _ = send(peer, LookupRoutes.BASIS, new byte[0]);
          } catch (NearjoinException | InterruptedException _) {
            // It stays absent.
          }
        };
    return pings
        .compute(
            peer,
            (_, last) ->
                last != null && !isOlder(last.nanos(), GLANCE)
                    ? last
                    : new Ping(Thread.startVirtualThread(ping), System.nanoTime()))
        .thread();
  }

  private byte[] send(String peer, Route route, byte[] request) throws InterruptedException {
    long start = System.nanoTime();
    Duration patience = node.timing().witnessWait();
    try {
      byte[] answer = node.transport().call(peer, route, request, patience);
      absent.remove(peer);
      silent.remove(peer);
      return answer;
    } catch (NearjoinException e) {
      boolean unreachable = e.code() == ErrorCode.UNREACHABLE;
      if (unreachable) {
        absent.put(peer, System.nanoTime());
      }
      // A failure that comes at once holds nobody up, so the next call may try again.
      boolean waited = unreachable && isOlder(start, patience.dividedBy(2));
      silent.compute(peer, (_, _) -> waited ? new Silence(e, System.nanoTime()) : null);
      throw e;
    }
  }

  private static boolean isOlder(long nanos, Duration age) {
    return System.nanoTime() - nanos > age.toNanos();
  }
}
