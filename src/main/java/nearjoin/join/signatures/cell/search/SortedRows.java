package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * A copy of one side's rows, end to end, by size and then by skips. A scan reads each many times,
 * and in the block they lie far apart. The rows of one size are a <em>run</em>. Reused.
 */
final class SortedRows {
  private static final int SKIP_BITS = 4;
  private static final int MOST_SORTED_SKIPS = (1 << SKIP_BITS) - 1;

  char[] data = {};
  int count;
  int[] addresses = {};
  int[] passed = {};

  /** Capped, so that they ascend within a run. */
  int[] skips = {};

  int runs;
  int[] runStarts = {};
  int[] runSizes = {};
  int[] runLeastLengths = {};

  private int[] sizes = {};
  private int[] order = {};
  private int[] starts = {};

  /** Keeps the compiler from dropping the reads that fetch rows into the cache. */
  int touched;

  void load(Rows rows) {
    count = rows.count();
    reserve();
    measure(rows);
    sort(rows);
    char[] source = rows.data();
    runs = 0;
    for (int i = 0, end = 0; i < count; i++) {
      long entry = rows.entry(order[i]);
      int at = Row.address(entry);
      int length = Row.length(source, at);
      System.arraycopy(source, at - Row.HEADER, data, end, Row.HEADER + length);
      addresses[i] = end + Row.HEADER;
      passed[i] = Row.passed(entry);
      skips[i] = cappedSkips(entry);
      end += Row.HEADER + length;
      int size = sizes[order[i]];
      if (runs == 0 || runSizes[runs - 1] != size) {
        runStarts[runs] = i;
        runSizes[runs] = size;
        runLeastLengths[runs++] = length;
      }
      runLeastLengths[runs - 1] = Math.min(runLeastLengths[runs - 1], length);
    }
    runStarts[runs] = count;
  }

  /** The first run of at least this size. */
  int firstRunFrom(int size) {
    int found = Arrays.binarySearch(runSizes, 0, runs, size);
    return found >= 0 ? found : -found - 1;
  }

  /** Has no branch that depends on a row, so the processor fetches many rows at once. */
  private void measure(Rows rows) {
    char[] source = rows.data();
    int chars = 1;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int at = rows.address(i);
      sizes[i] = Row.size(source, at);
      chars += Row.HEADER + Row.length(source, at);
      sum += source[at + Block.PADDING];
    }
    touched = sum;
    if (data.length < chars) {
      data = new char[chars + chars / 4];
    }
  }

  private void sort(Rows rows) {
    int least = Integer.MAX_VALUE;
    int most = 0;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, sizes[i]);
      most = Math.max(most, sizes[i]);
    }
    long keys = (most - least + 1L) << SKIP_BITS;
    if (keys > 32L * count) {
      sortFew(rows);
      return;
    }
    if (starts.length <= keys) {
      starts = new int[2 * (int) keys];
    }
    Arrays.fill(starts, 0, (int) keys + 1, 0);
    for (int i = 0; i < count; i++) {
      starts[((sizes[i] - least) << SKIP_BITS | cappedSkips(rows.entry(i))) + 1]++;
    }
    for (int key = 1; key < keys; key++) {
      starts[key] += starts[key - 1];
    }
    for (int i = 0; i < count; i++) {
      order[starts[(sizes[i] - least) << SKIP_BITS | cappedSkips(rows.entry(i))]++] = i;
    }
  }

  private void sortFew(Rows rows) {
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      keys[i] = (long) sizes[i] << 32 | (long) cappedSkips(rows.entry(i)) << 28 | i;
    }
    Arrays.sort(keys);
    for (int i = 0; i < count; i++) {
      order[i] = (int) keys[i] & (1 << 28) - 1;
    }
  }

  private static int cappedSkips(long entry) {
    return Math.min(Row.leastSkips(entry), MOST_SORTED_SKIPS);
  }

  private void reserve() {
    if (addresses.length <= count) {
      int room = count + count / 4 + 1;
      addresses = new int[room];
      passed = new int[room];
      skips = new int[room];
      runStarts = new int[room];
      runSizes = new int[room];
      runLeastLengths = new int[room];
      sizes = new int[room];
      order = new int[room];
    }
  }
}
