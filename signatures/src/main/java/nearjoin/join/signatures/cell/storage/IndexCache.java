package nearjoin.join.signatures.cell.storage;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** Keeps the indexes of the segments that were used last, and always one. For one thread. */
public final class IndexCache {
  private final LongSupplier roomBytes;
  private final SequencedMap<Segment, Long> sizes = new LinkedHashMap<>();
  private long bytes;

  public IndexCache(long roomBytes) {
    this(() -> roomBytes);
  }

  /** For a room that may shrink. */
  public IndexCache(LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
  }

  public long heapBytes() {
    return bytes;
  }

  void noteUse(Segment segment, long indexBytes) {
    drop(segment);
    sizes.put(segment, indexBytes);
    bytes += indexBytes;
    while (sizes.size() > 1 && bytes > roomBytes.getAsLong()) {
      Segment oldest = sizes.firstEntry().getKey();
      oldest.unload();
      drop(oldest);
    }
  }

  void drop(Segment segment) {
    Long size = sizes.remove(segment);
    bytes -= size == null ? 0 : size;
  }
}
