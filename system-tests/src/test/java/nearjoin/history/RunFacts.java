package nearjoin.history;

import java.math.BigDecimal;
import java.util.Map;

/**
 * What the cluster says of a finished run.
 *
 * @param failure empty if the run is complete
 * @param cutoffs office to sequence number
 */
public record RunFacts(
    long run,
    String failure,
    BigDecimal threshold,
    Map<String, Long> cutoffs,
    long records,
    long pairs) {

  public static RunFacts failed(long run, String failure) {
    return new RunFacts(run, failure, BigDecimal.ZERO, Map.of(), 0, 0);
  }

  public String outline() {
    return "run "
        + run
        + (complete() ? " is complete, with " + pairs + " pairs" : " failed: " + failure);
  }

  public void requireComplete() {
    if (!complete()) {
      throw new AssertionError("Nothing was in its way, yet " + outline());
    }
  }

  public boolean complete() {
    return failure.isEmpty();
  }
}
