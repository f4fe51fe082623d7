package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.ChunkReader;
import nearjoin.join.signatures.cell.storage.RowStore;
import nearjoin.join.signatures.signature.SignatureId;

/**
 * Some of a store's rows, few enough to be held in memory together.
 *
 * @param wanted which of the chunks' rows belong to it
 * @param chars the room that they need, at most
 */
record Block(List<Chunk> chunks, BitSet wanted, int rows, int chars) {
  /** So many chars may be read past any row's first rank. */
  static final int PADDING = 20;

  /** The memory that blocks are read into, one after another. */
  static final class Buffer {
    private final char[] data;
    private final long[] entries;
    private final int localRanks;

    Buffer(List<Block> blocks, int localRanks) {
      this.localRanks = localRanks;
      data = new char[blocks.stream().mapToInt(Block::chars).max().orElse(0) + PADDING];
      entries = new long[blocks.stream().mapToInt(Block::rows).max().orElse(0)];
    }
  }

  private static final int TASK_CHUNKS = 64;

  static long charsOf(Chunk chunk) {
    return chunk.ranks() + (long) Row.HEADER * chunk.rows();
  }

  /** The chunks that have a wanted row. */
  static List<Chunk> chunksOf(RowStore store, BitSet wanted) {
    List<Chunk> chunks = new ArrayList<>();
    int next = wanted.nextSetBit(0);
    for (Chunk chunk : store.chunks()) {
      if (next >= 0 && next < chunk.endRow()) {
        chunks.add(chunk);
        next = wanted.nextSetBit(chunk.endRow());
      }
    }
    return chunks;
  }

  /** Deals the chunks into as few blocks as the limit allows, of about equal size. */
  static List<Block> deal(List<Chunk> chunks, BitSet wanted, long mostChars) {
    long total = chunks.stream().mapToLong(Block::charsOf).sum();
    long target = total / Math.max(1, Math.ceilDiv(total, mostChars));
    List<Block> blocks = new ArrayList<>();
    for (int from = 0, to = 0; from < chunks.size(); from = to) {
      long chars = 0;
      int rows = 0;
      do {
        chars += charsOf(chunks.get(to));
        rows += count(chunks.get(to++), wanted);
      } while (to < chunks.size() && chars < target);
      blocks.add(new Block(chunks.subList(from, to), wanted, rows, Math.toIntExact(chars)));
    }
    return blocks;
  }

  /**
   * @param offices the small number that stands for each office
   */
  Rows load(RowStore store, IntIntHashMap offices, Buffer buffer, Workers workers) {
    int[] firstChars = new int[chunks.size() + 1];
    int[] firstEntries = new int[chunks.size() + 1];
    for (int i = 0; i < chunks.size(); i++) {
      firstChars[i + 1] = firstChars[i] + (int) charsOf(chunks.get(i));
      firstEntries[i + 1] = firstEntries[i] + count(chunks.get(i), wanted);
    }
    workers.forEach(
        Math.ceilDiv(chunks.size(), TASK_CHUNKS),
        task -> {
          int from = task * TASK_CHUNKS;
          List<Chunk> some = chunks.subList(from, Math.min(chunks.size(), from + TASK_CHUNKS));
          ChunkReader reader = store.reader();
          for (int i = 0; i < some.size(); i++) {
            reader.seek(some, i);
            int office = offices.get(SignatureId.office(some.get(i).firstId()));
            read(reader, some.get(i), office, buffer, firstChars[from + i], firstEntries[from + i]);
          }
        });
    return new Rows(buffer.data, buffer.entries, 0, rows, 0);
  }

  private void read(
      ChunkReader reader, Chunk chunk, int office, Buffer buffer, int firstChar, int firstEntry) {
    int at = firstChar + Row.HEADER;
    int entry = firstEntry;
    for (int row = chunk.firstRow(); row < chunk.endRow(); row++) {
      reader.nextRow();
      reader.readRanks(buffer.data, at);
      if (wanted.get(row)) {
        Row.writeHeader(buffer.data, at, reader.size(), reader.length(), row, office);
        Row.countLocals(buffer.data, at, buffer.localRanks);
        buffer.entries[entry++] = Row.entry(at, 0, 0);
        at += reader.length() + Row.HEADER;
      }
    }
  }

  private static int count(Chunk chunk, BitSet wanted) {
    return wanted.get(chunk.firstRow(), chunk.endRow()).cardinality();
  }
}
