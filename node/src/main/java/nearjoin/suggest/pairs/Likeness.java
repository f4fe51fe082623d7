package nearjoin.suggest.pairs;

/**
 * How alike two records are in each role, which is given by its place in their sketches.
 *
 * @param counts for each role, first of words and then of grams: the overlap, and the two sizes
 */
@SuppressWarnings("ArrayRecordComponent")
public record Likeness(byte[] counts) {
  private static final int IN_A_ROLE = 6;

  public static Likeness of(Sketch a, Sketch b) {
    byte[] counts = new byte[IN_A_ROLE * a.words().length];
    for (int role = 0; role < a.words().length; role++) {
      count(a.words()[role], b.words()[role], counts, start(role, false));
      count(a.grams()[role], b.grams()[role], counts, start(role, true));
    }
    return new Likeness(counts);
  }

  public int overlap(int role, boolean grams) {
    return count(role, grams, 0);
  }

  public int union(int role, boolean grams) {
    return count(role, grams, 1) + count(role, grams, 2) - overlap(role, grams);
  }

  /** The size of the smaller. */
  public int least(int role, boolean grams) {
    return Math.min(count(role, grams, 1), count(role, grams, 2));
  }

  public boolean bothHave(int role) {
    return least(role, false) > 0;
  }

  public boolean agreeIn(int role) {
    return bothHave(role) && overlap(role, false) == union(role, false);
  }

  /** The Jaccard similarity of their grams. */
  public double similarity(int role) {
    return (double) overlap(role, true) / Math.max(1, union(role, true));
  }

  private int count(int role, boolean grams, int which) {
    return Byte.toUnsignedInt(counts[start(role, grams) + which]);
  }

  private static int start(int role, boolean grams) {
    return IN_A_ROLE * role + (grams ? IN_A_ROLE / 2 : 0);
  }

  private static void count(long[] a, long[] b, byte[] counts, int start) {
    int overlap = 0;
    for (int i = 0, j = 0; i < a.length && j < b.length; ) {
      long difference = a[i] - b[j];
      overlap += difference == 0 ? 1 : 0;
      i += difference <= 0 ? 1 : 0;
      j += difference >= 0 ? 1 : 0;
    }
    counts[start] = (byte) overlap;
    counts[start + 1] = (byte) a.length;
    counts[start + 2] = (byte) b.length;
  }
}
