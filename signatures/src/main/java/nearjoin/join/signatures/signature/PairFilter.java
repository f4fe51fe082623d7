package nearjoin.join.signatures.signature;

import nearjoin.records.tokens.Threshold;

/**
 * Decides from two signatures whether their records may match: the prefix, length and positional
 * filters in one test. A pair that passes is <em>in doubt</em>.
 *
 * <p>Why no match is lost. The distance of two records is the number of tokens that only one of
 * them has. At a threshold of p/q they match exactly if {@code distance * (q + p) <= (q - p) *
 * (sizeX + sizeY)}. Take the lower of the two signatures' last ranks. Up to it, both list all their
 * tokens, and equal tokens have equal ranks, so each rank that one lists more often than the other
 * is a token that the other lacks. Beyond it nothing is known, but the record with more tokens left
 * has at least the difference to itself. The sum of the two counts cannot exceed the distance.
 */
public final class PairFilter {
  private final long p;
  private final long q;

  public PairFilter(Threshold threshold) {
    p = threshold.p();
    q = threshold.q();
  }

  public boolean inDoubt(SignatureList x, int i, SignatureList y, int j) {
    return inDoubt(
        x.size(i),
        x.ranks(),
        x.start(i),
        x.length(i),
        y.size(j),
        y.ranks(),
        y.start(j),
        y.length(j));
  }

  /** The same, for signatures that lie in arrays. Each has at least one rank. */
  public boolean inDoubt(
      int sizeX, char[] x, int fromX, int lengthX, int sizeY, char[] y, int fromY, int lengthY) {
    int limit = greatestDistance(sizeX, sizeY);
    return walk(sizeX, x, fromX, lengthX, sizeY, y, fromY, lengthY, limit) <= limit;
  }

  /** The greatest distance at which records of these sizes match. */
  public int greatestDistance(int sizeX, int sizeY) {
    return Math.clamp((q - p) * ((long) sizeX + sizeY) / (q + p), 0, Integer.MAX_VALUE);
  }

  /** A lower bound on the number of tokens that only one of the two records has. */
  public static int leastDistance(SignatureList x, int i, SignatureList y, int j) {
    return walk(
        x.size(i),
        x.ranks(),
        x.start(i),
        x.length(i),
        y.size(j),
        y.ranks(),
        y.start(j),
        y.length(j),
        Integer.MAX_VALUE);
  }

  /** The lower bound, or some number above the limit as soon as the bound is sure to be. */
  private static int walk(
      int sizeX,
      char[] x,
      int fromX,
      int lengthX,
      int sizeY,
      char[] y,
      int fromY,
      int lengthY,
      int limit) {
    int i = 0;
    int j = 0;
    int apart = 0;
    int bound = Math.abs(sizeX - sizeY);
    while (i < lengthX && j < lengthY) {
      if (bound > limit) {
        return bound;
      }
      // In arithmetic, since no branch on these could be predicted.
      int difference = x[fromX + i] - y[fromY + j];
      int xIsLower = difference >>> 31;
      int yIsLower = -difference >>> 31;
      i += 1 - yIsLower;
      j += 1 - xIsLower;
      apart += xIsLower + yIsLower;
      bound = apart + Math.abs((sizeX - i) - (sizeY - j));
    }
    // The one that has not ended may hold the other's last rank more often.
    int last = Math.min(x[fromX + lengthX - 1], y[fromY + lengthY - 1]);
    for (; i < lengthX && x[fromX + i] == last; i++) {
      apart++;
    }
    for (; j < lengthY && y[fromY + j] == last; j++) {
      apart++;
    }
    return apart + Math.abs((sizeX - i) - (sizeY - j));
  }
}
