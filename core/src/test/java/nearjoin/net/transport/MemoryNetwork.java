package nearjoin.net.transport;

import static nearjoin.net.transport.Failure.unreachable;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import nearjoin.common.error.NearjoinException;

/**
 * Transports that talk within one JVM, with the contract of {@link TlsTransport} and seeded faults.
 *
 * <p>Each (caller, callee, route) draws from a random stream of its own, so the fate of its n-th
 * call depends on the seed alone, not on how threads interleave. A lost message fails its call at
 * once, as a broken connection does; a partition or a pause is silence, and uses up the caller's
 * patience. Traffic counts payload only.
 */
public final class MemoryNetwork {
  private static final long WATCH_MS = 5;

  private final long seed;
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Map<String, Traffic> traffic = new ConcurrentHashMap<>();
  private final Map<List<Object>, SplittableRandom> streams = new ConcurrentHashMap<>();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
  private final Set<String> paused = ConcurrentHashMap.newKeySet();
  private final Map<Thread, Endpoint> handlers = new ConcurrentHashMap<>();
  private volatile Faults faults = Faults.NONE;
  private volatile Interceptor interceptor = (_, _, _) -> Verdict.DELIVER;

  /** The chance of each fault for a call, and the longest delay of a request or an answer. */
  public record Faults(double lostRequest, double lostAnswer, double duplicate, int maxDelayMs) {
    public static final Faults NONE = new Faults(0, 0, 0, 0);
  }

  /** Sees each call before it leaves: the place to strike at a chosen step. */
  public interface Interceptor {
    Verdict onCall(String caller, String callee, Route route);
  }

  /** What an interceptor does to a call, on top of the random faults. */
  public enum Verdict {
    DELIVER,
    LOSE_REQUEST,
    LOSE_ANSWER
  }

  private final Set<Transport> clones = ConcurrentHashMap.newKeySet();

  private record Fate(
      boolean lostRequest, boolean lostAnswer, boolean duplicate, int outMs, int backMs) {}

  public MemoryNetwork(long seed) {
    this.seed = seed;
  }

  /** Starts the office, or restarts it: an earlier transport of that name is dead from now on. */
  public Transport join(String office) {
    Endpoint endpoint = new Endpoint(office);
    traffic.put(office, endpoint.counted);
    paused.remove(office);
    endpoints.put(office, endpoint);
    return endpoint;
  }

  /** A second process under the office's name. It can call, but calls go to the first. */
  public Transport joinAsClone(String office) {
    Endpoint endpoint = new Endpoint(office);
    clones.add(endpoint);
    return endpoint;
  }

  /** A new process gets the office's calls, and the one that had them goes on as a clone. */
  public Transport takeOver(String office) {
    clones.add(endpoints.get(office));
    return join(office);
  }

  public void endClone(Transport clone) {
    clones.remove(clone);
  }

  /** Calls to and from the office fail, those under way too, until it joins again. */
  public void down(String office) {
    endpoints.remove(office);
  }

  /**
   * The handlers of an office that is down run on, unlike a dead process's, and may still write its
   * files. The wait is bounded, since a test may be holding one.
   */
  public void awaitDeadHandlers(String office) {
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
    while (handlers.values().stream().anyMatch(it -> it.office.equals(office) && !it.isUp())
        && System.nanoTime() - end < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WATCH_MS));
    }
  }

  /** Holds all that the office sends and receives. Its own threads go on. */
  public void pause(String office) {
    paused.add(office);
  }

  public void resume(String office) {
    paused.remove(office);
  }

  /** Holds what goes from one office to another, but not the other way. */
  public void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  public void mend(String from, String to) {
    cuts.remove(List.of(from, to));
  }

  public void partition(Collection<String> side, Collection<String> otherSide) {
    for (String one : side) {
      for (String other : otherSide) {
        cut(one, other);
        cut(other, one);
      }
    }
  }

  public void setFaults(Faults faults) {
    this.faults = faults;
  }

  public void intercept(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Ends all faults, partitions and pauses. Offices that are down stay down. */
  public void heal() {
    faults = Faults.NONE;
    cuts.clear();
    paused.clear();
  }

  /** The counter of the office's latest start. */
  public Traffic traffic(String office) {
    return traffic.get(office);
  }

  public long bytesMoved() {
    return traffic.values().stream().mapToLong(counter -> counter.total().sent()).sum();
  }

  private Fate draw(String caller, String callee, Route route, Verdict verdict) {
    SplittableRandom random =
        streams.computeIfAbsent(
            List.of(caller, callee, route.id()),
            key -> new SplittableRandom(seed * 1_000_003 + key.toString().hashCode()));
    Faults now = faults;
    synchronized (random) {
      return new Fate(
          random.nextDouble() < now.lostRequest() || verdict == Verdict.LOSE_REQUEST,
          random.nextDouble() < now.lostAnswer() || verdict == Verdict.LOSE_ANSWER,
          random.nextDouble() < now.duplicate(),
          random.nextInt(now.maxDelayMs() + 1),
          random.nextInt(now.maxDelayMs() + 1));
    }
  }

  private final class Endpoint implements Transport {
    private final String office;
    private final Routes routes = new Routes();
    private final Traffic counted = new Traffic();

    Endpoint(String office) {
      this.office = office;
    }

    @Override
    public String self() {
      return office;
    }

    @Override
    public void serve(Route route, Handler handler) {
      routes.serve(route, handler);
    }

    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      Routes.checkSize(request);
      Verdict verdict = interceptor.onCall(office, peer, route);
      Endpoint callee = endpoints.get(peer);
      if (callee == null || !isUp()) {
        throw unreachable(peer, "one end is down");
      }
      if (peer.equals(office)) {
        return routes.answerOwn(office, route, request);
      }
      Fate fate = draw(office, peer, route, verdict);
      byte[] copy = request.clone();
      CompletableFuture<byte[]> answer = new CompletableFuture<>();
      Thread.startVirtualThread(
          () -> {
            try {
              answer.complete(exchange(callee, route, copy, fate));
            } catch (RuntimeException | InterruptedException e) {
              answer.completeExceptionally(e);
            }
          });
      return await(answer, callee, patience);
    }

    private byte[] exchange(Endpoint callee, Route route, byte[] request, Fate fate)
        throws InterruptedException {
      carry(callee, route, request.length, fate.outMs(), fate.lostRequest());
      if (fate.duplicate()) {
        byte[] again = request.clone();
        Thread.startVirtualThread(() -> deliverAgain(callee, route, again, fate.backMs()));
      }
      byte[] answer;
      try {
        answer = callee.answer(office, route, request);
      } catch (NearjoinException refusal) {
        callee.carry(this, route, 0, fate.backMs(), fate.lostAnswer());
        throw new NearjoinException(refusal.code(), refusal.getMessage());
      }
      callee.carry(this, route, answer.length, fate.backMs(), fate.lostAnswer());
      return answer.clone();
    }

    private byte[] answer(String caller, Route route, byte[] request) throws InterruptedException {
      handlers.put(Thread.currentThread(), this);
      try {
        return routes.answer(caller, route.id(), request);
      } finally {
        handlers.remove(Thread.currentThread());
      }
    }

    private void deliverAgain(Endpoint callee, Route route, byte[] request, int delayMs) {
      try {
        carry(callee, route, request.length, delayMs, false);
        callee.answer(office, route, request);
      } catch (NearjoinException | InterruptedException ignored) {
        // Nobody waits for a duplicate's answer.
      }
    }

    /** Like TCP, a message that was held up arrives late rather than never. */
    private void carry(Endpoint to, Route route, int bytes, int delayMs, boolean lost)
        throws InterruptedException {
      counted.add(to.office, route.phase(), bytes, 0);
      Thread.sleep(delayMs);
      for (int heldMs = 0; !reaches(to) && isUp() && to.isUp(); heldMs += 20) {
        if (heldMs > 60_000) {
          throw unreachable(to.office, "the connection timed out");
        }
        Thread.sleep(20);
      }
      if (lost || !isUp() || !to.isUp()) {
        throw unreachable(to.office, "a message was lost");
      }
      to.counted.add(office, route.phase(), 0, bytes);
    }

    private byte[] await(CompletableFuture<byte[]> answer, Endpoint callee, Duration patience)
        throws InterruptedException {
      long heardNanos = System.nanoTime();
      for (long waitMs = WATCH_MS; ; waitMs = Math.min(2 * waitMs, 10 * WATCH_MS)) {
        try {
          return answer.get(waitMs, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
          throw (RuntimeException) e.getCause();
        } catch (TimeoutException e) {
          if (!isUp() || !callee.isUp()) {
            throw unreachable(callee.office, "one end went down");
          } else if (paused.contains(office) || (reaches(callee) && callee.reaches(this))) {
            heardNanos = System.nanoTime();
          } else if (System.nanoTime() - heardNanos > patience.toNanos()) {
            throw unreachable(callee.office, "it stayed silent");
          }
        }
      }
    }

    private boolean isUp() {
      return Objects.equals(endpoints.get(office), this) || clones.contains(this);
    }

    private boolean reaches(Endpoint other) {
      return !cuts.contains(List.of(office, other.office))
          && !paused.contains(office)
          && !paused.contains(other.office);
    }
  }
}
