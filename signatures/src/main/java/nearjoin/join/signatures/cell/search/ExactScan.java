package nearjoin.join.signatures.cell.search;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Tries all pairs of a group whose rows say too little for a {@link BitMatrix} to filter them. A
 * few dozen rows are held in the lanes of vectors, and each lane counts the skips of both rows up
 * to the earlier of their ends, as the exact test does. That is ten times the work of a matrix, and
 * a hundredth of that test's. Ranks may share a column, which only hides skips. Reused.
 */
final class ExactScan {
  /** A count has eight bits. */
  static final int MOST_LENGTH = 255;

  private static final VectorSpecies<Short> SPECIES = ProbeFilter.SPECIES.withLanes(short.class);
  private static final int LANES = SPECIES.length();
  private static final int COLUMNS = 1 << 10;

  /** What a probe's rank adds to a lane, if the held row has it or has passed it without. */
  private static final short COMMON = 1;

  private static final short SKIP = 1 << Byte.SIZE;

  /** A probe's columns are read four at a time. The last column pads them, and adds nothing. */
  private static final int STEP = 4;

  /** A probe is its skips so far, the column after its end, its number of columns, and those. */
  private static final int HEADER = 3;

  private final Workspace workspace;
  private final short[] added = new short[(COLUMNS + 1) * LANES];

  /** By column: how many ranks each held row has before it. */
  private final short[] before = new short[(COLUMNS + 1) * LANES];

  private final short[] ends = new short[LANES];
  private final int[] skipped = new int[LANES];

  // The most skips of a probe and of the held row, for the probes of one size.
  private final short[] probeSkips = new short[LANES];
  private final short[] heldSkips = new short[LANES];

  private final char[] telling = new char[MOST_LENGTH + 2];
  private char[] columns = {};
  private int[] starts = {};
  private int leastRank;
  private int shift;
  private int usedColumns;
  private long hitsLeft;

  ExactScan(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Returns false if it gave up, after so many pairs had passed. */
  boolean run(SortedRows held, SortedRows probes, CommonRanks common, long mostHits) {
    hitsLeft = mostHits;
    leastRank = workspace.tuning.localRanks();
    int span = Math.max(1, Math.max(lastRank(held), lastRank(probes)) + 1 - leastRank);
    shift = Integer.SIZE - Integer.numberOfLeadingZeros(span / COLUMNS);
    usedColumns = (span >>> shift) + 1;
    translate(probes, common);
    for (int from = 0; from < held.count && hitsLeft >= 0; from += LANES) {
      int count = Math.min(LANES, held.count - from);
      hold(held, from, count, common);
      // Within one side, a pair is found when its later row is held.
      int end = held.equals(probes) ? from + count - 1 : probes.count;
      int least = workspace.bounds.smallestPartner(Row.size(held.data, held.addresses[from]));
      int largest =
          workspace.bounds.largestPartner(Row.size(held.data, held.addresses[from + count - 1]), 0);
      for (int run = probes.firstRunFrom(least);
          probes.runStarts[run] < end && probes.runSizes[run] <= largest;
          run++) {
        allow(held, from, count, probes.runSizes[run]);
        probe(held, from, probes, probes.runStarts[run], Math.min(end, probes.runStarts[run + 1]));
      }
    }
    return hitsLeft >= 0;
  }

  private static int lastRank(SortedRows rows) {
    int last = 0;
    for (int i = 0; i < rows.count; i++) {
      last = Math.max(last, Row.lastRank(rows.data, rows.addresses[i]));
    }
    return last;
  }

  private int column(int rank) {
    return Math.max(0, rank - leastRank) >>> shift;
  }

  private void translate(SortedRows probes, CommonRanks common) {
    if (starts.length < probes.count) {
      starts = new int[probes.addresses.length];
    }
    if (columns.length < probes.data.length) {
      columns = new char[probes.data.length];
    }
    for (int probe = 0, to = 0; probe < probes.count; probe++) {
      int at = probes.addresses[probe];
      int first = probes.firstRanks[probe] - at;
      int count = common.tellingRanks(probes.data, at, first, Row.length(probes.data, at), telling);
      int padded = Math.max(1, Math.ceilDiv(count, STEP)) * STEP;
      starts[probe] = to;
      columns[to++] = (char) (first - common.passed());
      columns[to++] = (char) column(Row.lastRank(probes.data, at) + 1);
      columns[to++] = (char) padded;
      for (int i = 1; i <= padded; i++) {
        columns[to++] = (char) ((i <= count ? column(telling[i]) : COLUMNS) * LANES);
      }
    }
  }

  private void hold(SortedRows held, int from, int count, CommonRanks common) {
    Arrays.fill(added, 0, usedColumns * LANES, (short) 0);
    for (int lane = 0; lane < count; lane++) {
      int at = held.addresses[from + lane];
      int first = held.firstRanks[from + lane] - at;
      skipped[lane] = first - common.passed();
      ends[lane] = (short) column(Row.lastRank(held.data, at) + 1);
      for (int i = common.tellingRanks(held.data, at, first, Row.length(held.data, at), telling);
          i > 0;
          i--) {
        added[column(telling[i]) * LANES + lane]++;
      }
    }
    ShortVector endColumns = ShortVector.fromArray(SPECIES, ends, 0);
    for (int column = 0; column < usedColumns; column++) {
      ShortVector times = ShortVector.fromArray(SPECIES, added, column * LANES);
      times
          .add(ShortVector.fromArray(SPECIES, before, column * LANES))
          .intoArray(before, (column + 1) * LANES);
      ShortVector.zero(SPECIES)
          .blend(SKIP, endColumns.compare(GE, (short) (column + 1)))
          .blend(COMMON, times.compare(GE, (short) 1))
          .intoArray(added, column * LANES);
    }
  }

  /** For the probes of a size. */
  private void allow(SortedRows held, int from, int count, int size) {
    Arrays.fill(probeSkips, (short) -1);
    for (int lane = 0, previous = 0, overlap = 0; lane < count; lane++) {
      int heldSize = Row.size(held.data, held.addresses[from + lane]);
      overlap = heldSize == previous ? overlap : workspace.bounds.overlap(size, heldSize);
      previous = heldSize;
      probeSkips[lane] = (short) Math.clamp((long) size - overlap, -1, MOST_LENGTH);
      heldSkips[lane] =
          (short) Math.clamp((long) heldSize - overlap - skipped[lane], -1, MOST_LENGTH);
    }
  }

  private void probe(SortedRows held, int firstHeld, SortedRows probes, int from, int to) {
    for (int probe = from; probe < to; probe++) {
      for (long lanes = hits(starts[probe]); lanes != 0; lanes &= lanes - 1) {
        int other = held.addresses[firstHeld + Long.numberOfTrailingZeros(lanes)];
        hitsLeft--;
        workspace.offer(probes.data, probes.addresses[probe], held.data, other);
      }
    }
  }

  private long hits(int start) {
    char[] own = columns;
    short[] table = added;
    ShortVector sum = ShortVector.zero(SPECIES);
    int at = start + HEADER;
    int end = at + own[start + 2];
    do {
      sum =
          ShortVector.fromArray(SPECIES, table, own[at + 3])
              .add(ShortVector.fromArray(SPECIES, table, own[at + 2]))
              .add(ShortVector.fromArray(SPECIES, table, own[at + 1]))
              .add(ShortVector.fromArray(SPECIES, table, own[at]))
              .add(sum);
      at += STEP;
    } while (Integer.compareUnsigned(at, end) < 0);
    ShortVector counts = ShortVector.zero(SPECIES).add(sum);
    ShortVector probeLeft =
        ShortVector.fromArray(SPECIES, probeSkips, 0)
            .sub(counts.lanewise(LSHR, Byte.SIZE))
            .sub((short) own[start]);
    ShortVector heldLeft =
        ShortVector.fromArray(SPECIES, heldSkips, 0)
            .sub(ShortVector.fromArray(SPECIES, before, own[start + 1] * LANES))
            .add(counts.and((short) (SKIP - 1)));
    return probeLeft.or(heldLeft).compare(GE, (short) 0).toLong();
  }
}
