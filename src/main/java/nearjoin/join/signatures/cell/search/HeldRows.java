package nearjoin.join.signatures.cell.search;

/**
 * Takes the held rows that have one first rank to the {@link Probes} of that rank. Each row is
 * copied once, and waits in the queue of every group whose second rank it has. A full queue becomes
 * matrices, while its rows are still in the cache. One for each thread.
 */
final class HeldRows {
  /** Many probes should be read from memory once for several matrices. */
  private static final int MOST_MATRICES = 8;

  private static final int PROBES_PER_MATRIX = 1 << 11;

  final Probes probes = new Probes();
  private final HeldCopies copies;
  private final KeyMatrix matrix;
  private final Hits hits;
  private int[] queues = {};
  private int[] queueStarts = {};
  private int[] queueEnds = {};

  /** Keeps the compiler from dropping the reads that fetch rows into the cache. */
  int touched;

  HeldRows(long mostBytes) {
    copies = new HeldCopies(mostBytes);
    matrix = new KeyMatrix(ProbeFilter.WORDS);
    hits = new Hits(ProbeFilter.WORDS);
  }

  /** Each entry has passed the ranks up to the first. The probes must be loaded. */
  void meet(Rows rows, KeyPass pass) {
    makeQueues();
    copies.clear(rows.count());
    int slot = MatrixMemory.take();
    try {
      KeyScan scan = new KeyScan(pass, probes, matrix, hits, slot);
      for (int from = 0; from < rows.count(); from += Rows.BATCH) {
        if (!copies.hasRoomForBatch()) {
          flushAll(scan);
        }
        enqueue(rows.slice(from, Math.min(rows.count(), from + Rows.BATCH)), pass);
        flushFull(scan);
      }
      flushAll(scan);
    } finally {
      MatrixMemory.giveBack(slot);
    }
  }

  private void makeQueues() {
    if (queueStarts.length <= probes.groups) {
      queueStarts = new int[2 * probes.groups];
      queueEnds = new int[2 * probes.groups];
    }
    for (int group = 0; group < probes.groups; group++) {
      int count = probes.end(group) - probes.start(group);
      int matrices = Math.clamp(count / PROBES_PER_MATRIX, 1, MOST_MATRICES);
      queueEnds[group] = queueStarts[group];
      queueStarts[group + 1] = queueStarts[group] + matrices * matrix.capacity() + Rows.BATCH;
    }
    if (queues.length < queueStarts[probes.groups]) {
      queues = new int[2 * queueStarts[probes.groups]];
    }
  }

  private void enqueue(Rows batch, KeyPass pass) {
    touched = batch.fetch();
    char[] data = batch.data();
    for (int i = 0; i < batch.count(); i++) {
      int at = batch.address(i);
      int copy = copies.add(data, at, pass.passed(data, at), pass.columns);
      if (probes.end(Probes.SHARED) > 0) {
        queues[queueEnds[Probes.SHARED]++] = copy;
      }
      enqueue(data, at + Row.passed(batch.entry(i)), at + Row.length(data, at), copy);
    }
  }

  private void enqueue(char[] data, int from, int to, int copy) {
    int previous = -1;
    for (int i = from;
        Integer.compareUnsigned(i, to) < 0 && data[i] <= probes.lastGroupedRank;
        i++) {
      int group = probes.groupOfRank[data[i]];
      if (data[i] != previous && group != Probes.SHARED) {
        queues[queueEnds[group]++] = copy;
      }
      previous = data[i];
    }
  }

  private void flushFull(KeyScan scan) {
    for (int group = 0; group < probes.groups; group++) {
      int full = queueStarts[group + 1] - Rows.BATCH;
      if (queueEnds[group] >= full) {
        flush(group, full, scan);
      }
    }
  }

  private void flushAll(KeyScan scan) {
    for (int group = 0; group < probes.groups; group++) {
      flush(group, queueEnds[group], scan);
    }
    copies.clear(0);
  }

  private void flush(int group, int end, KeyScan scan) {
    for (int from = queueStarts[group]; from < end; from += matrix.capacity()) {
      matrix.select(copies.longs, queues, from, Math.min(end, from + matrix.capacity()));
      scan.run(group);
    }
    int left = queueEnds[group] - end;
    System.arraycopy(queues, end, queues, queueStarts[group], left);
    queueEnds[group] = queueStarts[group] + left;
  }
}
