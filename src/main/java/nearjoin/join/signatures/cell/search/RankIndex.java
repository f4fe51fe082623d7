package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * A stable counting sort, on all cores, of the entries that rows make under small keys. It counts
 * them all once, and can then list those of any range of keys, so that they fit in memory.
 */
final class RankIndex {
  /** Makes the same entries each time. It may leave out those that the writer does not want. */
  interface Keys {
    void write(Rows rows, Writer out);
  }

  /** Counts or places one task's entries. */
  static final class Writer {
    private static final long[] COUNTING = {};

    final int fromKey;
    final int toKey;
    private final int[] positions;
    private final long[] entries;

    private Writer(int fromKey, int toKey, int[] positions, long[] entries) {
      this.fromKey = fromKey;
      this.toKey = toKey;
      this.positions = positions;
      this.entries = entries;
    }

    /** The key must be in this writer's range. */
    void add(int key, long entry) {
      int position = positions[key]++;
      if (entries.length > 0) {
        entries[position] = entry;
      }
    }
  }

  private static final int LEAST_TASK_ROWS = 1 << 14;

  private final Rows rows;
  private final Keys keys;
  private final Workspace workspace;
  private final int[][] countsByTask;
  private final int[] counts;
  private final int[] starts;
  private long[] entries = {};

  RankIndex(Rows rows, int keyLimit, Keys keys, Workspace workspace) {
    this.rows = rows;
    this.keys = keys;
    this.workspace = workspace;
    int tasks = Math.clamp(rows.count() / LEAST_TASK_ROWS, 1, 4 * Workers.threads());
    countsByTask = new int[tasks][keyLimit];
    write(0, keyLimit, countsByTask, Writer.COUNTING);
    counts = new int[keyLimit];
    starts = new int[keyLimit];
    for (int[] some : countsByTask) {
      for (int key = 0; key < keyLimit; key++) {
        counts[key] += some[key];
      }
    }
  }

  int count(int key) {
    return counts[key];
  }

  /** Lists a range of keys in an array, from a position on. Returns where the list ends. */
  int list(int fromKey, int toKey, long[] into, int from) {
    entries = into;
    int[][] positions = new int[countsByTask.length][toKey];
    int position = from;
    for (int key = fromKey; key < toKey; key++) {
      starts[key] = position;
      for (int task = 0; task < positions.length; task++) {
        positions[task][key] = position;
        position += countsByTask[task][key];
      }
    }
    if (position > from) {
      write(fromKey, toKey, positions, into);
    }
    return position;
  }

  /** The entries of a key that was just listed. */
  Rows of(int key) {
    return rows.withEntries(entries, starts[key], starts[key] + counts[key]);
  }

  long total() {
    return Arrays.stream(counts).asLongStream().sum();
  }

  private void write(int fromKey, int toKey, int[][] positions, long[] into) {
    workspace.workers.forEach(
        positions.length,
        task ->
            keys.write(
                rows.part(task, positions.length),
                new Writer(fromKey, toKey, positions[task], into)));
  }
}
