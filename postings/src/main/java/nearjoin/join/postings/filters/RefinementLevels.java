package nearjoin.join.postings.filters;

/**
 * The levels by which a posting reveals itself. It reveals more only while another office has a
 * posting that it cannot be told apart from.
 */
public final class RefinementLevels {
  /** The census has counted the posting, and nothing more is known. */
  public static final int COUNTED = 0;

  /** Its lead is known. */
  public static final int LEAD = 1;

  /** Its record's size is known too. Each level above this adds sketch buckets. */
  public static final int SIZE = 2;

  private static final int[] BUCKETS = {0, 0, 1, 12, 18, 26, 36, 48, 64, 128};

  public static final int TOP = BUCKETS.length - 1;

  /** Guests reveal this much at once, since their host cannot ask them for more. */
  public static final int GUEST = TOP - 1;

  private RefinementLevels() {}

  public static int buckets(int level) {
    return BUCKETS[level];
  }
}
