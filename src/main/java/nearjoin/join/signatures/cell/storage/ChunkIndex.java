package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.disk.FileFormat;

/** Finds the row of an id, and the chunk of a row. */
final class ChunkIndex {
  private final List<Chunk> chunks = new ArrayList<>();
  private final LongObjectHashMap<List<Chunk>> byWindow = new LongObjectHashMap<>();

  void add(Chunk chunk) {
    chunks.add(chunk);
    long window = Chunk.window(chunk.firstId());
    if (!byWindow.containsKey(window)) {
      byWindow.put(window, new ArrayList<>());
    }
    byWindow.get(window).add(chunk);
  }

  List<Chunk> chunks() {
    return chunks;
  }

  int endRow() {
    return chunks.isEmpty() ? 0 : chunks.getLast().endRow();
  }

  long endPosition() {
    return chunks.isEmpty() ? FileFormat.HEADER_BYTES : chunks.getLast().endPosition();
  }

  /** The last row that was added with this id, or a negative number. */
  int rowOf(long id) {
    List<Chunk> near = byWindow.getOrDefault(Chunk.window(id), List.of());
    int row = -1;
    for (int i = near.size() - 1; i >= 0 && row < 0; i--) {
      row = near.get(i).rowOf(id);
    }
    return row;
  }

  Chunk chunkOf(int row) {
    int low = 0;
    int high = chunks.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (chunks.get(middle).endRow() <= row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return chunks.get(low);
  }
}
