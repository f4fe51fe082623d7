package nearjoin.common.codec;

/** Learns, for each of several contexts, how likely the next bit is to be zero. */
public final class BitModel {
  static final int PRECISION_BITS = 16;
  private static final int HALF = 1 << (PRECISION_BITS - 1);
  private static final int LEAST_CHANCE = 16;
  private static final int LONGEST_MEMORY = 255;
  private static final int[] STEP = new int[LONGEST_MEMORY + 1];

  static {
    // The Krichevsky-Trofimov estimate: it learns within a few bits, which short messages need.
    for (int seen = 0; seen <= LONGEST_MEMORY; seen++) {
      STEP[seen] = HALF / (seen + 2);
    }
  }

  /** The chance's distance from a half, above a byte that counts the bits seen. */
  private final int[] states;

  public BitModel(int contexts) {
    states = new int[contexts];
  }

  int chanceOfZero(int context) {
    return HALF + (states[context] >> 8);
  }

  void learn(int context, boolean bit) {
    int seen = states[context] & 0xff;
    int lean = states[context] >> 8;
    int target = bit ? LEAST_CHANCE - HALF : HALF - LEAST_CHANCE;
    lean += (target - lean) * STEP[seen] / HALF;
    states[context] = lean << 8 | (seen == LONGEST_MEMORY ? seen : seen + 1);
  }
}
