package nearjoin.lab.bench;

import java.util.Arrays;
import java.util.Locale;

/**
 * How long write requests took until they were acknowledged.
 *
 * @param refused those whose first try failed
 * @param p99Ms the least that the slowest 1% took
 */
public record WriteTimes(
    int requests, long refused, double medianMs, double p99Ms, double slowestMs) {
  static WriteTimes of(double[] millis, long refused) {
    if (millis.length == 0) {
      return new WriteTimes(0, refused, 0, 0, 0);
    }
    double[] sorted = Arrays.stream(millis).sorted().toArray();
    int count = sorted.length;
    return new WriteTimes(
        count, refused, sorted[count / 2], sorted[(int) (count * 0.99)], sorted[count - 1]);
  }

  public String sentence() {
    return "Of %d write requests, %d were refused at first; %s."
        .formatted(requests, refused, spread());
  }

  String spread() {
    return String.format(
        Locale.ROOT,
        "the median took %.1f ms, the slowest 1%% at least %.1f ms, and the slowest %.1f ms",
        medianMs,
        p99Ms,
        slowestMs);
  }
}
