package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Entries sorted by a rank. Each thread sorts a run that fits its cache, and a bucket is collected
 * from all runs when it is needed. So rows are read once, and no two threads write near each other.
 */
final class Buckets implements AutoCloseable {
  /** Gives a row its entries. */
  interface Keys {
    void write(Rows rows, Writer out);
  }

  /** The entries of rank r lie from {@code starts[r]} to {@code starts[r + 1]}. */
  private record Run(long[] entries, int[] starts) {}

  /** Collects one thread's entries. */
  static final class Writer {
    private final Workspace workspace;
    private final char[] keys;
    private final long[] entries;
    private List<Run> runs = new ArrayList<>();
    private int count;

    Writer(Workspace workspace, int capacity) {
      this.workspace = workspace;
      keys = new char[capacity];
      entries = new long[capacity];
    }

    void add(int key, long entry) {
      keys[count] = (char) key;
      entries[count] = entry;
      if (++count == entries.length) {
        flush();
      }
    }

    private void flush() {
      int highest = 0;
      for (int i = 0; i < count; i++) {
        highest = Math.max(highest, keys[i]);
      }
      int[] starts = new int[highest + 3];
      for (int i = 0; i < count; i++) {
        starts[keys[i] + 2]++;
      }
      accumulate(starts);
      long[] sorted = workspace.longs.borrow(count);
      for (int i = 0; i < count; i++) {
        sorted[starts[keys[i] + 1]++] = entries[i];
      }
      runs.add(new Run(sorted, starts));
      count = 0;
    }

    private List<Run> finish() {
      flush();
      List<Run> all = runs;
      runs = new ArrayList<>();
      return all;
    }
  }

  private static final int LEAST_TASK_ROWS = 1 << 12;

  private final Workspace workspace;
  private final List<Run> runs = new ArrayList<>();
  private final int[] counts;

  Buckets(Rows rows, Keys keys, Workspace workspace) {
    this.workspace = workspace;
    long total = rows.count();
    int tasks = Math.clamp(total / LEAST_TASK_ROWS, 1, 4 * Workers.threads());
    workspace.workers.forEach(
        tasks,
        task -> {
          Writer out = workspace.writer();
          int from = (int) (total * task / tasks);
          keys.write(rows.slice(from, (int) (total * (task + 1) / tasks)), out);
          List<Run> made = out.finish();
          synchronized (runs) {
            runs.addAll(made);
          }
        });
    counts = new int[runs.stream().mapToInt(run -> run.starts.length - 2).max().orElse(0)];
    for (Run run : runs) {
      for (int key = 0; key < run.starts.length - 2; key++) {
        counts[key] += run.starts[key + 1] - run.starts[key];
      }
    }
  }

  /** Turns counts into running totals. */
  static void accumulate(int[] counts) {
    for (int i = 1; i < counts.length; i++) {
      counts[i] += counts[i - 1];
    }
  }

  /** The ranks whose buckets hold entries both here and there. */
  int[] keysSharedWith(Buckets other) {
    int[] keys = new int[Math.min(counts.length, other.counts.length)];
    int count = 0;
    for (int key = 0; key < keys.length; key++) {
      keys[count] = key;
      count += counts[key] > 0 && other.counts[key] > 0 ? 1 : 0;
    }
    return Arrays.copyOf(keys, count);
  }

  int count(int key) {
    return counts[key];
  }

  /** A bucket's entries, at the start of a borrowed array. */
  long[] collect(int key) {
    long[] all = workspace.longs.borrow(counts[key]);
    int at = 0;
    for (Run run : runs) {
      if (key < run.starts.length - 2) {
        int length = run.starts[key + 1] - run.starts[key];
        System.arraycopy(run.entries, run.starts[key], all, at, length);
        at += length;
      }
    }
    return all;
  }

  @Override
  public void close() {
    runs.forEach(run -> workspace.longs.giveBack(run.entries));
  }
}
