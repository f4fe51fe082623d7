package nearjoin.join.signatures.cell.storage;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * One generation of a table's rows: a data file of chunks, and a log of their index and flags. Both
 * only grow, so a checkpoint stays valid for as long as its files are kept.
 */
public final class RowStore {
  private static final int CHUNK = 0;
  private static final int REMOVED = 1;
  private static final int CROWDED = 2;

  /** A smaller table is sent again after a power cut, for less than syncing it would cost. */
  private static final int SYNCED_FROM_BYTES = 1 << 20;

  private final Path folder;
  private final long generation;
  private final AppendFile data;
  private final IndexLog log;
  private final ChunkIndex index = new ChunkIndex();
  private final BitSet live = new BitSet();
  private final BitSet crowded = new BitSet();
  private int liveCount;
  private int joinedRows;
  private long syncedLogBytes;

  RowStore(Path folder, long generation) {
    this.folder = folder;
    this.generation = generation;
    data = TableFiles.data(folder, generation);
    log = new IndexLog(TableFiles.index(folder, generation));
  }

  public static RowStore open(Path folder, byte[] checkpoint) {
    if (checkpoint.length == 0) {
      return new RowStore(folder, 0);
    }
    Checkpoint saved = Checkpoint.of(checkpoint);
    RowStore store = new RowStore(folder, saved.generation());
    store.log.replay(saved, store::replay);
    store.joinedRows = saved.joinedRows();
    if (store.endRow() > 0) {
      store.data.check(store.index.endPosition());
    }
    return store;
  }

  /** Appends a row for each id. The ids ascend, and none of them has a live row. */
  public void add(long[] ids, SignatureList signatures) {
    ByteWriter bytes = new ByteWriter();
    List<Chunk> chunks = ChunkWriter.write(ids, signatures, endRow(), index.endPosition(), bytes);
    log.flushIfLarge();
    data.write(index.endPosition(), bytes.toBytes());
    for (Chunk chunk : chunks) {
      chunk.write(log.append().oneByte(CHUNK));
      register(chunk);
    }
  }

  /** The rows ascend, and are live. */
  public void remove(long[] rows) {
    record(REMOVED, rows);
  }

  /** The rows ascend, and are live. */
  public void markCrowded(long[] rows) {
    record(CROWDED, rows);
  }

  /** Every row so far stops being new. */
  public void markJoined() {
    joinedRows = endRow();
  }

  /** The id's live row, or a negative number. */
  public int rowOf(long id) {
    int row = index.rowOf(id);
    return row >= 0 && live.get(row) ? row : -1;
  }

  public long idOf(int row) {
    return index.chunkOf(row).idOf(row);
  }

  /** The rows ascend, so that each chunk is read once. */
  public SignatureList get(long[] rows) {
    SignatureList found = new SignatureList();
    ChunkReader reader = reader();
    for (int i = 0; i < rows.length; ) {
      Chunk chunk = index.chunkOf((int) rows[i]);
      SignatureList all = reader.read(chunk);
      for (; i < rows.length && rows[i] < chunk.endRow(); i++) {
        found.add(all, (int) rows[i] - chunk.firstRow());
      }
    }
    return found;
  }

  public List<Chunk> chunks() {
    return index.chunks();
  }

  public ChunkReader reader() {
    return new ChunkReader(data);
  }

  /** The rows that were not removed. Not to be changed. */
  public BitSet live() {
    return live;
  }

  /** The live rows that are crowded. Not to be changed. */
  public BitSet crowded() {
    return crowded;
  }

  public int liveCount() {
    return liveCount;
  }

  public int firstNewRow() {
    return joinedRows;
  }

  public int endRow() {
    return index.endRow();
  }

  public long generation() {
    return generation;
  }

  public byte[] checkpoint() {
    log.flush();
    if (index.endPosition() >= SYNCED_FROM_BYTES && log.bytes() != syncedLogBytes) {
      data.sync();
      log.sync();
      syncedLogBytes = log.bytes();
    }
    return new Checkpoint(generation, log.bytes(), log.digest(), joinedRows).toBytes();
  }

  /** Deletes the files of all generations but this one and one other. */
  public void deleteOtherGenerations(long kept) {
    TableFiles.deleteAllBut(folder, List.of(generation, kept));
  }

  Path folder() {
    return folder;
  }

  private void record(int kind, long[] rows) {
    if (rows.length > 0) {
      log.append().oneByte(kind).ascending(rows);
      apply(kind, rows);
    }
  }

  private void replay(ByteReader entry) {
    int kind = entry.below(CROWDED + 1);
    if (kind == CHUNK) {
      register(Chunk.read(entry, endRow(), index.endPosition()));
    } else {
      apply(kind, entry.ascending());
    }
  }

  private void register(Chunk chunk) {
    index.add(chunk);
    live.set(chunk.firstRow(), chunk.endRow());
    liveCount += chunk.rows();
  }

  private void apply(int kind, long[] rows) {
    for (long row : rows) {
      crowded.set((int) row, kind == CROWDED);
      if (kind == REMOVED) {
        live.clear((int) row);
        liveCount--;
      }
    }
  }
}
