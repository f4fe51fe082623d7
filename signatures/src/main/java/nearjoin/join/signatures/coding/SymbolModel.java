package nearjoin.join.signatures.coding;

/**
 * Codes a signature's next symbol by what the batch has shown so far. The plan's rates are the
 * prior for the whole batch, so a small one codes well. The batch's are the prior for each class of
 * sizes, since records of one size tend to be of one family.
 */
final class SymbolModel {
  /** Each doubling of size has two to the power of this many classes. */
  private static final int CLASS_BITS = 2;

  /** All records of this size and more are in one class. */
  private static final int LARGEST_SIZE = 1023;

  /** Counts, and when to estimate from them again: each time they have grown by half. */
  private static final class Tally {
    final SymbolCounts counts;
    final SymbolTable table;
    int seen;
    int nextEstimate;

    Tally(Alphabet alphabet) {
      counts = new SymbolCounts(alphabet);
      table = new SymbolTable(alphabet.size());
    }

    boolean isDue() {
      boolean due = seen++ == nextEstimate;
      nextEstimate += due ? 1 + nextEstimate / 2 : 0;
      return due;
    }
  }

  private final Alphabet alphabet;
  private final double[] planned;
  private final Tally all;
  private final Tally[] bySize = new Tally[sizeClass(LARGEST_SIZE) + 1];
  private double[] chancesOfAll;
  private Tally current;

  SymbolModel(Alphabet alphabet) {
    this.alphabet = alphabet;
    planned = new double[alphabet.size()];
    for (int symbol = 0; symbol < planned.length; symbol++) {
      double rate =
          symbol < alphabet.locals() ? 2.0 / (4 + alphabet.locals()) : alphabet.rate(symbol);
      planned[symbol] = rate / (1 + rate / 2);
    }
    chancesOfAll = planned;
    all = new Tally(alphabet);
    current = all;
  }

  void startSignature(int size) {
    if (all.isDue()) {
      chancesOfAll = all.counts.estimate(planned);
    }
    int sizeClass = sizeClass(Math.min(size, LARGEST_SIZE));
    if (bySize[sizeClass] == null) {
      bySize[sizeClass] = new Tally(alphabet);
    }
    current = bySize[sizeClass];
    if (current.isDue()) {
      current.table.fill(current.counts.estimate(chancesOfAll));
    }
  }

  /** The signature's next symbol, which is {@code from} or higher. */
  int code(Coder coder, int from, int symbol) {
    int found = current.table.code(coder, from, symbol);
    all.counts.add(from, found);
    current.counts.add(from, found);
    return found;
  }

  /** The first bits of the size as a floating-point number. */
  private static int sizeClass(int size) {
    return (Float.floatToIntBits(size) - Float.floatToIntBits(1)) >>> (23 - CLASS_BITS);
  }
}
