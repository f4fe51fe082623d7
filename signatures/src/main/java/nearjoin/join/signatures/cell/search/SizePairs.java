package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.SizeCensus.SIZES;

import java.util.Arrays;

/**
 * The sizes of probe and held row that a {@link KeyPass} must bring together: those that may match,
 * and that are sure to share a number of symbols in some range.
 */
final class SizePairs {
  interface Visitor {
    void visit(int probeSize, int heldSize, int common);
  }

  /** Which held rows a probe meets. */
  enum Partners {
    ALL,
    /** The sides are the same, and a row probes for those after it. */
    LATER,
    /** Probes that {@link RankCuts} has cut must have these, or the next. */
    NO_SMALLER,
    LARGER
  }

  final SizeCensus probes;
  final SizeCensus held;

  /** Whether the sides are the same. */
  final boolean self;

  final boolean probesEndFirst;

  final Partners partners;

  private final int[] overlaps;
  private final int kept;
  private final int leastCommon;
  private final int mostCommon;

  /** A probe has no smaller partner with which it is sure to share only so many symbols. */
  private final int farCommon;

  /**
   * @param kept the most symbols that a packed row has
   */
  SizePairs(SizeCensus probes, SizeCensus held, Partners partners, int kept, SizeBounds bounds) {
    this.probes = probes;
    this.held = held;
    this.partners = partners;
    self = partners == Partners.LATER;
    probesEndFirst = !probes.cuts.equals(RankCuts.NONE);
    this.kept = kept;
    overlaps = new int[2 * SIZES];
    int least = probes.sizes[0] + held.sizes[0];
    int most = probes.sizes[probes.sizes.length - 1] + held.sizes[held.sizes.length - 1];
    Arrays.setAll(overlaps, sum -> sum < least || sum > most ? 0 : bounds.overlap(sum, 0));
    leastCommon = Integer.MIN_VALUE;
    mostCommon = Integer.MAX_VALUE;
    farCommon = Integer.MIN_VALUE;
  }

  private SizePairs(SizePairs all, int leastCommon, int mostCommon, int farCommon) {
    probes = all.probes;
    held = all.held;
    self = all.self;
    partners = all.partners;
    probesEndFirst = all.probesEndFirst;
    kept = all.kept;
    overlaps = all.overlaps;
    this.leastCommon = Math.max(all.leastCommon, leastCommon);
    this.mostCommon = Math.min(all.mostCommon, mostCommon);
    this.farCommon = farCommon;
  }

  /** Of all pairs of two sides, those whose held row is no smaller. */
  SizePairs upward(SizeBounds bounds) {
    return new SizePairs(probes, held, Partners.NO_SMALLER, kept, bounds);
  }

  /** The others, with the sides exchanged, so that here too the smaller row probes. */
  SizePairs downward(SizeBounds bounds) {
    return new SizePairs(/* probes= */ held, /* held= */ probes, Partners.LARGER, kept, bounds);
  }

  SizePairs sharingMoreThan(int common) {
    return new SizePairs(this, common + 1, mostCommon, farCommon);
  }

  SizePairs sharingAtMost(int common) {
    return new SizePairs(this, leastCommon, common, farCommon);
  }

  /** Of all pairs of two sides, those that {@code downward().sharingAtMost(common)} lacks. */
  SizePairs withoutFar(int common) {
    return new SizePairs(this, leastCommon, mostCommon, common);
  }

  /** The most skips of a row against a partner of the other side. */
  int skips(int size, int partnerSize) {
    return size - overlaps[size + partnerSize];
  }

  /** The fewest ranks that a probe has skipped or has symbols for. */
  int probeLength(int size) {
    return probes.leastLength(size, kept);
  }

  int heldLength(int size) {
    return held.leastLength(size, kept);
  }

  /** The fewest symbols that a pair shares, if the held row ends first. */
  int ifHeldEnds(int probeSize, int heldSize) {
    return probesEndFirst
        ? PackedRows.MOST_SYMBOLS
        : heldLength(heldSize) - skips(heldSize, probeSize);
  }

  boolean isEmpty() {
    boolean[] isEmpty = {true};
    forEach((_, _, _) -> isEmpty[0] = false);
    return isEmpty[0];
  }

  /** By the probe's size and then by the held row's, ascending. */
  void forEach(Visitor visitor) {
    for (int size : probes.sizes) {
      int length = probeLength(size);
      int least = partners == Partners.ALL ? 0 : partners == Partners.LARGER ? size + 1 : size;
      for (int partner : held.sizes) {
        if (skips(size, partner) < probes.leastSkipped[size]) {
          break;
        } else if (skips(partner, size) >= held.leastSkipped[partner] && partner >= least) {
          // The row that ends first shares all that it cannot skip.
          int common = Math.min(length - skips(size, partner), ifHeldEnds(size, partner));
          if (common >= leastCommon
              && common <= mostCommon
              && (partner >= size || common > farCommon)) {
            visitor.visit(size, partner, common);
          }
        }
      }
    }
  }

  /** What the strangers of these sizes would cost under one key, counted in probes. */
  double probes(int probeSize, int heldSize, int needed) {
    double skips = skips(probeSize, heldSize) - probes.meanSkipped(probeSize);
    return count(probeSize, heldSize) * Folds.probesPerMeeting(needed, skips);
  }

  /** About how many pairs of rows have these sizes, and have not skipped too much to match. */
  double count(int probeSize, int heldSize) {
    return (self && probeSize == heldSize ? 0.5 : 1)
        * probes.countWithin(probeSize, skips(probeSize, heldSize))
        * held.countWithin(heldSize, skips(heldSize, probeSize));
  }

  /** A number for each size, which is -1 until it is raised. */
  static int[] unset() {
    int[] bySize = new int[SIZES];
    Arrays.fill(bySize, -1);
    return bySize;
  }
}
