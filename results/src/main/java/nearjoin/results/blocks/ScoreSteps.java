package nearjoin.results.blocks;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import nearjoin.records.tokens.Threshold;

/**
 * Sums the terms of a {@link SubsetJoin}. A step of depth 0 stands for pairs of one score. A deeper
 * one stands for the step above it with one more token in common, less that step without.
 */
final class ScoreSteps {
  private final Threshold threshold;
  private final List<LongObjectHashMap<Step>> byDepth = new ArrayList<>();

  ScoreSteps(Threshold threshold) {
    this.threshold = threshold;
  }

  static final class Step {
    private final int overlap;
    private final int sizeSum;
    private final int matches;
    private long pairs;
    private long products;

    private Step(int overlap, int sizeSum, int matches) {
      this.overlap = overlap;
      this.sizeSum = sizeSum;
      this.matches = matches;
    }

    /** How many matches one pair on this step stands for. It may be negative. */
    int matches() {
      return matches;
    }

    void add(long morePairs, long moreProducts) {
      pairs += morePairs;
      products += moreProducts;
    }
  }

  Step get(int depth, int overlap, int sizeSum) {
    long key = ((long) sizeSum << Integer.SIZE) + overlap;
    Step step = depth < byDepth.size() ? byDepth.get(depth).get(key) : null;
    return step != null ? step : create(depth, overlap, sizeSum, key);
  }

  /** Ends the summing: each step is handed up, until only scores are left. */
  PairTotals totals() {
    PairTotals totals = new PairTotals();
    for (int depth = byDepth.size() - 1; depth >= 0; depth--) {
      for (var entry : byDepth.get(depth)) {
        Step step = entry.value;
        if (depth > 0) {
          get(depth - 1, step.overlap + 1, step.sizeSum).add(step.pairs, step.products);
          get(depth - 1, step.overlap, step.sizeSum).add(-step.pairs, -step.products);
        } else if (step.matches > 0) {
          totals.add(step.overlap, step.sizeSum - step.overlap, step.pairs, step.products);
        }
      }
    }
    return totals;
  }

  private Step create(int depth, int overlap, int sizeSum, long key) {
    int matches =
        depth > 0
            ? get(depth - 1, overlap + 1, sizeSum).matches
                - get(depth - 1, overlap, sizeSum).matches
            : threshold.isMetBy(overlap, sizeSum - overlap) ? 1 : 0;
    if (depth == byDepth.size()) {
      byDepth.add(new LongObjectHashMap<>());
    }
    Step step = new Step(overlap, sizeSum, matches);
    byDepth.get(depth).put(key, step);
    return step;
  }
}
