package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.SizeCensus.SIZES;

import java.util.Arrays;

/**
 * What {@link ProbeFilter} looks for, by the sizes of a pair. If the pair shares n symbols and the
 * probe may skip s, they share n of the probe's first s + n.
 */
final class KeyFilter {
  /** Hardly a stranger shares so many symbols, those of the key included. */
  static final int SHARP_COUNT = 9;

  private static final byte[] NO_PARTNERS = new byte[SIZES];

  /** By a probe's size: how many of its longs are read. */
  final int[] longs = new int[SIZES];

  /** By a probe's size and a held row's: the symbols in common among those, or 0 for no match. */
  final byte[][] needed = new byte[SIZES][];

  /** By a probe's size: that of its smallest partner, or {@link SizeCensus#SIZES}. */
  final int[] leastPartners = new int[SIZES];

  /** By a held row's size: the least probe with a partner of at least that size. */
  final int[] leastProbes = new int[SIZES];

  KeyFilter(SizePairs pairs) {
    Arrays.fill(leastPartners, SIZES);
    Arrays.fill(leastProbes, SIZES);
    Arrays.fill(needed, NO_PARTNERS);
    pairs.forEach(
        (size, partner, common) -> {
          int skips = pairs.skips(size, partner) - pairs.probes.leastSkipped[size];
          int width = skips + Math.min(common, SHARP_COUNT);
          if (longs[size] == 0) {
            needed[size] = new byte[SIZES];
            leastPartners[size] = partner;
          }
          leastProbes[partner] = Math.min(leastProbes[partner], size);
          longs[size] = Math.max(longs[size], Math.ceilDiv(width, Symbols.PER_LONG));
        });
    pairs.forEach(
        (size, partner, common) -> {
          int skips = pairs.skips(size, partner) - pairs.probes.leastSkipped[size];
          int count = Math.min(common, longs[size] * Symbols.PER_LONG - skips);
          needed[size][partner] = (byte) Math.min(count, ProbeFilter.MOST_COUNT);
        });
    for (int size = SIZES - 2; size >= 0; size--) {
      leastProbes[size] = Math.min(leastProbes[size], leastProbes[size + 1]);
    }
  }
}
