package nearjoin.join.signatures.lookup.index;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import nearjoin.common.codec.Hashes;

/** Some rows, and a hash table from their ids to their offsets. Safe for many threads. */
public final class RowsById {
  private static final int EMPTY = -1;

  private final RowFile rows;
  private final IntBuffer table;

  /** It takes 8 bytes of heap for each row while it is built. There must be one at least. */
  RowsById(Path folder, Arena arena, RowFile rows) {
    this.rows = rows;
    int slots = 2 * rows.count();
    byte[] bytes = new byte[Integer.BYTES * slots];
    Arrays.fill(bytes, (byte) EMPTY);
    IntBuffer offsets = ByteBuffer.wrap(bytes).asIntBuffer();
    RowFile.Cursor row = rows.cursor();
    for (int i = 0, at = 0; i < rows.count(); i++) {
      int next = row.read(at);
      int slot = firstSlot(row.id, slots);
      while (offsets.get(slot) != EMPTY) {
        slot = (slot + 1) % slots;
      }
      offsets.put(slot, at);
      at = next;
    }
    table = UnnamedFile.of(folder, arena, out -> out.write(bytes)).asByteBuffer().asIntBuffer();
  }

  /** Gives each row of each of the ids. An id may have several, or none. */
  void forEach(long[] ids, Consumer<RowFile.Cursor> action) {
    RowFile.Cursor row = rows.cursor();
    int slots = table.limit();
    for (long id : ids) {
      for (int slot = firstSlot(id, slots); table.get(slot) != EMPTY; slot = (slot + 1) % slots) {
        var _ = row.read(table.get(slot));
        if (row.id == id) {
          action.accept(row);
        }
      }
    }
  }

  private static int firstSlot(long id, int slots) {
    return Math.floorMod(Hashes.mix(id), slots);
  }
}
