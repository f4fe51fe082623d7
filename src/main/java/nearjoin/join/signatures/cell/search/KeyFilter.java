package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.SizeCensus.SIZES;

import java.util.Arrays;

/**
 * What {@link ProbeFilter} looks for, by the sizes of a pair. If the pair shares n symbols and the
 * probe may skip s, they share n of the probe's first s + n. If probes end first, their padding
 * counts as common, and so any n will do.
 */
final class KeyFilter {
  /** Few strangers share so many symbols beyond their key. */
  private static final int SHARP_COUNT = 5;

  private static final byte[] NO_PARTNERS = new byte[SIZES];

  /** By a probe's size: that of its smallest partner, or {@link SizeCensus#SIZES}. */
  final int[] leastPartners = new int[SIZES];

  /** By a held row's size: the least probe with a partner of at least that size. */
  final int[] leastProbes = new int[SIZES];

  /** By a probe's size and a held row's: the symbols that they share, or 0 if they don't meet. */
  private final byte[][] common = new byte[SIZES][];

  private final SizePairs pairs;
  private final int keyLength;

  KeyFilter(SizePairs pairs, int keyLength) {
    this.pairs = pairs;
    this.keyLength = keyLength;
    Arrays.fill(leastPartners, SIZES);
    Arrays.fill(leastProbes, SIZES);
    Arrays.fill(common, NO_PARTNERS);
    pairs.forEach(
        (size, partner, shared) -> {
          if (leastPartners[size] == SIZES) {
            common[size] = new byte[SIZES];
            leastPartners[size] = partner;
          }
          common[size][partner] = (byte) (pairs.probesEndFirst ? ProbeFilter.MOST_COUNT : shared);
          leastProbes[partner] = Math.min(leastProbes[partner], size);
        });
    for (int size = SIZES - 2; size >= 0; size--) {
      leastProbes[size] = Math.min(leastProbes[size], leastProbes[size + 1]);
    }
  }

  /**
   * How many of a probe's symbols are worth reading. Even its least partner shares one of them.
   *
   * @param smallPartner few partners are smaller
   */
  int width(int size, int leastPartner, int smallPartner) {
    int sharp = skips(size, smallPartner) + keyLength + SHARP_COUNT;
    int symbols =
        pairs.probesEndFirst
            ? PackedRows.MOST_SYMBOLS
            : pairs.probeLength(size) - pairs.probes.leastSkipped[size];
    int width = Math.max(skips(size, leastPartner) + 1, Math.min(sharp, symbols));
    return Math.max(1, Math.ceilDiv(width, ProbeFilter.STEP)) * ProbeFilter.STEP;
  }

  /** How many of so many symbols a partner has, or 0 if these sizes do not meet. */
  int needed(int size, int partner, int width) {
    int most = Math.min(common[size][partner], ProbeFilter.MOST_COUNT);
    return Math.min(most, Math.max(0, width - skips(size, partner)));
  }

  private int skips(int size, int partner) {
    return pairs.skips(size, partner) - pairs.probes.leastSkipped[size];
  }
}
