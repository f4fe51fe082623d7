package nearjoin.join.signatures.cell.search;

/**
 * The layout of a row in a {@code char[]}: its number of local ranks (1), size (2), length (2),
 * number in the view (2), office (1) and ranks. A row is addressed by where its ranks begin.
 *
 * <p>In a group, a row is an <em>entry</em>: a long that holds the least skips it can have there
 * (16 bits), its address (32), and how many of its ranks it has passed (16).
 */
final class Row {
  static final int HEADER = 8;

  /** An entry cannot count further. */
  static final int MOST_PASSED = Character.MAX_VALUE;

  /** A read at this position and one of the header bring most rows into the cache. */
  static final int USUAL_LENGTH = 24;

  private Row() {}

  static void writeHeader(char[] data, int at, int size, int length, int number, int office) {
    put(data, at - 7, size);
    put(data, at - 5, length);
    put(data, at - 3, number);
    data[at - 1] = (char) office;
  }

  /** Must follow {@link #writeHeader}. */
  static void countLocals(char[] data, int at, int localRanks) {
    int count = 0;
    int most = Math.min(length(data, at), MOST_PASSED);
    while (count < most && data[at + count] < localRanks) {
      count++;
    }
    data[at - 8] = (char) count;
  }

  static int locals(char[] data, int at) {
    return data[at - 8];
  }

  static int size(char[] data, int at) {
    return data[at - 7] | data[at - 6] << 16;
  }

  static int length(char[] data, int at) {
    return data[at - 5] | data[at - 4] << 16;
  }

  static int number(char[] data, int at) {
    return data[at - 3] | data[at - 2] << 16;
  }

  static int office(char[] data, int at) {
    return data[at - 1];
  }

  static int lastRank(char[] data, int at) {
    return data[at + length(data, at) - 1];
  }

  /** How many of the row's ranks are at most this one. */
  static int countUpTo(char[] data, int at, int rank) {
    int low = 0;
    for (int high = length(data, at); low < high; ) {
      int middle = (low + high) >>> 1;
      if (data[at + middle] <= rank) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  static long entry(int at, int passed, int leastSkips) {
    return (long) Math.clamp(leastSkips, 0, MOST_PASSED) << 48 | (long) at << 16 | passed;
  }

  static int address(long entry) {
    return (int) (entry >>> 16);
  }

  static int passed(long entry) {
    return (char) entry;
  }

  static int leastSkips(long entry) {
    return (int) (entry >>> 48);
  }

  static long withSkips(long entry, int skips) {
    return entry(address(entry), passed(entry), Math.max(skips, leastSkips(entry)));
  }

  static void put(char[] data, int at, int value) {
    data[at] = (char) value;
    data[at + 1] = (char) (value >>> 16);
  }
}
