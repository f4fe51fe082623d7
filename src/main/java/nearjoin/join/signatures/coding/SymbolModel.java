package nearjoin.join.signatures.coding;

import java.util.Arrays;

/**
 * Learns how likely a signature is to have each symbol, and codes its next one in a single step.
 *
 * <p>The chances start from the plan's rates, so that a small batch codes well. They move to the
 * batch's own counts where those differ by more than chance, as for an office's own towns. The
 * table is rebuilt each time the signatures seen have grown by a quarter. It uses only arithmetic
 * that gives the same bits on every machine.
 */
final class SymbolModel {
  private static final double LEAST_CHANCE = 1.0 / (1 << 14);
  private static final double MOST_CHANCE = 1 - 1.0 / (1 << 9);

  /** A segment of the table ends here, so that the least chance still has a part of its own. */
  private static final int LEAST_TAIL = Coder.MOST_TOTAL >>> 9;

  /** The tokens' worth of trust in the plan, until the counts contradict it. */
  private static final double TRUST = 40;

  private static final double TRUST_LISTED = 4;
  private static final double Z = 4;

  private final Alphabet alphabet;
  private final int[] hits;

  /** Summed from the start, the number of times that each symbol could have come. */
  private final int[] chanceSteps;

  private final int[] tail;
  private final int[] segmentEnd;
  private final int[] tailAtEnd;
  private int seen;
  private int nextRebuild;

  SymbolModel(Alphabet alphabet) {
    this.alphabet = alphabet;
    hits = new int[alphabet.size()];
    chanceSteps = new int[hits.length + 1];
    tail = new int[hits.length];
    segmentEnd = new int[hits.length];
    tailAtEnd = new int[hits.length + 1];
  }

  void startSignature() {
    if (seen++ == nextRebuild) {
      nextRebuild += 1 + nextRebuild / 4;
      rebuild();
    }
  }

  /** The signature's next symbol, which is {@code from} or higher. */
  int code(Coder coder, int from, int symbol) {
    int at = from;
    while (true) {
      int end = segmentEnd[Limits.below(hits.length, at)];
      at = coder.position(tail, at, end, tailAtEnd[end], symbol);
      if (at < end) {
        hits[at]++;
        chanceSteps[from]++;
        chanceSteps[at + 1]--;
        return at;
      }
    }
  }

  private void rebuild() {
    int[] chances = chanceSteps.clone();
    for (int symbol = 1; symbol < chances.length; symbol++) {
      chances[symbol] += chances[symbol - 1];
    }
    double density = density(chances);
    int start = 0;
    int left = Coder.MOST_TOTAL;
    for (int symbol = 0; symbol < hits.length; symbol++) {
      tail[symbol] = left;
      double chance = chance(symbol, chances[symbol], density);
      left -= (int) (left * Math.max(LEAST_CHANCE, Math.min(MOST_CHANCE, chance)));
      if (left < LEAST_TAIL || symbol == hits.length - 1) {
        Arrays.fill(segmentEnd, start, symbol + 1, symbol + 1);
        tailAtEnd[symbol + 1] = left;
        start = symbol + 1;
        left = Coder.MOST_TOTAL;
      }
    }
  }

  /** The usual chance in the hashed area, leaving out the symbols that stand far above it. */
  private double density(int[] chances) {
    double planned = alphabet.rate(alphabet.locals());
    double found = 2 * TRUST;
    double possible = 2 * TRUST * (1 + planned) / planned;
    for (int symbol = alphabet.locals(); symbol < alphabet.firstListed(); symbol++) {
      if (hits[symbol] < 3 + 3 * planned * chances[symbol]) {
        found += hits[symbol];
        possible += chances[symbol];
      }
    }
    return found / possible;
  }

  private double chance(int symbol, int chances, double density) {
    if (symbol < alphabet.locals()) {
      return (hits[symbol] + 0.4) / (chances + 1 + alphabet.locals() / 16.0);
    }
    boolean listed = symbol >= alphabet.firstListed();
    double prior = listed ? alphabet.rate(symbol) / (1 + alphabet.rate(symbol) / 4) : density;
    double surprise = hits[symbol] - prior * chances;
    double misfit = surprise * surprise / (prior * chances + 0.3) / Z;
    double trust = prior + (listed ? TRUST_LISTED : TRUST) / (1 + misfit * misfit * misfit);
    return (hits[symbol] + trust) / (chances + trust / prior);
  }
}
