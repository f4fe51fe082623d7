package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * A copy of one side's rows, listed by size and then by skips. A scan reads each many times, and in
 * the block they lie far apart. The rows of one size are a <em>run</em>. Reused.
 */
final class SortedRows {
  private static final int INDEX_BITS = 28;
  private static final int MOST_SORTED_SKIPS = (1 << (Integer.SIZE - INDEX_BITS)) - 1;

  char[] data = {};
  int count;
  int longest;
  int[] addresses = {};

  /** Where the ranks begin that each row has not passed. */
  int[] firstRanks = {};

  /** Capped, so that they ascend within a run. */
  int[] skips = {};

  int runs;
  int[] runStarts = {};
  int[] runSizes = {};
  int[] runLeastLengths = {};

  /** Keeps the compiler from dropping the reads that fetch rows into the cache. */
  int touched;

  /** For each row, its size (32 bits), its capped skips (4) and its index (28). */
  private long[] keys = {};

  private long[] sortedKeys = {};
  private int[] copies = {};
  private int[] starts = {};

  void load(Rows rows, CommonRanks common) {
    count = rows.count();
    reserve();
    for (int from = 0, end = 0; from < count; from += Rows.BATCH) {
      int to = Math.min(count, from + Rows.BATCH);
      fetch(rows, from, to, end);
      end = copy(rows, common, from, to, end);
    }
    long[] sorted = sort();
    runs = 0;
    longest = 0;
    for (int i = 0; i < count; i++) {
      int index = (int) sorted[i] & ((1 << INDEX_BITS) - 1);
      int size = (int) (sorted[i] >>> Integer.SIZE);
      int at = copies[index];
      addresses[i] = at;
      longest = Math.max(longest, Row.length(data, at));
      firstRanks[i] = at + common.start(data, Row.entry(at, Row.passed(rows.entry(index)), 0));
      skips[i] = (int) sorted[i] >>> INDEX_BITS;
      if (runs == 0 || runSizes[runs - 1] != size) {
        runStarts[runs] = i;
        runSizes[runs] = size;
        runLeastLengths[runs++] = Integer.MAX_VALUE;
      }
      runLeastLengths[runs - 1] = Math.min(runLeastLengths[runs - 1], Row.length(data, at));
    }
    runStarts[runs] = count;
  }

  /** The first run of at least this size. */
  int firstRunFrom(int size) {
    int found = Arrays.binarySearch(runSizes, 0, runs, size);
    return found >= 0 ? found : -found - 1;
  }

  /** Has no branch that depends on a row, so the processor fetches many rows at once. */
  private void fetch(Rows rows, int from, int to, int end) {
    char[] source = rows.data();
    int chars = end + 1 + (to - from) * Row.HEADER;
    int sum = 0;
    for (int i = from; i < to; i++) {
      int at = rows.address(i);
      chars += Row.length(source, at);
      sum += source[at - Row.HEADER] + source[at + Row.USUAL_LENGTH];
    }
    touched = sum;
    if (data.length < chars) {
      data = Arrays.copyOf(data, chars + chars / 2);
    }
  }

  private int copy(Rows rows, CommonRanks common, int from, int to, int start) {
    char[] source = rows.data();
    int end = start;
    for (int i = from; i < to; i++) {
      int at = rows.address(i);
      int chars = Row.HEADER + Row.length(source, at);
      System.arraycopy(source, at - Row.HEADER, data, end, chars);
      copies[i] = end + Row.HEADER;
      end += chars;
      long least = Math.min(common.leastSkips(source, rows.entry(i)), MOST_SORTED_SKIPS);
      keys[i] = (long) Row.size(source, at) << Integer.SIZE | least << INDEX_BITS | i;
    }
    return end;
  }

  private long[] sort() {
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, keys[i] >>> INDEX_BITS);
      most = Math.max(most, keys[i] >>> INDEX_BITS);
    }
    if (most - least > 32L * count) {
      Arrays.sort(keys, 0, count);
      return keys;
    }
    int range = (int) (most - least) + 1;
    if (starts.length <= range) {
      starts = new int[2 * range];
    }
    Arrays.fill(starts, 0, range + 1, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) ((keys[i] >>> INDEX_BITS) - least) + 1]++;
    }
    for (int key = 1; key < range; key++) {
      starts[key] += starts[key - 1];
    }
    for (int i = 0; i < count; i++) {
      sortedKeys[starts[(int) ((keys[i] >>> INDEX_BITS) - least)]++] = keys[i];
    }
    return sortedKeys;
  }

  private void reserve() {
    if (addresses.length <= count) {
      int room = count + count / 4 + 1;
      addresses = new int[room];
      firstRanks = new int[room];
      skips = new int[room];
      runStarts = new int[room];
      runSizes = new int[room];
      runLeastLengths = new int[room];
      keys = new long[room];
      sortedKeys = new long[room];
      copies = new int[room];
    }
  }
}
