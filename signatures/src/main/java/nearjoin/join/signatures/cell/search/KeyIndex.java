package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One side's {@link KeyEntry entries} by their first symbol. Each thread sorts a run that fits its
 * cache, and a symbol's entries are collected from all runs when they are needed.
 */
final class KeyIndex implements AutoCloseable {
  private static final int LEAST_TASK_ROWS = 1 << 13;

  /** No row has more entries. */
  private static final int ROW_ENTRIES = PackedRows.MOST_SYMBOLS * PackedRows.MOST_SYMBOLS / 2;

  private final ArrayPool<long[]> pool;
  private final int runLength;
  private final char[] rows;
  private final List<KeyEntries.Sorted> runs = new ArrayList<>();
  private final int[] counts = new int[Symbols.COUNT];

  KeyIndex(PackedRows rows, Supplier<KeyScheme.Lister> listers, Workspace workspace) {
    this.rows = rows.chars;
    pool = workspace.longs;
    runLength = (workspace.threadBytes() < 1 << 22 ? 1 << 13 : 1 << 16) - ArrayPool.SPARE;
    int tasks = Math.clamp(rows.count / LEAST_TASK_ROWS, 1, 4 * Workers.threads());
    List<ArrayList<KeyEntries.Sorted>> byTask =
        Stream.generate(ArrayList<KeyEntries.Sorted>::new).limit(tasks).toList();
    workspace.workers.forEach(
        tasks,
        task -> {
          int from = (int) ((long) rows.count * task / tasks);
          int to = (int) (rows.count * (task + 1L) / tasks);
          list(from, to, listers.get(), byTask.get(task));
        });
    byTask.forEach(runs::addAll);
    for (KeyEntries.Sorted run : runs) {
      for (int symbol = 0; symbol < Symbols.COUNT; symbol++) {
        counts[symbol] += run.count(symbol);
      }
    }
  }

  int count(int symbol) {
    return counts[symbol];
  }

  /** In a borrowed array. */
  KeyEntries collect(int symbol) {
    long[] all = pool.borrow(counts[symbol]);
    int at = 0;
    for (KeyEntries.Sorted run : runs) {
      System.arraycopy(run.entries(), run.starts()[symbol], all, at, run.count(symbol));
      at += run.count(symbol);
    }
    return new KeyEntries(rows, all, 0, at);
  }

  @Override
  public void close() {
    runs.forEach(run -> pool.giveBack(run.entries()));
  }

  private void list(int from, int to, KeyScheme.Lister lister, List<KeyEntries.Sorted> into) {
    long[] unsorted = pool.borrow(runLength);
    for (int row = from; row < to; ) {
      int count = 0;
      while (row < to && count <= runLength - ROW_ENTRIES) {
        count = lister.list(row++, unsorted, count);
      }
      into.add(
          new KeyEntries(rows, unsorted, 0, count).sort(KeyEntry.SYMBOL_SHIFT, pool.borrow(count)));
    }
    pool.giveBack(unsorted);
  }
}
