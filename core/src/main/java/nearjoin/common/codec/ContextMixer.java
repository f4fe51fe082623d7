package nearjoin.common.codec;

import java.util.Arrays;

/**
 * Predicts bits from several contexts at once, by logistic mixing (Mahoney, "Adaptive Weighing of
 * Context Models for Lossless Data Compression", 2005). Each context has a chance of its own, and
 * learnt weights say how far to trust it. Contexts share one hash table, so a collision costs bits
 * and nothing else. All is in integers, so that both ends of a code agree.
 */
final class ContextMixer {
  static final int MOST_CONTEXTS = 7;
  static final int FIELDS = 64;

  private static final int ONE = 1 << BitModel.PRECISION_BITS;
  private static final int COUNT_BITS = 10;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final int STATE_ONE = 1 << 21;

  private static final int CERTAIN = STATE_ONE / 2 - STATE_ONE / 200;
  private static final int LEAST_CHANCE = 8;

  /** Logits are in units of 1/256, and below this. */
  private static final int MOST_LOGIT = 9 << 8;

  private static final int LOGIT_STEPS = 1 << 12;
  private static final int CONFIDENCES = 4;
  private static final int FIRST_WEIGHT = ONE / 3;
  private static final int LEARNING_SHIFT = 15;

  /** By the number of bits that a context has seen. */
  private static final byte[] CONFIDENCE = {
    0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3
  };

  private static final short[] LOGIT = logits();
  private static final char[] CHANCE = chances();
  private static final int[] STEP = steps();

  /** The distance of the chance of a one from a half, above the number of bits seen. */
  private final int[] states;

  private final int shift;
  private final int[] weights = new int[FIELDS * MOST_CONTEXTS * CONFIDENCES];
  private final long[] contexts = new long[MOST_CONTEXTS];
  private final int[] slots = new int[MOST_CONTEXTS];
  private final int[] logits = new int[MOST_CONTEXTS];
  private final int[] chosenWeights = new int[MOST_CONTEXTS];
  private int field;
  private int count;
  private int chanceOfOne;
  private boolean isCertain;

  ContextMixer(int tableBits) {
    states = new int[1 << tableBits];
    shift = Long.SIZE - tableBits;
    Arrays.fill(weights, FIRST_WEIGHT);
  }

  void begin(int next) {
    field = next;
    count = 0;
  }

  void add(long context) {
    contexts[count++] = context;
  }

  /**
   * Most bits are all but certain in their first context. The others are then not consulted.
   *
   * @param node tells apart the bits of one value
   */
  int chanceOfZero(int node) {
    slots[0] = slot(0, node);
    int lean = states[slots[0]] >> COUNT_BITS;
    isCertain = Math.abs(lean) > CERTAIN;
    return isCertain
        ? Math.clamp(ONE / 2 - lean / (STATE_ONE / ONE), LEAST_CHANCE, ONE - LEAST_CHANCE)
        : mix(node);
  }

  void learn(boolean bit) {
    if (isCertain) {
      update(slots[0], bit);
      return;
    }
    int error = (bit ? ONE : 0) - chanceOfOne;
    for (int i = 0; i <= count; i++) {
      weights[chosenWeights[i]] +=
          (error * logits[i] + (1 << (LEARNING_SHIFT - 1))) >> LEARNING_SHIFT;
      update(slots[i], bit);
    }
  }

  private int mix(int node) {
    for (int i = 1; i <= count; i++) {
      slots[i] = slot(i, node);
    }
    long sum = 0;
    for (int i = 0; i <= count; i++) {
      int state = states[slots[i]];
      int confidence = CONFIDENCE[Math.min(state & COUNT_MASK, CONFIDENCE.length - 1)];
      chosenWeights[i] = (field * MOST_CONTEXTS + i) * CONFIDENCES + confidence;
      logits[i] = LOGIT[(state >> COUNT_BITS) / (STATE_ONE / LOGIT_STEPS) + LOGIT_STEPS / 2];
      sum += (long) weights[chosenWeights[i]] * logits[i];
    }
    int mixed = (int) Math.max(-MOST_LOGIT, Math.min(MOST_LOGIT, sum >> BitModel.PRECISION_BITS));
    chanceOfOne = CHANCE[mixed + MOST_LOGIT];
    return ONE - chanceOfOne;
  }

  /** The field by itself is the last context. Sixteen nodes in a row share a cache line or two. */
  private int slot(int index, int node) {
    long context = index < count ? contexts[index] : 0;
    long hash = context * 0x9E3779B97F4A7C15L + ((node >>> 4) * FIELDS + field) * 8L + index;
    return (int) ((hash * 0xBF58476D1CE4E5B9L) >>> shift) ^ (node & 15);
  }

  private void update(int slot, boolean bit) {
    int target = bit ? STATE_ONE / 2 - 1 : 1 - STATE_ONE / 2;
    int seen = states[slot] & COUNT_MASK;
    int lean = states[slot] >> COUNT_BITS;
    lean += (int) (((long) (target - lean) * STEP[seen]) >> BitModel.PRECISION_BITS);
    states[slot] = lean << COUNT_BITS | Math.min(COUNT_MASK, seen + 1);
  }

  private static short[] logits() {
    short[] table = new short[LOGIT_STEPS];
    for (int step = 0; step < LOGIT_STEPS; step++) {
      double chance = Math.max(1, step) / (double) LOGIT_STEPS;
      table[step] = (short) Math.round(256 * StrictMath.log(chance / (1 - chance)));
    }
    return table;
  }

  private static char[] chances() {
    char[] table = new char[2 * MOST_LOGIT + 1];
    for (int at = 0; at < table.length; at++) {
      table[at] = (char) Math.round(ONE / (1 + StrictMath.exp((MOST_LOGIT - at) / 256.0)));
    }
    return table;
  }

  private static int[] steps() {
    int[] table = new int[COUNT_MASK + 1];
    Arrays.setAll(table, seen -> 2 * ONE / (2 * seen + 3));
    return table;
  }
}
