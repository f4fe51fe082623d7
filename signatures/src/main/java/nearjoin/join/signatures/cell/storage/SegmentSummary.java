package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.IntObjectHashMap;
import nearjoin.common.disk.FileFormat;
import org.jspecify.annotations.Nullable;

/** What stays on the heap of a segment whose index is on disk. */
final class SegmentSummary {
  /** A chunk's record, its share of the lists that find it, and its flags. */
  private static final int CHUNK_BYTES = 128;

  private static final int SEGMENT_BYTES = 1024;
  private static final int OFFICE_BYTES = 64;

  /** The range of an office's ids, removed ones included, and how many of its rows are awaited. */
  static final class OfOffice {
    long firstId = Long.MAX_VALUE;
    long lastId;
    int awaited;
  }

  private final IntObjectHashMap<OfOffice> offices = new IntObjectHashMap<>();
  private int endRow;
  private int liveCount;
  private int chunks;
  private long endPosition = FileFormat.HEADER_BYTES;
  private long indexBytes;

  static long indexBytesOf(Chunk chunk) {
    return CHUNK_BYTES + chunk.rows() / 2 + (long) Character.BYTES * chunk.offsets().length;
  }

  void add(Chunk chunk) {
    OfOffice range = offices.get(chunk.office());
    if (range == null) {
      range = new OfOffice();
      offices.put(chunk.office(), range);
    }
    range.firstId = Math.min(range.firstId, chunk.firstId());
    range.lastId = Math.max(range.lastId, chunk.idOf(chunk.endRow() - 1));
    endRow = chunk.endRow();
    liveCount += chunk.rows();
    chunks++;
    endPosition = chunk.endPosition();
    indexBytes += indexBytesOf(chunk);
  }

  void noteRemoved(int rows) {
    liveCount -= rows;
  }

  void noteAwaited(int office, int more) {
    offices.get(office).awaited += more;
  }

  /** Null if the office has never had a row here. */
  @Nullable OfOffice of(int office) {
    return offices.get(office);
  }

  boolean awaits(int office) {
    OfOffice range = of(office);
    return range != null && range.awaited > 0;
  }

  int endRow() {
    return endRow;
  }

  int liveCount() {
    return liveCount;
  }

  int chunks() {
    return chunks;
  }

  /** The length of the data file. */
  long endPosition() {
    return endPosition;
  }

  /** The heap that the index takes while it is loaded. */
  long indexBytes() {
    return indexBytes;
  }

  long heapBytes() {
    return SEGMENT_BYTES + (long) OFFICE_BYTES * offices.size();
  }
}
