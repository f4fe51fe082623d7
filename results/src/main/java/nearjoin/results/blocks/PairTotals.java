package nearjoin.results.blocks;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.PairChecksum;
import nearjoin.results.Score;

/** The count, {@link PairChecksum} and score histogram of some pairs. Totals add and subtract. */
public final class PairTotals {
  private static final int PERCENTS = 101;

  private final long[] pairsByPercent = new long[PERCENTS];
  private long checksum;

  /**
   * Adds pairs that have one score.
   *
   * @param products the sum, over those pairs, of the product of their records' checksums
   */
  public void add(int overlap, int union, long pairs, long products) {
    pairsByPercent[Score.percent(overlap, union)] += pairs;
    checksum += products * PairChecksum.ofScore(overlap, union);
  }

  /** Adds the other totals if {@code sign} is 1, and subtracts it if that is -1. */
  public void add(PairTotals other, int sign) {
    Arrays.setAll(pairsByPercent, at -> pairsByPercent[at] + sign * other.pairsByPercent[at]);
    checksum += sign * other.checksum;
  }

  public long pairs() {
    return Arrays.stream(pairsByPercent).sum();
  }

  public long checksum() {
    return checksum;
  }

  /** Only the percents that occur. */
  public SortedMap<Integer, Long> pairsByPercent() {
    SortedMap<Integer, Long> histogram = new TreeMap<>();
    for (int percent = 0; percent < PERCENTS; percent++) {
      if (pairsByPercent[percent] != 0) {
        histogram.put(percent, pairsByPercent[percent]);
      }
    }
    return histogram;
  }

  public void write(ByteWriter out) {
    out.fixed(checksum, Long.BYTES)
        .list(pairsByPercent().entrySet(), bar -> out.number(bar.getKey()).number(bar.getValue()));
  }

  public static PairTotals read(ByteReader in) {
    PairTotals totals = new PairTotals();
    totals.checksum = in.fixed(Long.BYTES);
    for (int left = in.count(); left > 0; left--) {
      totals.pairsByPercent[in.below(PERCENTS)] = in.number();
    }
    return totals;
  }
}
