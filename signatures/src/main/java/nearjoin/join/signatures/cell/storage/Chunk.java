package nearjoin.join.signatures.cell.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureId;

/**
 * The index entry of a few consecutive rows, whose ids ascend and share one {@link #window}.
 *
 * @param offsets each id minus the first; empty if the ids are consecutive
 * @param ranks how many ranks the rows have in all
 * @param whole whether every row has a rank for each token
 * @param position where the chunk's bytes begin in the data file
 */
public record Chunk(
    AppendFile file,
    int firstRow,
    int rows,
    long firstId,
    char[] offsets,
    int ranks,
    boolean whole,
    long position,
    int bytes,
    int checksum) {
  static final int MOST_ROWS = 256;
  private static final int WINDOW_BITS = 14;
  private static final char[] CONSECUTIVE = {};

  /** Ids are looked up by window, so that chunks may arrive in any order and interleave. */
  static long window(long id) {
    return id >>> WINDOW_BITS;
  }

  static char[] offsetsOf(long[] ids, int from, int to) {
    if (ids[to - 1] - ids[from] == to - 1 - from) {
      return CONSECUTIVE;
    }
    char[] offsets = new char[to - from];
    for (int i = from; i < to; i++) {
      offsets[i - from] = (char) (ids[i] - ids[from]);
    }
    return offsets;
  }

  public int endRow() {
    return firstRow + rows;
  }

  /** The chunks, of some in the order of their rows, that have a row in a set. */
  public static List<Chunk> withRowsOf(List<Chunk> chunks, BitSet rows) {
    List<Chunk> found = new ArrayList<>();
    int next = rows.nextSetBit(0);
    for (Chunk chunk : chunks) {
      if (next >= 0 && next < chunk.endRow()) {
        found.add(chunk);
        next = rows.nextSetBit(chunk.endRow());
      }
    }
    return found;
  }

  static Chunk withRow(List<Chunk> chunks, int row) {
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

  public int office() {
    return SignatureId.office(firstId);
  }

  /** Those of its rows that a set has now. */
  IntStream rowsIn(BitSet set) {
    return set.get(firstRow, endRow()).stream().map(offset -> firstRow + offset);
  }

  /** The same rows under other numbers. */
  Chunk startingAt(int row) {
    return new Chunk(file, row, rows, firstId, offsets, ranks, whole, position, bytes, checksum);
  }

  long endPosition() {
    return position + bytes;
  }

  long idOf(int row) {
    return firstId + (offsets.length == 0 ? row - firstRow : offsets[row - firstRow]);
  }

  /** Negative if the id, which must be of this chunk's window, is not here. */
  int rowOf(long id) {
    int offset = (int) (id - firstId);
    if (offset < 0) {
      return -1;
    }
    int index = offsets.length == 0 ? offset : Arrays.binarySearch(offsets, (char) offset);
    return index >= 0 && index < rows ? firstRow + index : -1;
  }

  /**
   * Leaves out the file, and the first row and the position, which follow from the chunk before.
   */
  void write(ByteWriter out) {
    out.number(rows).number(firstId).number(offsets.length);
    for (char offset : offsets) {
      out.number(offset);
    }
    out.number(ranks).flag(whole).number(bytes).fixed(checksum, Integer.BYTES);
  }

  static Chunk read(ByteReader in, AppendFile file, int firstRow, long position) {
    int rows = in.smallNumber();
    long firstId = in.number();
    int count = in.count();
    char[] offsets = count == 0 ? CONSECUTIVE : new char[count];
    for (int i = 0; i < count; i++) {
      offsets[i] = (char) in.number();
    }
    int ranks = in.smallNumber();
    boolean whole = in.flag();
    int bytes = in.smallNumber();
    int checksum = (int) in.fixed(Integer.BYTES);
    return new Chunk(
        file, firstRow, rows, firstId, offsets, ranks, whole, position, bytes, checksum);
  }
}
