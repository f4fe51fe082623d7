package nearjoin.audit;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;

/**
 * A voter's calls to the offices, for work that needs every answer.
 *
 * @param need starts the message of a failure, with {@code %s} for the office
 */
public record OfficeCalls(Transport transport, Timing timing, ComputePool pool, String need) {
  /** Outlasts an office's restart. */
  private static final int PATIENCES_TO_WAIT = 6;

  public SortedMap<String, byte[]> askEach(
      Collection<String> offices, Route route, Function<String, byte[]> request)
      throws InterruptedException {
    List<String> names = List.copyOf(offices);
    List<byte[]> answers =
        Parallel.map(
            names.size(),
            at -> ask(names.get(at), route, compute(() -> request.apply(names.get(at)))));
    SortedMap<String, byte[]> byOffice = new TreeMap<>();
    for (int at = 0; at < names.size(); at++) {
      byOffice.put(names.get(at), answers.get(at));
    }
    return byOffice;
  }

  /** All that has been sent in a phase, of whose calls the voter is always one end. */
  public static long bytesMoved(Traffic traffic, String phase) {
    return traffic.byPhase().entrySet().stream()
        .filter(it -> it.getKey().equals(phase) || it.getKey().equals(Traffic.HANDSHAKE))
        .mapToLong(it -> it.getValue().sent() + it.getValue().received())
        .sum();
  }

  public <T> T compute(Callable<T> work) throws InterruptedException {
    return pool.compute(work);
  }

  private byte[] ask(String office, Route route, byte[] request) throws InterruptedException {
    Duration limit = timing.patience().multipliedBy(PATIENCES_TO_WAIT);
    try {
      return timing
          .retries()
          .within(limit, () -> transport.call(office, route, request, timing.patience()));
    } catch (NearjoinException e) {
      throw new NearjoinException(
          e.code() == ErrorCode.STATE_LOST ? ErrorCode.NOT_FOUND : e.code(),
          need.formatted(office) + " " + e.getMessage(),
          e);
    }
  }
}
