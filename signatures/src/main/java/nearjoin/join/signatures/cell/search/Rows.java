package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * One side of a group: a slice of entries, and the array that their rows lie in. See {@link Row}.
 *
 * @param leastSize no row is smaller, though none need be so small
 */
record Rows(char[] data, long[] entries, int from, int to, int leastSize) {
  /** A property of the row at an address. */
  interface Test {
    boolean holds(char[] data, int at);
  }

  record Split(Rows with, Rows without) {}

  /** A multiple of 64, so that no two tasks write to one word of flags. */
  static final int TASK_ROWS = 1 << 15;

  /** So many rows are fetched at once, and are still in the nearest cache when they are read. */
  static final int BATCH = 64;

  private static final int SAMPLE_ROWS = 63;

  int count() {
    return to - from;
  }

  long entry(int index) {
    return entries[from + index];
  }

  int address(int index) {
    return Row.address(entry(index));
  }

  /** The room that they take. */
  int chars() {
    int total = 0;
    for (int i = 0; i < count(); i++) {
      total += Row.HEADER + Row.length(data, address(i));
    }
    return total;
  }

  Rows slice(int start, int end) {
    return new Rows(data, entries, from + start, from + end, leastSize);
  }

  /** Equal slices, a few for each thread. */
  List<Rows> parts() {
    long parts = Math.clamp(count() / TASK_ROWS, 1, 4 * Workers.threads());
    return LongStream.range(0, parts)
        .mapToObj(i -> slice((int) (count() * i / parts), (int) (count() * (i + 1) / parts)))
        .toList();
  }

  Rows withEntries(long[] others, int start, int end) {
    return new Rows(data, others, start, end, leastSize);
  }

  Rows withLeastSize(int size) {
    return new Rows(data, entries, from, to, Math.max(size, leastSize));
  }

  /** So many rows, at even distances. */
  Rows spread(int count) {
    long[] some = new long[count];
    Arrays.setAll(some, i -> entry((int) ((long) count() * i / count)));
    return withEntries(some, 0, count);
  }

  /** Of a sample. */
  int medianSize() {
    Rows some = spread(SAMPLE_ROWS);
    int[] sizes = new int[SAMPLE_ROWS];
    Arrays.setAll(sizes, i -> Row.size(data, some.address(i)));
    Arrays.sort(sizes);
    return sizes[SAMPLE_ROWS / 2];
  }

  /** Tests each row once, so the property may change meanwhile. */
  Split split(Test test, Workers workers) {
    int count = count();
    long[] flags = new long[Math.ceilDiv(count, Long.SIZE)];
    workers.forEach(
        Math.ceilDiv(count, TASK_ROWS),
        task -> {
          for (int i = task * TASK_ROWS, end = Math.min(count, i + TASK_ROWS); i < end; i++) {
            flags[i >>> 6] |= test.holds(data, address(i)) ? 1L << i : 0;
          }
        });
    int[] before = new int[Math.ceilDiv(count, TASK_ROWS) + 1];
    for (int word = 0; word < flags.length; word++) {
      before[word / (TASK_ROWS / Long.SIZE) + 1] += Long.bitCount(flags[word]);
    }
    Buckets.accumulate(before);
    int with = before[before.length - 1];
    if (with == 0 || with == count) {
      return new Split(slice(0, with), slice(with, count));
    }
    long[] sorted = new long[count];
    workers.forEach(
        before.length - 1,
        task -> {
          int yes = before[task];
          int no = with + task * TASK_ROWS - yes;
          for (int i = task * TASK_ROWS, end = Math.min(count, i + TASK_ROWS); i < end; i++) {
            sorted[(flags[i >>> 6] >>> i & 1) != 0 ? yes++ : no++] = entry(i);
          }
        });
    return new Split(withEntries(sorted, 0, with), withEntries(sorted, with, count));
  }
}
