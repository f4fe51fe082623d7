package nearjoin.join.postings.filters;

import nearjoin.records.tokens.Threshold;

/**
 * The prefix, length and positional filters (AllPairs, PPJoin) for threshold p/q, in integers.
 *
 * <p>Sets x and y match exactly when {@code (q+p) * |x Δ y| <= (q-p) * (|x| + |y|)}. Let their
 * first common token stand at positions i and j. The i + j tokens before it are all in the
 * difference, so the tails after it satisfy
 *
 * <pre>{@code (q+p) * |tail(x) Δ tail(y)| <= slack(x) + slack(y)}</pre>
 *
 * where {@code slack(x) = (q-p) * |x| - (q+p) * i}. A posting gives its slack in whole positions,
 * as its <em>lead</em>: how far it stands before the last position that has any slack.
 */
public final class Bounds {
  private final int spare;
  private final int weight;
  private final Threshold threshold;

  public Bounds(Threshold threshold) {
    this.threshold = threshold;
    this.spare = threshold.q() - threshold.p();
    this.weight = threshold.q() + threshold.p();
  }

  /** A match shares at least p/q of a record's tokens, so one of the first this many. */
  public int prefixLength(int size) {
    return size == 0 ? 0 : (int) ((long) spare * size / threshold.q()) + 1;
  }

  public int lead(int size, int position) {
    return (int) ((long) spare * size / weight) - position;
  }

  /** The greatest distance at which sets of these sizes match. */
  public int greatestDistance(int size, int otherSize) {
    return lead(size + otherSize, 0);
  }

  /** The greatest distance at which a set of this size matches any other. */
  public int greatestDistance(int size) {
    return (int) Math.min(Integer.MAX_VALUE - 1, (long) spare * size / threshold.p());
  }

  /** Whether sets of these sizes match at this distance. It needs no division. */
  boolean allows(int distance, int size, int otherSize) {
    return (long) weight * distance <= (long) spare * (size + otherSize);
  }

  /** What one token of difference takes from the slack. */
  int weight() {
    return weight;
  }

  long slack(int size, int lead) {
    return (long) weight * lead + (long) spare * size % weight;
  }

  /** An upper bound on the slack, for a posting whose size is not known yet. */
  long greatestSlack(int lead) {
    return (long) weight * lead + weight - 1;
  }

  /** The least lead at which another posting has slack enough for one with this lead. */
  public static int leastLeadToMeet(int lead) {
    return -lead - 1;
  }

  int tailLength(int size, int lead) {
    int position = lead(size, 0) - lead;
    return size - position - 1;
  }
}
