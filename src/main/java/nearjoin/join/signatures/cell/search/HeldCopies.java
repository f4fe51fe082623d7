package nearjoin.join.signatures.cell.search;

/**
 * Held rows, translated to columns and side by side. A copy begins with a long that has its row's
 * last rank (16 bits), size (10), the number of longs that follow (6) and its address (32).
 */
final class HeldCopies {
  static final int USUAL_LONGS = 5;
  private static final int BATCH_LONGS =
      Rows.BATCH * (1 + KeyPattern.MOST_LENGTH / ProbeFilter.PER_LONG) + USUAL_LONGS;

  long[] longs = {};
  private final int mostLongs;
  private int end;

  HeldCopies(long mostBytes) {
    mostLongs = Math.clamp(mostBytes / Long.BYTES, 2 * BATCH_LONGS, 1 << 22);
  }

  static int lastRank(long header) {
    return (int) (header >>> 48);
  }

  static int size(long header) {
    return (char) (header >>> 32) >>> 6;
  }

  static int longs(long header) {
    return (int) (header >>> 32) & 0x3f;
  }

  static int address(long header) {
    return (int) header;
  }

  /** Forgets all copies, and makes room for so many if it may. */
  void clear(int rows) {
    end = 0;
    long wanted = Math.min(mostLongs, BATCH_LONGS + 8L * rows);
    if (longs.length < wanted) {
      longs = new long[(int) Math.min(mostLongs, wanted * 5 / 4)];
    }
  }

  boolean hasRoomForBatch() {
    return end + BATCH_LONGS <= longs.length;
  }

  /** Returns where the copy begins. */
  int add(char[] data, int at, int passed, Columns columns) {
    int count = Row.length(data, at) - passed;
    int used = (count + ProbeFilter.PER_LONG - 1) / ProbeFilter.PER_LONG;
    int start = end;
    longs[start] =
        (long) (Row.lastRank(data, at) << 16 | Row.size(data, at) << 6 | used) << 32 | at;
    ProbeFilter.translate(
        data, at + passed, count, count, columns.unread(), columns, longs, start + 1);
    end = start + 1 + used;
    return start;
  }
}
