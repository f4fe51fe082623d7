package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.util.BitSet;
import java.util.function.Supplier;
import nearjoin.join.signatures.signature.SignatureList;

/** Copies segments' live rows into others, in order and with their flags. */
final class Compaction {
  private static final int BATCH_RANKS = 1 << 18;

  private final Supplier<Segment> withRoom;
  private final int mostRows;
  private final LongArrayList ids = new LongArrayList();
  private final SignatureList signatures = new SignatureList();
  private final BitSet answered = new BitSet();
  private final BitSet awaited = new BitSet();
  private boolean joined;

  /**
   * @param withRoom gives the segment that is being filled, which is below {@code mostRows}
   */
  Compaction(Supplier<Segment> withRoom, int mostRows) {
    this.withRoom = withRoom;
    this.mostRows = mostRows;
  }

  /**
   * Leaves the source as it is. New rows must come after all joined ones, as they do in a table.
   */
  void copy(Segment source) {
    SegmentIndex index = source.index();
    ChunkReader reader = new ChunkReader();
    for (Chunk chunk : Chunk.withRowsOf(index.chunks(), index.live)) {
      SignatureList rows = reader.read(chunk);
      for (int row : chunk.rowsIn(index.live).toArray()) {
        long id = chunk.idOf(row);
        boolean ascends = ids.isEmpty() || id > ids.get(ids.size() - 1);
        if (!ascends || joined != source.isJoined(row) || isFull()) {
          flush();
        }
        joined = source.isJoined(row);
        answered.set(ids.size(), index.crowded.get(row) && !index.awaited.get(row));
        awaited.set(ids.size(), index.awaited.get(row));
        ids.add(id);
        signatures.add(rows, row - chunk.firstRow());
      }
    }
    flush();
  }

  private boolean isFull() {
    return signatures.start(signatures.count()) > BATCH_RANKS;
  }

  private void flush() {
    long[] all = ids.toArray();
    for (int from = 0, to; from < all.length; from = to) {
      Segment target = withRoom.get();
      long first = target.endRow();
      to = (int) Math.min(all.length, from + (mostRows - first));
      target.add(all, signatures, from, to);
      target.change(SegmentIndex.Change.ANSWERED, rowsOf(answered.get(from, to), first));
      target.change(SegmentIndex.Change.AWAITED, rowsOf(awaited.get(from, to), first));
      if (joined) {
        target.markJoined();
      }
    }
    ids.clear();
    signatures.clear();
  }

  private static long[] rowsOf(BitSet flags, long firstRow) {
    return flags.stream().mapToLong(at -> firstRow + at).toArray();
  }
}
