package nearjoin.lab.oracle;

/** Counts the tokens that two ascending arrays share. */
final class Merge {
  /** Below zero, even with any record's size added. */
  static final int NOT_HERE = Integer.MIN_VALUE;

  private Merge() {}

  /**
   * Returns {@link #NOT_HERE} if they share a token before {@code first}, whose list reports the
   * pair instead. Stops early, with too small a count, once {@code needed} is out of reach.
   */
  static int overlap(int[] a, int[] b, int first, int needed) {
    int overlap = 0;
    int i = 0;
    int j = 0;
    while (i < a.length && j < b.length) {
      if (a[i] == b[j]) {
        if (a[i] < first) {
          return NOT_HERE;
        }
        overlap++;
        i++;
        j++;
      } else if (overlap + Math.min(a.length - i, b.length - j) < needed) {
        break;
      } else if (a[i] < b[j]) {
        i++;
      } else {
        j++;
      }
    }
    return overlap;
  }
}
