package nearjoin.join.postings.filters;

/**
 * The bucket parities of a whole record that is too <em>long</em> for a {@link Sketch}. With fewer
 * than four buckets for each token in which a match may differ, strangers start to pass for
 * matches. So the width grows with the record, and all the record's postings share the one sketch.
 */
public final class WideSketch {
  public static final WideSketch NONE = new WideSketch(0, new long[0]);
  private static final int BUCKETS_PER_DIFFERENCE = 4;

  /** Few tokens share a bucket by then, so more would tell little at any threshold. */
  private static final int MOST_BUCKETS_PER_TOKEN = 16;

  private final int size;
  private final long[] words;

  /**
   * @param size the number of the record's tokens
   */
  public WideSketch(int size, long[] words) {
    this.size = size;
    this.words = words;
  }

  /** The width of a record of this size, in 64-bit words: a power of two, or 0 if it is short. */
  public static int width(Bounds bounds, int size) {
    long buckets =
        Math.min(
            (long) BUCKETS_PER_DIFFERENCE * bounds.greatestDistance(size),
            (long) MOST_BUCKETS_PER_TOKEN * size);
    return buckets <= Sketch.BUCKETS ? 0 : (int) (2 * Long.highestOneBit(buckets - 1) / Long.SIZE);
  }

  public static WideSketch of(Bounds bounds, long[] tokenHashes) {
    int width = width(bounds, tokenHashes.length);
    if (width == 0) {
      return NONE;
    }
    long[] words = new long[width];
    for (long hash : tokenHashes) {
      words[(int) (hash >>> 6) & (width - 1)] ^= 1L << hash;
    }
    return new WideSketch(tokenHashes.length, words);
  }

  public long[] words() {
    return words;
  }

  /** Whether the two records are too far apart to match. {@link #NONE} refutes nothing. */
  boolean refutes(WideSketch other, Bounds bounds) {
    return size > 0 && !bounds.allows(distance(other), size, other.size);
  }

  /** A lower bound on the distance of the two records. The wider sketch is folded to fit. */
  private int distance(WideSketch other) {
    if (words.length == other.words.length) {
      int distance = 0;
      for (int i = 0; i < words.length; i++) {
        distance += Long.bitCount(words[i] ^ other.words[i]);
      }
      return distance;
    }
    long[] narrow = words.length <= other.words.length ? words : other.words;
    long[] wide = words.length <= other.words.length ? other.words : words;
    int distance = 0;
    for (int i = 0; i < narrow.length; i++) {
      long differing = narrow[i];
      for (int j = i; j < wide.length; j += narrow.length) {
        differing ^= wide[j];
      }
      distance += Long.bitCount(differing);
    }
    return distance;
  }
}
