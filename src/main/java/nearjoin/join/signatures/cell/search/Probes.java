package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * The keys that have one first rank, each with the columns that the filter reads for its row. They
 * are in groups by their second rank. A group has first those without far partners and then the
 * others, each in order of size. One for each thread.
 *
 * <p>A group is worth its own matrices only if it has many probes. The rest form {@link #SHARED},
 * which meets every held row that has the first rank.
 */
final class Probes {
  /** A record is its key's {@link #entry}, and then the columns. */
  static final int HEADER = 1;

  static final int SHARED = 0;

  /** Putting a row into a matrix takes as long as so many probes of it. */
  private static final double PROBES_PER_ROW = 3;

  long[] records = {};
  int stride;
  char[] data = {};
  int groups;

  /** For each second rank up to {@link #lastGroupedRank}. */
  int[] groupOfRank = {};

  int lastGroupedRank;

  /** Two for each group. */
  private int[] starts = {};

  private int[] counts = {};

  /** Keeps the compiler from dropping the reads that fetch rows into the cache. */
  int touched;

  /** A key, as its second rank (16 bits), its row's address (32) and size (11), and the rest. */
  static long entry(int secondRank, int at, int size, int skips, boolean hasFar) {
    return (long) secondRank << 48 | (long) at << 16 | size << 5 | skips << 1 | (hasFar ? 1 : 0);
  }

  /**
   * @param shares for each rank, the share of the held rows that have it
   * @param mayShare false gives every second rank a group
   */
  void load(Rows keys, int firstRank, KeyPass pass, double[] shares, boolean mayShare) {
    data = keys.data();
    int width = Math.ceilDiv(pass.plan.width, ProbeFilter.STEP) * ProbeFilter.STEP;
    stride = HEADER + width / ProbeFilter.PER_LONG;
    if (records.length < keys.count() * stride) {
      records = new long[keys.count() * stride * 5 / 4];
    }
    if (groupOfRank.length < shares.length) {
      groupOfRank = new int[shares.length];
      counts = new int[2 * shares.length];
      starts = new int[2 * shares.length + 6];
    }
    int lastRank = count(keys, firstRank);
    double fill = PROBES_PER_ROW * ProbeFilter.WORDS * Long.SIZE;
    boolean isShared = mayShare && savedBySharing(firstRank, lastRank, shares, fill) > fill;
    makeGroups(firstRank, lastRank, shares, isShared ? fill : -1);
    for (int from = 0; from < keys.count(); from += Rows.BATCH) {
      write(keys.slice(from, Math.min(keys.count(), from + Rows.BATCH)), pass);
    }
  }

  int start(int group) {
    return starts[2 * group];
  }

  int firstFar(int group) {
    return starts[2 * group + 1];
  }

  int end(int group) {
    return starts[2 * group + 2];
  }

  int address(int probe) {
    return Row.address(records[probe * stride]);
  }

  int size(int probe) {
    return (char) records[probe * stride] >>> 5;
  }

  int skips(int probe) {
    return (int) records[probe * stride] >>> 1 & KeyPattern.MOST_SKIPS;
  }

  /** The first probe in a range that has at least this size. */
  int firstFrom(int size, int from, int to) {
    if (from == to || size(from) >= size) {
      return from;
    }
    int low = size(to - 1) < size ? to : from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (size(middle) < size) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the highest second rank. */
  private int count(Rows keys, int firstRank) {
    int highest = 2 * firstRank;
    for (int i = 0; i < keys.count(); i++) {
      int kind = (int) (keys.entry(i) >>> 48) * 2 + ((int) keys.entry(i) & 1);
      counts[kind]++;
      highest = Math.max(highest, kind);
    }
    return highest / 2;
  }

  private double savedBySharing(int firstRank, int lastRank, double[] shares, double fill) {
    double saved = 0;
    for (int rank = firstRank; rank <= lastRank; rank++) {
      saved += Math.max(0, savedBySharing(rank, shares, fill));
    }
    return saved;
  }

  /** In probes of a matrix, for each matrix that the held rows would fill. */
  private double savedBySharing(int rank, double[] shares, double fill) {
    int count = counts[2 * rank] + counts[2 * rank + 1];
    return count == 0 ? 0 : shares[rank] * (fill + count) - count;
  }

  private void makeGroups(int firstRank, int lastRank, double[] shares, double fill) {
    Arrays.fill(starts, 0, 2 * (lastRank - firstRank) + 6, 0);
    groups = SHARED + 1;
    lastGroupedRank = -1;
    for (int rank = firstRank; rank <= lastRank; rank++) {
      boolean isEmpty = counts[2 * rank] + counts[2 * rank + 1] == 0;
      boolean isShared = isEmpty || (fill > 0 && savedBySharing(rank, shares, fill) > 0);
      groupOfRank[rank] = isShared ? SHARED : groups++;
      lastGroupedRank = isShared ? lastGroupedRank : rank;
      for (int far = 0; far < 2; far++) {
        starts[2 * groupOfRank[rank] + far + 2] += counts[2 * rank + far];
        counts[2 * rank + far] = 0;
      }
    }
    for (int i = 1; i <= 2 * groups; i++) {
      starts[i + 1] += starts[i];
    }
  }

  private void write(Rows batch, KeyPass pass) {
    touched = batch.fetch();
    Columns columns = pass.columns;
    int width = pass.plan.width;
    for (int i = 0; i < batch.count(); i++) {
      long entry = batch.entry(i);
      int at = Row.address(entry);
      int passed = pass.passed(data, at);
      int count = Row.length(data, at) - passed;
      int to = starts[2 * groupOfRank[(int) (entry >>> 48)] + ((int) entry & 1) + 1]++ * stride;
      records[to] = entry;
      ProbeFilter.translate(
          data, at + passed, count, width, columns.empty(), columns, records, to + HEADER);
    }
  }
}
