package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.RowsBySize.SIZES;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the probes of each size need, to find their partners among the held rows. A partner is
 * <em>near</em> if it is sure to share as many ranks as the filter counts. The others are much
 * larger than the probe, and may skip nearly all that they list.
 */
final class KeyPlan {
  static final int KEY_RANKS = 2;

  /** The range of sizes of a probe's partners. It is empty if there are none. */
  final int[] leastPartners = new int[SIZES];

  final int[] largestPartners = new int[SIZES];
  final int[] largestNearPartners = new int[SIZES];

  /** How many of the ranks that a near partner shares the filter looks for. */
  final int[] counted = new int[SIZES];

  /** The most skips against a far partner, or -1. */
  final int[] farSkips = new int[SIZES];

  /** The largest size up to which the filter is the same. */
  final int[] lastAlike = new int[SIZES];

  /** By a held row's size: the least probe with a near partner of at least that size. */
  final int[] firstNearProbes = new int[SIZES];

  /** By a held row's size: the largest probe with a partner of at most that size. */
  final int[] lastProbes = new int[SIZES];

  final RowsBySize probes;
  final RowsBySize held;

  /** The most ranks of one probe that the filter reads. */
  int width;

  /** The sizes that take part, on each side. */
  int leastProbe = SIZES - 1;

  int largestProbe;
  int leastHeld = SIZES - 1;
  int largestHeld;

  private final int[] widths = new int[SIZES];
  private final int[] overlaps = new int[2 * SIZES];

  /** By size, then by length and ranks passed. Threads may each make the same one. */
  private final @Nullable KeyPattern[][] patterns = new KeyPattern[SIZES][0];

  /**
   * @param leastPartner for a probe's size, the size from which it looks for partners
   */
  KeyPlan(RowsBySize probes, RowsBySize held, IntUnaryOperator leastPartner, SizeBounds bounds) {
    this.probes = probes;
    this.held = held;
    Arrays.setAll(overlaps, sum -> bounds.overlap(sum, 0));
    for (int size = 0; size < SIZES; size++) {
      leastPartners[size] = SIZES;
      if (probes.has(size)) {
        findPartners(size, leastPartner.applyAsInt(size));
      }
      if (leastPartners[size] < SIZES) {
        chooseFilter(size);
      }
    }
    findRanges();
  }

  /** For probes in a range of alike sizes, and partners of at least a size. */
  int nearWidth(int firstSize, int lastSize, int leastPartner) {
    return Math.clamp(skips(lastSize, leastPartner) + counted[firstSize], 1, widths[firstSize]);
  }

  /** The most skips of a row against a partner. */
  int skips(int size, int partnerSize) {
    return size - overlaps[size + partnerSize];
  }

  /** The fewest ranks that a probe shares with a partner in a range of sizes. */
  int fewestCommon(int size, int least, int largest) {
    int fewest = Integer.MAX_VALUE;
    for (int partner = least; partner <= largest; partner++) {
      if (mayMatch(size, partner)) {
        fewest = Math.min(fewest, common(size, probes.leastLengths[size], partner));
      }
    }
    return fewest;
  }

  /** The fewest ranks that a partner has, of the first so many that a probe has not passed. */
  int fewestCommonIn(int ranks, int size, int partner) {
    int skips = skips(size, partner) - probes.leastPassed[size];
    return Math.min(ranks - skips, common(size, probes.leastLengths[size], partner));
  }

  KeyPattern pattern(int size, int length, int passed) {
    int index = length * (length + 1) / 2 + passed;
    KeyPattern pattern = patterns[size][index];
    if (pattern == null) {
      pattern = makePattern(size, length, passed);
      patterns[size][index] = pattern;
    }
    return pattern;
  }

  private void findPartners(int size, int least) {
    for (int partner = least; partner < SIZES; partner++) {
      if (mayMatch(size, partner)) {
        leastPartners[size] = Math.min(leastPartners[size], partner);
        largestPartners[size] = partner;
      }
    }
  }

  private void chooseFilter(int size) {
    int length = probes.leastLengths[size];
    int least = leastPartners[size];
    counted[size] = Math.min(common(size, length, least), ProbeFilter.MOST_COUNT);
    int near = least;
    while (near < largestPartners[size]
        && fewestCommon(size, near + 1, near + 1) >= counted[size]) {
      near++;
    }
    largestNearPartners[size] = near;
    farSkips[size] = near < largestPartners[size] ? skips(size, near + 1) : -1;
    int skips = skips(size, least) - probes.leastPassed[size];
    widths[size] = Math.ceilDiv(skips + counted[size], ProbeFilter.PER_LONG) * ProbeFilter.PER_LONG;
    width = Math.max(width, skips + ProbeFilter.MOST_COUNT + 1);
    leastProbe = Math.min(leastProbe, size);
    largestProbe = size;
    leastHeld = Math.min(leastHeld, least);
    largestHeld = Math.max(largestHeld, largestPartners[size]);
    patterns[size] =
        new KeyPattern[(KeyPattern.MOST_LENGTH + 2) * (KeyPattern.MOST_LENGTH + 1) / 2];
  }

  private void findRanges() {
    Arrays.fill(firstNearProbes, SIZES);
    for (int size = largestProbe, next = size; size >= leastProbe; size--) {
      if (leastPartners[size] < SIZES) {
        boolean isAlike =
            next > size && widths[next] == widths[size] && counted[next] == counted[size];
        lastAlike[size] = isAlike ? lastAlike[next] : size;
        next = size;
        Arrays.fill(firstNearProbes, 0, largestNearPartners[size] + 1, size);
        lastProbes[leastPartners[size]] = Math.max(lastProbes[leastPartners[size]], size);
      }
    }
    for (int size = 1; size < SIZES; size++) {
      lastProbes[size] = Math.max(lastProbes[size], lastProbes[size - 1]);
    }
  }

  private KeyPattern makePattern(int size, int length, int passed) {
    int[] skipsByCommon = new int[length + 1];
    Arrays.fill(skipsByCommon, -1);
    for (int partner = leastPartners[size]; partner <= largestPartners[size]; partner++) {
      if (mayMatch(size, partner)) {
        int common = common(size, length, partner);
        skipsByCommon[common] = Math.max(skipsByCommon[common], skips(size, partner) - passed);
      }
    }
    return KeyPattern.of(passed, skipsByCommon);
  }

  private boolean mayMatch(int size, int partner) {
    return held.has(partner)
        && skips(size, partner) >= probes.leastPassed[size]
        && skips(partner, size) >= held.leastPassed[partner];
  }

  /** The signature that ends first shares all that it cannot skip. */
  private int common(int size, int length, int partner) {
    return Math.min(
        length - skips(size, partner), held.leastLengths[partner] - skips(partner, size));
  }
}
