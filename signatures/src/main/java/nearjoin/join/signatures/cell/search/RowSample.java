package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/** A few rows of each side of a group, to estimate how many entries a descent would make. */
final class RowSample {
  private static final double ENTRY_NANOS = 100;
  private static final double ENTRY_RANK_NANOS = 3;

  private final SizeBounds bounds;
  private final Group group;
  private final LongArrayList left = new LongArrayList();
  private final LongArrayList right = new LongArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private int longest;
  private long ranks;

  /** For each number of skips that a row may have left, the group's rows that do. */
  private final double[] bySlack = new double[64];

  RowSample(SizeBounds bounds, Group group) {
    this.bounds = bounds;
    this.group = group;
  }

  void add(long leftEntry, long rightEntry, int samples) {
    left.add(leftEntry);
    right.add(rightEntry);
    add(group.left(), leftEntry, group.right(), group.left().count() / (double) samples);
    add(
        group.right(),
        rightEntry,
        group.left(),
        group.self() ? 0 : group.right().count() / (double) samples);
  }

  int longest() {
    return longest;
  }

  /** A size that no more than this share of the sample is below. */
  int leastSize(double share) {
    return quantile(sizes.toArray(), share);
  }

  double entryNanos() {
    return ENTRY_NANOS + ENTRY_RANK_NANOS * ranks / (2.0 * left.size());
  }

  /** The entries that so many plain steps would end with. */
  double stepEntries(int steps) {
    double total = 0;
    for (int slack = 0; slack < bySlack.length; slack++) {
      double entries = bySlack[slack];
      for (int step = 1; step <= steps; step++) {
        entries *= (double) (slack + step) / step;
      }
      total += entries;
    }
    return total;
  }

  /** If no row is smaller than the given size, which may spare each a few skips. */
  double partEntries(Parts parts, int leastSize) {
    int median = leastSize(0.5);
    int least = Math.min(group.left().leastSize(), group.right().leastSize());
    int spared = bounds.mostSkips(median, least) - bounds.mostSkips(median, leastSize);
    double total = 0;
    for (int slack = 0; slack < bySlack.length; slack++) {
      total +=
          bySlack[slack]
              * Parts.choose(Math.max(0, slack - spared) + parts.spare(), parts.keyRanks());
    }
    return total * parts.share();
  }

  /** The ranks that all but a share of the sample have in common with a partner of some size. */
  int fewestCommon(int leastPartnerSize, double share) {
    int[] common = new int[2 * left.size()];
    for (int i = 0; i < left.size(); i++) {
      common[2 * i] = sure(group.left().data(), left.get(i), leastPartnerSize);
      common[2 * i + 1] = sure(group.right().data(), right.get(i), leastPartnerSize);
    }
    return quantile(common, share);
  }

  private static int quantile(int[] values, double share) {
    Arrays.sort(values);
    return values[(int) (share * values.length)];
  }

  private int sure(char[] data, long entry, int leastPartnerSize) {
    int at = Row.address(entry);
    return Row.length(data, at) - bounds.mostSkips(Row.size(data, at), leastPartnerSize);
  }

  private void add(Rows side, long entry, Rows other, double weight) {
    int size = Row.size(side.data(), Row.address(entry));
    int length = Row.length(side.data(), Row.address(entry));
    sizes.add(size);
    longest = Math.max(longest, length);
    ranks += length;
    int skipped = group.common().start(side.data(), entry) - group.common().passed();
    int slack = bounds.mostSkips(size, other.leastSize()) - skipped;
    if (slack >= bySlack.length) {
      // Entries grow at least with the slack.
      bySlack[bySlack.length - 1] += weight * slack * slack / bySlack.length / bySlack.length;
    } else if (slack >= 0) {
      bySlack[slack] += weight;
    }
  }
}
