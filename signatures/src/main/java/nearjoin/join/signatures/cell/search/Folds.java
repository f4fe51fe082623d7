package nearjoin.join.signatures.cell.search;

/**
 * Chooses the <em>fold</em>: how many rows share a lane of a {@link KeyMatrix}. A lane has all the
 * symbols of its rows, so any fold is exact. A higher one saves probes, and lets more strangers
 * pass. How many depends on the data, so each {@link KeyPass} learns from its own hits.
 */
final class Folds {
  static final int MOST = 6;

  /** Testing one row of a hit takes as long as so many probes. */
  private static final double PROBES_PER_TEST = 1.5;

  /** The rows that a probe hits grow by about this power of the fold. */
  private static final int STEEPNESS = 6;

  private static final int LESSON_PROBES = 1 << 13;

  /** The share of the columns that a usual row has. */
  private static final double DENSITY = 1 / 29.0;

  private static final int MOST_SKIPS = 16;

  /** See {@link #probesPerMeeting}. */
  private static final double[][] COSTS = new double[ProbeFilter.MOST_COUNT + 1][MOST_SKIPS + 1];

  static {
    for (int needed = 0; needed < COSTS.length; needed++) {
      for (int skips = 0; skips <= MOST_SKIPS; skips++) {
        COSTS[needed][skips] = leastCost(needed, skips) / KeyMatrix.LANES;
      }
    }
  }

  /** By the size of a matrix's first row. Threads may overwrite each other's lessons. */
  private final byte[] bySize = new byte[SizeCensus.SIZES];

  private final boolean learns;

  Folds(Tuning tuning) {
    learns = !tuning.eager();
    // Tests should see every fold.
    for (int size = 0; size < bySize.length; size++) {
      bySize[size] = (byte) (learns ? 1 : 1 + size % MOST);
    }
  }

  /** What one thread has seen since its last lesson. */
  final class Tally {
    private final int[] probes = new int[SizeCensus.SIZES];

    /** As if nothing had been folded. */
    private final double[] tests = new double[SizeCensus.SIZES];

    void add(int size, int fold, int moreProbes, long moreTests) {
      probes[size] += moreProbes;
      tests[size] += moreTests == 0 ? 0 : moreTests / growth(fold);
      if (probes[size] >= LESSON_PROBES) {
        learn(size, tests[size] / probes[size]);
        probes[size] = 0;
        tests[size] = 0;
      }
    }
  }

  int of(int size) {
    return bySize[size];
  }

  /**
   * About what a probe and a stranger under its key cost at the best fold, counted in probes.
   *
   * @param needed the symbols that a partner shares beyond the key
   */
  static double probesPerMeeting(int needed, double skips) {
    return COSTS[Math.clamp(needed, 0, ProbeFilter.MOST_COUNT)][
        Math.clamp(Math.round(skips), 0, MOST_SKIPS)];
  }

  private void learn(int size, double unfoldedTests) {
    int now = bySize[size];
    int best = Math.max(1, now - 1);
    while (best < Math.min(MOST, now + 1)
        && cost(best + 1, unfoldedTests * growth(best + 1))
            < cost(best, unfoldedTests * growth(best))) {
      best++;
    }
    if (learns && best != now) {
      bySize[size] = (byte) best;
    }
  }

  private static double growth(int fold) {
    double growth = 1;
    for (int i = 0; i < STEEPNESS; i++) {
      growth *= fold;
    }
    return growth;
  }

  private static double leastCost(int needed, int skips) {
    double least = Double.MAX_VALUE;
    for (int fold = 1; fold <= MOST; fold++) {
      double chance = 1;
      for (int i = 1; i <= needed; i++) {
        // A probe reads a symbol or two more than it must.
        chance *= fold * DENSITY * (skips + 1.5 + i) / i;
      }
      least = Math.min(least, cost(fold, Math.min(1, chance) * fold * KeyMatrix.LANES));
    }
    return least;
  }

  private static double cost(int fold, double testsPerProbe) {
    return (1 + PROBES_PER_TEST * testsPerProbe) / fold;
  }
}
