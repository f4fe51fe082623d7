package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.LongArrayList;
import nearjoin.join.signatures.signature.SignatureList;

/** Copies a store's live rows, in order and with their flags, into its next generation. */
public final class Compaction {
  private static final int BATCH_RANKS = 1 << 18;

  private final RowStore target;
  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList crowded = new LongArrayList();
  private final SignatureList signatures = new SignatureList();

  private Compaction(RowStore target) {
    this.target = target;
  }

  /** Leaves the source and its files as they are. */
  public static RowStore of(RowStore source) {
    Compaction copy = new Compaction(new RowStore(source.folder(), source.generation() + 1));
    ChunkReader reader = source.reader();
    for (Chunk chunk : source.chunks()) {
      SignatureList rows = reader.read(chunk);
      for (int row = chunk.firstRow(); row < chunk.endRow(); row++) {
        if (source.live().get(row)) {
          copy.add(chunk.idOf(row), rows, row - chunk.firstRow(), source.crowded().get(row));
        }
      }
      if (chunk.endRow() == source.firstNewRow()) {
        copy.flush();
        copy.target.markJoined();
      }
    }
    copy.flush();
    return copy.target;
  }

  private void add(long id, SignatureList from, int index, boolean isCrowded) {
    boolean ascends = ids.isEmpty() || id > ids.get(ids.size() - 1);
    if (!ascends || signatures.start(signatures.count()) > BATCH_RANKS) {
      flush();
    }
    if (isCrowded) {
      crowded.add(target.endRow() + (long) ids.size());
    }
    ids.add(id);
    signatures.add(from, index);
  }

  private void flush() {
    target.add(ids.toArray(), signatures);
    target.markCrowded(crowded.toArray());
    ids.clear();
    crowded.clear();
    signatures.clear();
  }
}
