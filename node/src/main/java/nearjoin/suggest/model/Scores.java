package nearjoin.suggest.model;

import java.util.Arrays;
import java.util.List;
import nearjoin.suggest.pairs.Likeness;

/** Some pairs' overlaps and unions, a row for each role, so that any sum of them is quick. */
final class Scores {
  private final float[][] overlaps = new float[Integer.SIZE][];
  private final float[][] unions = new float[Integer.SIZE][];
  private final float[] overlap;
  private final float[] union;
  private final int[] steps;

  /** Takes a bit for each role that may count. */
  Scores(List<Likeness> pairs, int roles) {
    overlap = new float[pairs.size()];
    union = new float[pairs.size()];
    steps = new int[pairs.size()];
    for (int role : Draft.places(roles).toArray()) {
      overlaps[role] = new float[steps.length];
      unions[role] = new float[steps.length];
      for (int at = 0; at < steps.length; at++) {
        overlaps[role][at] = pairs.get(at).overlap(role, true);
        unions[role][at] = pairs.get(at).union(role, true);
      }
    }
  }

  /**
   * By pair, the highest {@link Draft#step} that it reaches. The next call overwrites the array.
   */
  int[] stepsUnder(int counted) {
    Arrays.fill(overlap, 0);
    Arrays.fill(union, 0);
    for (int role : Draft.places(counted).toArray()) {
      add(overlap, overlaps[role]);
      add(union, unions[role]);
    }
    for (int at = 0; at < steps.length; at++) {
      steps[at] = (int) (Draft.STEPS * overlap[at] / Math.max(1, union[at]));
    }
    return steps;
  }

  private static void add(float[] sums, float[] row) {
    for (int at = 0; at < sums.length; at++) {
      sums[at] += row[at];
    }
  }
}
