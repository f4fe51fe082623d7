package nearjoin.results.blocks;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;

/**
 * Compares each equivalence class that is in focus with every later class, on all cores. That is
 * quadratic, but takes only about two nanoseconds a pair.
 */
final class ClassJoin {
  private static final long COMPARISONS_WORTH_A_THREAD = 2_000_000;

  private final List<EquivalenceClasses> classes;
  private final Threshold threshold;
  private final OverlapRows rows;
  private final int[] counts;
  private final long[] checksums;
  private final int[] sizes;

  /** For each class, where the run of classes with its size ends. */
  private final int[] runEnds;

  ClassJoin(TokenSets sets, List<EquivalenceClasses> classes, Threshold threshold) {
    this.classes = classes;
    this.threshold = threshold;
    BitSet focus = new BitSet();
    classes.stream()
        .filter(EquivalenceClasses::inFocus)
        .forEach(twins -> focus.set(twins.representative()));
    rows =
        new OverlapRows(
            sets,
            classes.stream().mapToInt(EquivalenceClasses::representative).toArray(),
            focus::get);
    counts = classes.stream().mapToInt(EquivalenceClasses::count).toArray();
    checksums = classes.stream().mapToLong(EquivalenceClasses::checksums).toArray();
    sizes = classes.stream().mapToInt(EquivalenceClasses::size).toArray();
    runEnds = new int[sizes.length];
    for (int at = sizes.length - 1; at >= 0; at--) {
      runEnds[at] = at + 1 < sizes.length && sizes[at + 1] == sizes[at] ? runEnds[at + 1] : at + 1;
    }
  }

  ClassPairCounts run() {
    int inFocus = (int) classes.stream().filter(EquivalenceClasses::inFocus).count();
    long comparisons = (long) inFocus * classes.size();
    int stripes =
        Math.clamp(
            comparisons / COMPARISONS_WORTH_A_THREAD,
            1,
            Runtime.getRuntime().availableProcessors());
    return IntStream.range(0, stripes)
        .parallel()
        .mapToObj(stripe -> new Stripe().compare(stripe, inFocus, stripes))
        .reduce(ClassPairCounts::absorb)
        .orElseThrow();
  }

  /** One thread's share of the rows. */
  private final class Stripe {
    private final PairTotals totals = new PairTotals();
    private final int[] partners = new int[sizes.length];
    private final int[] overlaps = new int[sizes.length];

    /** Slot 0 takes what fails, and slot s what beats the least matching overlap by s - 1. */
    private final int[] countsBySlot = new int[Arrays.stream(sizes).max().orElse(0) + 2];

    private final long[] checksumsBySlot = new long[countsBySlot.length];

    ClassPairCounts compare(int firstRow, int endRow, int step) {
      for (int row = firstRow; row < endRow; row += step) {

        rows.fill(row, row + 1, overlaps);
        for (int from = row + 1; from < sizes.length; from = runEnds[from]) {
          compareWithRun(row, from, runEnds[from]);
        }
      }
      return new ClassPairCounts(totals, partners);
    }

    /** Within a run the score follows from the overlap alone, so pairs are summed by overlap. */
    private void compareWithRun(int row, int from, int to) {
      int sizeSum = sizes[row] + sizes[from];
      long denominator = (long) threshold.p() + threshold.q();
      int least = (int) Math.max(1, Math.ceilDiv((long) threshold.p() * sizeSum, denominator));
      int most = Math.min(sizes[row], sizes[from]);
      if (least > most) {
        return;
      }
      markMatches(from, to, least, counts[row]);
      sumBySlot(overlaps, from, to);
      for (int overlap = least; overlap <= most; overlap++) {
        int slot = overlap - least + 1;
        if (countsBySlot[slot] > 0) {
          long pairs = (long) counts[row] * countsBySlot[slot];
          totals.add(overlap, sizeSum - overlap, pairs, checksums[row] * checksumsBySlot[slot]);
          partners[row] += countsBySlot[slot];
          countsBySlot[slot] = 0;
          checksumsBySlot[slot] = 0;
        }
      }
    }

    /**
     * Turns overlaps into slots. No branch depends on the data, since in a drifting cluster a match
     * is a coin toss, and so the compiler vectorises the loop.
     */
    private void markMatches(int from, int to, int least, int rowCount) {
      for (int column = from; column < to; column++) {
        int onesIfMatch = (least - 1 - overlaps[column]) >> (Integer.SIZE - 1);
        overlaps[column] = (overlaps[column] - least + 1) & onesIfMatch;
        partners[column] += rowCount & onesIfMatch;
      }
    }

    private void sumBySlot(int[] slots, int from, int to) {
      for (int column = from; column < to; column++) {
        int slot = slots[column];
        countsBySlot[slot] += counts[column];
        checksumsBySlot[slot] += checksums[column];
      }
    }
  }
}
