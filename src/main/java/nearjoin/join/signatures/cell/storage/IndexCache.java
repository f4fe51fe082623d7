package nearjoin.join.signatures.cell.storage;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Keeps the indexes of the segments that were used last, and always one. For one thread. */
public final class IndexCache {
  private final long roomBytes;
  private final SequencedMap<Segment, Long> sizes = new LinkedHashMap<>();
  private long bytes;

  public IndexCache(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  public long heapBytes() {
    return bytes;
  }

  void noteUse(Segment segment, long indexBytes) {
    drop(segment);
    sizes.put(segment, indexBytes);
    bytes += indexBytes;
    while (bytes > roomBytes && sizes.size() > 1) {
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
