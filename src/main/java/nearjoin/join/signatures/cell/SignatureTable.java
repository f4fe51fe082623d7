package nearjoin.join.signatures.cell;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.Compaction;
import nearjoin.join.signatures.cell.storage.RowStore;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/**
 * The signatures of one cell, by {@link SignatureId}. One thread calls it, and it computes on many.
 * A call that reads a changed file throws {@code DAMAGED}, and one that cannot write throws {@code
 * DISK_FAILED}. A call that fails or is interrupted leaves the table as it was.
 */
public final class SignatureTable implements AutoCloseable {
  private final Threshold threshold;
  private final Tuning tuning;
  private RowStore store;
  private long checkpointedGeneration;

  SignatureTable(Path folder, Threshold threshold, byte[] checkpoint, Tuning tuning) {
    this.threshold = threshold;
    this.tuning = tuning;
    store = RowStore.open(folder, checkpoint);
    checkpointedGeneration = store.generation();
  }

  /** An empty checkpoint makes an empty table. */
  public static SignatureTable open(Path folder, Threshold threshold, byte[] checkpoint) {
    return open(folder, threshold, 0, checkpoint);
  }

  /**
   * The same, for signatures that begin with their offices' own ranks.
   *
   * @param localRanks two offices seldom share a rank below this one. It affects only the speed.
   */
  public static SignatureTable open(
      Path folder, Threshold threshold, int localRanks, byte[] checkpoint) {
    return new SignatureTable(folder, threshold, checkpoint, Tuning.usual(localRanks));
  }

  /**
   * The signatures are new until the next {@link #joinNew}.
   *
   * @param ids ascending, one for each signature. One that is in the table is replaced.
   */
  public void add(long[] ids, SignatureList signatures) {
    if (ids.length != signatures.count()) {
      throw new IllegalArgumentException(ids.length + " ids for " + signatures.count() + " rows.");
    }
    for (int i = 0; i < ids.length; i++) {
      if (i > 0 && ids[i] <= ids[i - 1]) {
        throw new IllegalArgumentException("The ids do not ascend at " + ids[i] + ".");
      } else if (signatures.length(i) < 1 || signatures.length(i) > signatures.size(i)) {
        throw new IllegalArgumentException("A signature has from one rank to one for each token.");
      }
    }
    long[] replaced = rowsOf(ids);
    store.add(ids, signatures);
    store.remove(replaced);
  }

  /** Unknown ids are ignored. */
  public void remove(long[] ids) {
    store.remove(rowsOf(ids));
  }

  public void removeOffice(int office) {
    for (Chunk chunk : store.chunks()) {
      if (SignatureId.office(chunk.firstId()) == office) {
        IntStream rows = IntStream.range(chunk.firstRow(), chunk.endRow());
        store.remove(rows.filter(store.live()::get).asLongStream().toArray());
      }
    }
  }

  /** In the order of the ids, which may repeat. All of them must be in the table. */
  public SignatureList get(long[] ids) {
    long[] rows = rowsOf(ids);
    SignatureList byRow = store.get(rows);
    SignatureList found = new SignatureList();
    for (long id : ids) {
      int index = Arrays.binarySearch(rows, store.rowOf(id));
      if (index < 0) {
        throw new IllegalArgumentException("The table has no signature " + id + ".");
      }
      found.add(byRow, index);
    }
    return found;
  }

  public boolean contains(long id) {
    return store.rowOf(id) >= 0;
  }

  public boolean isCrowded(long id) {
    int row = store.rowOf(id);
    return row >= 0 && store.crowded().get(row);
  }

  public long count() {
    return store.liveCount();
  }

  public long newCount() {
    return store.live().get(store.firstNewRow(), store.endRow()).cardinality();
  }

  /**
   * Returns every pair in doubt that has two offices and a new end, unless both ends are crowded
   * when the call returns. A signature with {@code crowdLimit} such pairs becomes crowded for good.
   * So do all partners of a crowded one that would be left with hundreds of pairs.
   *
   * @param progress is told the share that is done, on the calling thread
   */
  public JoinOutput joinNew(int crowdLimit, DoubleConsumer progress) throws InterruptedException {
    return new TableJoin(store, threshold, tuning).joinNew(crowdLimit, progress);
  }

  /**
   * Returns pairs in doubt that, with the known edges, connect the ends of every pair in doubt that
   * has two offices, two crowded ends and one of them in {@code fresh}. There are fewer of them
   * than crowded signatures. A known edge with a removed end connects nothing.
   */
  public long[] connectCrowded(long[] fresh, long[] knownEdges) throws InterruptedException {
    return new TableJoin(store, threshold, tuning).connectCrowded(rowsOf(fresh), knownEdges);
  }

  /**
   * A few bytes with which {@link #open} restores the table as it is now. Earlier ones stay valid
   * until {@link #prune}. If a ninth of the rows on disk were removed, it compacts them first.
   */
  public byte[] checkpoint() {
    if (store.endRow() - store.liveCount() > store.liveCount() / 8) {
      compact();
    }
    byte[] checkpoint = store.checkpoint();
    checkpointedGeneration = store.generation();
    return checkpoint;
  }

  /** Rewrites the files without removed rows. The next checkpoint and prune delete the old ones. */
  public void compact() {
    if (store.liveCount() < store.endRow()) {
      store = Compaction.of(store);
    }
  }

  /** Deletes what only checkpoints before the last one needed. */
  public void prune() {
    store.deleteOtherGenerations(checkpointedGeneration);
  }

  /** Changes since the last checkpoint are lost. No file is open between calls. */
  @Override
  public void close() {}

  /** Ascending and distinct, without the ids that are unknown. */
  private long[] rowsOf(long[] ids) {
    long[] rows = Arrays.stream(ids).map(store::rowOf).filter(row -> row >= 0).sorted().toArray();
    int count = 0;
    for (long row : rows) {
      if (count == 0 || row != rows[count - 1]) {
        rows[count++] = row;
      }
    }
    return Arrays.copyOf(rows, count);
  }
}
