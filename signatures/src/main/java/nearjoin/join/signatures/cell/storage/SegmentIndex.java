package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * A segment's chunks and its rows' flags, and the entries of its log that make them. An entry is a
 * byte of its kind, and then a {@link Chunk} or some ascending rows.
 */
final class SegmentIndex {
  private static final int CHUNK = 0;

  /** Each sets all three flags of its rows. The kind of its entry is its place here, plus one. */
  enum Change {
    REMOVED,
    /** Crowded, and its office has answered for it. */
    ANSWERED,
    /** Crowded, and its office has yet to answer. */
    AWAITED
  }

  private static final List<Change> CHANGES = List.of(Change.values());

  final SegmentSummary summary = new SegmentSummary();
  final BitSet live = new BitSet();
  final BitSet crowded = new BitSet();
  final BitSet awaited = new BitSet();
  private final AppendFile data;
  private final List<Chunk> chunks = new ArrayList<>();
  private final LongObjectHashMap<List<Chunk>> byWindow = new LongObjectHashMap<>();

  SegmentIndex(AppendFile data) {
    this.data = data;
  }

  void add(Chunk chunk, ByteWriter log) {
    chunk.write(log.oneByte(CHUNK));
    register(chunk);
  }

  void change(Change change, long[] rows, ByteWriter log) {
    log.oneByte(CHANGES.indexOf(change) + 1).ascending(rows);
    apply(change, rows);
  }

  void replay(ByteReader entry) {
    int kind = entry.below(CHANGES.size() + 1);
    if (kind == CHUNK) {
      register(Chunk.read(entry, data, summary.endRow(), summary.endPosition()));
    } else {
      apply(CHANGES.get(kind - 1), entry.ascending());
    }
  }

  List<Chunk> chunks() {
    return chunks;
  }

  /** Negative if the id has none. Only the last row that was added with an id can be live. */
  int liveRowOf(long id) {
    List<Chunk> near = chunksOf(Chunk.window(id));
    int row = -1;
    for (int i = near.size() - 1; i >= 0 && row < 0; i--) {
      row = near.get(i).rowOf(id);
    }
    return row >= 0 && live.get(row) ? row : -1;
  }

  List<Chunk> chunksOf(long window) {
    return byWindow.getOrDefault(window, List.of());
  }

  Chunk chunkOf(int row) {
    return Chunk.withRow(chunks, row);
  }

  private void register(Chunk chunk) {
    chunks.add(chunk);
    long window = Chunk.window(chunk.firstId());
    if (!byWindow.containsKey(window)) {
      byWindow.put(window, new ArrayList<>(1));
    }
    byWindow.get(window).add(chunk);
    live.set(chunk.firstRow(), chunk.endRow());
    summary.add(chunk);
  }

  private void apply(Change change, long[] rows) {
    boolean stays = change != Change.REMOVED;
    boolean waits = change == Change.AWAITED;
    for (long each : rows) {
      int row = (int) each;
      if (awaited.get(row) != waits) {
        summary.noteAwaited(chunkOf(row).office(), waits ? 1 : -1);
      }
      live.set(row, stays);
      crowded.set(row, stays);
      awaited.set(row, waits);
    }
    summary.noteRemoved(stays ? 0 : rows.length);
  }
}
