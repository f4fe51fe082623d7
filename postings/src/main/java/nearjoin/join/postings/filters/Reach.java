package nearjoin.join.postings.filters;

import java.util.Arrays;

/**
 * Partners that have no sketch yet, as a table: for each tail length, the most slack that any has
 * left after paying for the difference from its own. So the first two rounds take linear time.
 */
final class Reach implements Partners {
  private static final long NOTHING = Long.MIN_VALUE / 2;
  private static final int NO_OFFICE = -1;

  private final CandidateFilter filter;
  private final int weight;
  private final int shortest;
  private final long[] best;
  private final int[] bestOffices;

  /** The best from any other office than the best's. */
  private final long[] second;

  /** The partners' tail lengths lie from {@code shortest} to {@code longest}. */
  Reach(CandidateFilter filter, int[] partners, int shortest, int longest) {
    this.filter = filter;
    this.weight = filter.bounds().weight();
    this.shortest = shortest;
    best = new long[longest - shortest + 1];
    bestOffices = new int[best.length];
    Arrays.fill(best, NOTHING);
    second = best.clone();
    for (int handle : partners) {
      offer(
          filter.tailLength(handle) - shortest,
          filter.slack(handle),
          filter.source().office(handle));
    }
    for (int at = 1; at < best.length; at++) {
      spread(at - 1, at);
    }
    for (int at = best.length - 2; at >= 0; at--) {
      spread(at + 1, at);
    }
  }

  @Override
  public boolean hasPartnerFor(int handle) {
    int place = filter.tailLength(handle) - shortest;
    int at = Math.max(0, Math.min(place, best.length - 1));
    long offered = bestOffices[at] == filter.source().office(handle) ? second[at] : best[at];
    return offered + filter.slack(handle) >= (long) weight * Math.abs(place - at);
  }

  /** The second can only count where its best's office is the best already, so needs no name. */
  private void spread(int from, int to) {
    offer(to, best[from] - weight, bestOffices[from]);
    offer(to, second[from] - weight, NO_OFFICE);
  }

  private void offer(int at, long slack, int office) {
    if (slack > second[at] && office != bestOffices[at]) {
      second[at] = Math.min(slack, best[at]);
    }
    if (slack > best[at]) {
      best[at] = slack;
      bestOffices[at] = office;
    }
  }
}
