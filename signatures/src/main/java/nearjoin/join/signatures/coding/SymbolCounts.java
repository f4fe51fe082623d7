package nearjoin.join.signatures.coding;

/**
 * Estimates how likely a signature is to have each symbol, once it has come that far. An estimate
 * stays near a prior one unless the counts differ by more than chance, as for an office's own
 * towns. It uses only arithmetic that gives the same bits on every machine.
 */
final class SymbolCounts {
  /** The hits' worth of trust in the prior, until the counts contradict it. */
  private static final double TRUST = 40;

  /** Listed tokens come in families, so their rates differ more between batches. */
  private static final double TRUST_IN_LISTED = 4;

  /** The plan knows nothing of an office's local ranks. */
  private static final double TRUST_IN_LOCAL = 1;

  /** The hits' worth of trust in a prior's general level. */
  private static final double TRUST_IN_LEVEL = 20;

  /** The squared deviation, in standard errors, at which trust has halved. */
  private static final double MISFIT = 4;

  private final Alphabet alphabet;
  private final int[] hits;

  /** Summed from the start, the number of times that each symbol could have come. */
  private final int[] trialSteps;

  SymbolCounts(Alphabet alphabet) {
    this.alphabet = alphabet;
    hits = new int[alphabet.size()];
    trialSteps = new int[hits.length + 1];
  }

  /** The next symbol could have been any from {@code from} on. */
  void add(int from, int symbol) {
    hits[symbol]++;
    trialSteps[from]++;
    trialSteps[symbol + 1]--;
  }

  double[] estimate(double[] prior) {
    double[] chances = new double[hits.length];
    double level = hashedLevel(prior);
    int firstListed = alphabet.firstListed();
    for (int symbol = 0, trials = 0; symbol < hits.length; symbol++) {
      trials += trialSteps[symbol];
      if (symbol < alphabet.locals()) {
        chances[symbol] = estimate(hits[symbol], trials, prior[symbol], TRUST_IN_LOCAL);
      } else if (symbol < firstListed) {
        double odds = level * prior[symbol];
        chances[symbol] = estimate(hits[symbol], trials, odds / (odds + 1 - prior[symbol]), TRUST);
      } else {
        chances[symbol] = estimate(hits[symbol], trials, prior[symbol], TRUST_IN_LISTED);
      }
    }
    return chances;
  }

  private static double estimate(int hits, int trials, double prior, double usualTrust) {
    double surprise = hits - prior * trials;
    double misfit = surprise * surprise / (MISFIT * (prior * (1 - prior) * trials + 0.3));
    double trust = prior + usualTrust / (1 + misfit * misfit * misfit);
    double chance = prior * (hits + trust) / (prior * trials + trust);
    return Math.max(SymbolTable.LEAST_CHANCE, Math.min(SymbolTable.MOST_CHANCE, chance));
  }

  /** Hits in the hashed area over those expected, leaving out symbols that stand far above. */
  private double hashedLevel(double[] prior) {
    double found = TRUST_IN_LEVEL;
    double expected = TRUST_IN_LEVEL;
    for (int symbol = 0, trials = 0, end = alphabet.firstListed(); symbol < end; symbol++) {
      trials += trialSteps[symbol];
      if (symbol >= alphabet.locals() && 2 * hits[symbol] < trials + 4) {
        found += hits[symbol];
        expected += prior[symbol] / (1 - prior[symbol]) * (trials - hits[symbol]);
      }
    }
    return found / expected;
  }
}
