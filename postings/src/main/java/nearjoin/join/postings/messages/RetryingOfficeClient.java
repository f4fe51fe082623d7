package nearjoin.join.postings.messages;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Backoff;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/**
 * Asks offices until they answer. An answer is a pure function of the office's frozen snapshot, so
 * asking again is always safe, and no step can end with an office left out.
 */
public final class RetryingOfficeClient {
  private static final int MOST_REPORTED = 32;

  private record Wait(long sinceNanos, String problem) {}

  private final Transport transport;
  private final Tuning tuning;
  private final Map<String, Wait> waits = new ConcurrentHashMap<>();
  private final Set<String> lostState = ConcurrentHashMap.newKeySet();
  private volatile String phase = "";

  public RetryingOfficeClient(Transport transport, Tuning tuning) {
    this.transport = transport;
    this.tuning = tuning;
  }

  public byte[] ask(String office, Route route, byte[] request) throws InterruptedException {
    return ask(office, route, _ -> request);
  }

  /**
   * Waits out every failure that the office or an operator can mend.
   *
   * @param request given the number of failures so far
   */
  public byte[] ask(String office, Route route, IntFunction<byte[]> request)
      throws InterruptedException {
    phase = route.phase();
    long since = System.nanoTime();
    waits.put(office, new Wait(since, ""));
    try {
      for (Backoff backoff = tuning.retries().start(); ; ) {
        try {
          return transport.call(
              office, route, request.apply(backoff.failures()), tuning.officePatience());
        } catch (NearjoinException e) {
          if (e.code() == ErrorCode.STATE_LOST) {
            lostState.add(office);
          }
          waits.put(office, new Wait(since, String.valueOf(e.getMessage())));
          backoff.after(e);
        }
      }
    } finally {
      waits.remove(office);
    }
  }

  /**
   * An office vouches only for the index that it has in the end. One that it has lost since may
   * have been damaged when it answered, so the office must start afresh.
   */
  public void requireSameIndex(String office, int earlierBuild, int build) {
    if (earlierBuild != build) {
      lostState.add(office);
      throw new NearjoinException(
          ErrorCode.STATE_LOST, office + " has lost an index from which it had answered.");
    }
  }

  public String phase() {
    return phase;
  }

  /** The offices that have failed to answer, or else the last few that are slow to. */
  public Map<String, String> awaited() {
    Map<String, String> awaited = new TreeMap<>();
    boolean fewLeft = waits.size() <= MOST_REPORTED / 4;
    waits.forEach(
        (office, wait) -> {
          Duration waited = Duration.ofNanos(System.nanoTime() - wait.sinceNanos());
          if (!wait.problem().isEmpty() && awaited.size() < MOST_REPORTED) {
            awaited.put(office, wait.problem());
          } else if (fewLeft && waited.compareTo(tuning.pollHold()) > 0) {
            awaited.put(office, "It has not answered yet.");
          }
        });
    return awaited;
  }

  /** The offices that no longer have the base run's index, and must start afresh. */
  public Set<String> lostState() {
    return Set.copyOf(lostState);
  }
}
