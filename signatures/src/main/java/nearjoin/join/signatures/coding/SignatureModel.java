package nearjoin.join.signatures.coding;

import nearjoin.common.codec.BitModel;
import nearjoin.join.signatures.plan.LengthRule;

/**
 * Codes signatures one after another, each up to where the {@link LengthRule} ends it.
 *
 * <p>One that <em>follows</em> a look-alike is coded against the {@link RecentSymbols}: a cheap bit
 * for each that it has or lacks, and a position for each symbol of its own.
 */
final class SignatureModel {
  private static final int GAP_CLASSES = 17;
  private static final int MISS_STATES = 8;
  private static final int MOST_COPIES = 4;
  private static final int NONE = -1;

  private final Alphabet alphabet;
  private final LengthRule.Meter meter;
  private final SymbolModel symbols;
  private final RecentSymbols recent = new RecentSymbols();
  private final BitModel localRepeats;
  private final BitModel repeats = new BitModel(4 * Integer.SIZE);
  private final BitModel repeatsAsBefore = new BitModel(1 << RecentSymbols.HISTORY_BITS);
  private final BitModel kept = new BitModel((4 << RecentSymbols.HISTORY_BITS) * MISS_STATES);
  private final BitModel inserted = new BitModel(GAP_CLASSES * MISS_STATES * 2);

  /** The next of the recent symbols to consider. */
  private int cursor;

  /** A bit for each of the last few guesses that was wrong. */
  private int misses;

  /** Longer records have more tokens in a rank. */
  private int sizeClass;

  SignatureModel(Alphabet alphabet, LengthRule lengths) {
    this.alphabet = alphabet;
    meter = lengths.meter();
    symbols = new SymbolModel(alphabet);
    localRepeats = new BitModel(MOST_COPIES * alphabet.locals());
  }

  /**
   * Extends {@code known} to the signature of a step.
   *
   * @param truth that signature; a decoder passes an empty one
   */
  void code(Coder coder, Symbols known, Symbols truth, int step, boolean follows) {
    if (!follows) {
      recent.clear();
    }
    symbols.startSignature(known.size());
    meter.start(known.size(), step);
    for (int at = 0; at < known.length(); at++) {
      meter.add(alphabet.rank(known.get(at)));
    }
    int last = known.length() == 0 ? NONE : known.get(known.length() - 1);
    cursor = 0;
    misses = 0;
    sizeClass = Integer.numberOfLeadingZeros(known.size() / 128) % Integer.SIZE;
    while (known.length() < known.size() && !meter.isFull()) {
      last = next(coder, last + 1, truth.get(known.length()));
      int copies = 0;
      do {
        known.add(last);
        meter.add(alphabet.rank(last));
      } while (known.length() < known.size()
          && repeats(coder, last, ++copies, truth.get(known.length()) == last));
    }
    recent.add(known);
  }

  private int next(Coder coder, int lowest, int symbol) {
    int from = lowest;
    for (; cursor < recent.count(); cursor++) {
      int guess = recent.symbol(cursor);
      if (guess < from) {
        continue;
      }
      int gap = guess - from;
      int gapClass = Integer.SIZE - Integer.numberOfLeadingZeros(gap);
      int area = guess >= alphabet.firstListed() ? 1 : 0;
      if (gap > 0
          && coder.bit(
              inserted, (2 * gapClass + area) * MISS_STATES + missState(), symbol < guess)) {
        misses = misses << 1 | 1;
        return from + coder.uniform(gap, symbol - from);
      }
      int history = recent.depth() << RecentSymbols.HISTORY_BITS | recent.history(cursor);
      if (coder.bit(kept, history * MISS_STATES + missState(), symbol == guess)) {
        misses <<= 1;
        cursor++;
        return guess;
      }
      misses = misses << 1 | (recent.history(cursor) & 1);
      from = guess + 1;
    }
    return symbols.code(coder, from, symbol);
  }

  private int missState() {
    return Math.min(MISS_STATES - 1, Integer.bitCount(misses & 0xfff));
  }

  /** Whether the symbol comes once more. Each local one has its own chances, as a parcel may. */
  private boolean repeats(Coder coder, int symbol, int copies, boolean truth) {
    if (cursor < recent.count() && recent.symbol(cursor) == symbol) {
      return coder.bit(repeatsAsBefore, recent.history(cursor++), truth);
    }
    if (symbol < alphabet.locals()) {
      return coder.bit(
          localRepeats, MOST_COPIES * symbol + Math.min(MOST_COPIES, copies) - 1, truth);
    }
    int area = symbol >= alphabet.firstListed() ? 1 : 0;
    return coder.bit(repeats, 4 * sizeClass + 2 * area + Math.min(1, recent.depth()), truth);
  }
}
