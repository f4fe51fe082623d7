package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.SizeCensus.SIZES;

import java.util.Arrays;

/**
 * What {@link ProbeFilter} looks for, by the sizes of a pair. If the pair shares n symbols and the
 * probe may skip s, they share n of the probe's first s + n. If probes end first, their padding
 * counts as common, and so any n will do.
 */
final class KeyFilter {
  /** By the fold: few lanes of strangers have so many of a probe's symbols beyond its key. */
  private static final int[] SHARP_COUNTS = {0, 5, 7, 8, 9, 10, 11};

  /** By a probe's size: that of its largest partner. */
  final int[] largestPartners = new int[SIZES];

  /** By a probe's size: its most skips against any partner. */
  final int[] mostSkips = SizePairs.unset();

  /** By a held row's size: the least probe with a partner of at least that size. */
  final int[] leastProbes = new int[SIZES];

  /** By a probe's size and a held row's: the symbols that they share, or 0 if they don't meet. */
  private final byte[][] common = new byte[SIZES][];

  private final SizePairs pairs;
  private final int keyLength;

  KeyFilter(SizePairs pairs, int keyLength) {
    this.pairs = pairs;
    this.keyLength = keyLength;
    Arrays.fill(leastProbes, SIZES);
    for (int size : pairs.probes.sizes) {
      common[size] = new byte[SIZES];
    }
    pairs.forEach(
        (size, partner, shared) -> {
          common[size][partner] = (byte) (pairs.probesEndFirst ? ProbeFilter.MOST_COUNT : shared);
          mostSkips[size] = Math.max(mostSkips[size], pairs.skips(size, partner));
          largestPartners[size] = partner;
          leastProbes[partner] = Math.min(leastProbes[partner], size);
        });
    for (int size = SIZES - 2; size >= 0; size--) {
      leastProbes[size] = Math.min(leastProbes[size], leastProbes[size + 1]);
    }
  }

  boolean meet(int size, int partner) {
    return common[size][partner] != 0;
  }

  /**
   * How many of a probe's symbols are worth reading. Even its least partner shares one of them. The
   * ranks that it has skipped count too, unless probes end first: those are padded with them.
   *
   * @param smallPartner few partners are smaller
   */
  int width(int size, int leastPartner, int smallPartner, int fold) {
    int sharp = keyLength + SHARP_COUNTS[fold];
    int least = skips(size, leastPartner) + 1;
    if (pairs.probesEndFirst) {
      return inSteps(
          Math.max(least, Math.min(skips(size, smallPartner) + sharp, PackedRows.MOST_SYMBOLS)));
    }
    int count = Math.min(sharp, common[size][smallPartner]);
    // A high count can do without its last symbol, if that would take a step of its own.
    int wanted = skips(size, smallPartner) + count - (count > keyLength + SHARP_COUNTS[2] ? 1 : 0);
    int skipped = pairs.probes.usualSkipped[size];
    return Math.max(least, Math.min(skipped + inSteps(wanted - skipped), pairs.probeLength(size)));
  }

  /** How many of so many symbols a partner has, or 0 if these sizes do not meet. */
  int needed(int size, int partner, int width) {
    int most = Math.min(common[size][partner], ProbeFilter.MOST_COUNT);
    return Math.min(most, Math.max(0, width - skips(size, partner)));
  }

  private int skips(int size, int partner) {
    return pairs.skips(size, partner)
        - (pairs.probesEndFirst ? pairs.probes.leastSkipped[size] : 0);
  }

  private static int inSteps(int symbols) {
    return (symbols + ProbeFilter.STEP - 1) & -ProbeFilter.STEP;
  }
}
