package nearjoin.audit;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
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

  /** Each office has its own copy of a request, and there may be thousands of them. */
  private static final int BYTES_UNDER_WAY =
      (int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 4);

  public SortedMap<String, byte[]> askEach(
      Collection<String> offices, Route route, Function<String, byte[]> request)
      throws InterruptedException {
    return gather(
        offices, request, (office, bytes) -> ask(office, route, bytes, PATIENCES_TO_WAIT));
  }

  /** Leaves out an office that has lost records, and puts what it said into {@code lost}. */
  public SortedMap<String, byte[]> askEachIntact(
      Collection<String> offices,
      Route route,
      Function<String, byte[]> request,
      Map<String, String> lost)
      throws InterruptedException {
    return askEach(
        offices, route, request, code -> code == ErrorCode.RECORDS_LOST, PATIENCES_TO_WAIT, lost);
  }

  /** Leaves out an office whose failure is excused, and puts the reason into {@code leftOut}. */
  SortedMap<String, byte[]> askEach(
      Collection<String> offices,
      Route route,
      Function<String, byte[]> request,
      Predicate<ErrorCode> excused,
      int patiences,
      Map<String, String> leftOut)
      throws InterruptedException {
    Map<String, String> refusals = new ConcurrentHashMap<>();
    SortedMap<String, byte[]> answers =
        gather(
            offices,
            request,
            (office, bytes) -> {
              try {
                return ask(office, route, bytes, patiences);
              } catch (NearjoinException e) {
                if (!excused.test(e.code())) {
                  throw e;
                }
                refusals.put(
                    office, String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
                return new byte[0];
              }
            });
    answers.keySet().removeAll(refusals.keySet());
    leftOut.putAll(refusals);
    return answers;
  }

  private interface Exchange {
    byte[] with(String office, byte[] request) throws InterruptedException;
  }

  private SortedMap<String, byte[]> gather(
      Collection<String> offices, Function<String, byte[]> request, Exchange exchange)
      throws InterruptedException {
    List<String> names = List.copyOf(offices);
    Semaphore turn = new Semaphore(1);
    Semaphore room = new Semaphore(BYTES_UNDER_WAY);
    List<byte[]> answers =
        Parallel.map(
            names.size(),
            at -> {
              byte[] bytes;
              turn.acquire();
              try {
                bytes = compute(() -> request.apply(names.get(at)));
                room.acquire(Math.min(bytes.length, BYTES_UNDER_WAY));
              } finally {
                turn.release();
              }
              try {
                return exchange.with(names.get(at), bytes);
              } finally {
                room.release(Math.min(bytes.length, BYTES_UNDER_WAY));
              }
            });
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

  private byte[] ask(String office, Route route, byte[] request, int patiences)
      throws InterruptedException {
    Duration limit = timing.patience().multipliedBy(patiences);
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
