package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.ChunkReader;

/**
 * The memory that blocks are read into, one after another. Each task lays its rows out by size,
 * since a {@link KeyJoin} copies them in that order.
 */
final class BlockBuffer {
  /** So many chars may be read past any row's first rank. */
  private static final int PADDING = 256;

  private static final int MOST_TASK_CHUNKS = 64;

  /** A chunk takes less memory than this, unless it is one long row. */
  private static final int CHUNK_BYTES = 1 << 15;

  private final IntIntHashMap offices;
  private final Workspace workspace;
  private final char[] data;
  private final long[] entries;
  private final Queue<char[]> spare = new ConcurrentLinkedQueue<>();
  private int endChar;
  private int endEntry;

  /**
   * @param offices the small number that stands for each office
   */
  BlockBuffer(List<Block> blocks, IntIntHashMap offices, Workspace workspace) {

    this.offices = offices;
    this.workspace = workspace;
    data =
        new char
            [Math.toIntExact(blocks.stream().mapToLong(Block::chars).max().orElse(0) + PADDING)];
    entries = new long[blocks.stream().mapToInt(Block::rows).max().orElse(0)];
  }

  Rows load(Block block) {
    List<Chunk> chunks = block.chunks();
    int taskChunks = Math.clamp(workspace.threadBytes() / CHUNK_BYTES, 1, MOST_TASK_CHUNKS);
    endChar = 0;
    endEntry = 0;
    workspace.workers.forEach(
        Math.ceilDiv(chunks.size(), taskChunks),
        task -> {
          int from = task * taskChunks;
          List<Chunk> some = chunks.subList(from, Math.min(chunks.size(), from + taskChunks));
          char[] unsorted = borrow(Math.toIntExact(some.stream().mapToLong(Block::charsOf).sum()));
          layOut(unsorted, read(some, block, unsorted));
          spare.add(unsorted);
        });
    return new Rows(data, entries, 0, block.rows(), 0);
  }

  private char[] borrow(int chars) {
    char[] free = spare.poll();
    return free != null && free.length >= chars ? free : new char[chars + chars / 8];
  }

  /** Returns two zeros, and then the rows and the chars of each size in turn. */
  private int[] read(List<Chunk> chunks, Block block, char[] into) {
    int[] totals = new int[2 * (SizeCensus.SIZES + 1)];
    ChunkReader reader = new ChunkReader();
    int at = Row.HEADER;
    for (int i = 0; i < chunks.size(); i++) {
      reader.seek(chunks, i);
      Chunk chunk = chunks.get(i);
      int office = offices.get(chunk.office());
      for (int row = chunk.firstRow(); row < chunk.endRow(); row++) {
        reader.nextRow();
        if (block.has(row, reader.size())) {
          reader.readRanks(into, at);
          Row.writeHeader(into, at, reader.size(), reader.length(), row, office);
          Row.countLocals(into, at, workspace.tuning.localRanks());
          totals[slot(reader.size()) + 2]++;
          totals[slot(reader.size()) + 3] += Row.HEADER + reader.length();
          at += Row.HEADER + reader.length();
        } else {
          reader.skipRanks();
        }
      }
    }
    return totals;
  }

  private void layOut(char[] unsorted, int[] starts) {
    int rows;
    synchronized (this) {
      starts[0] = endEntry;
      starts[1] = endChar;
      for (int i = 2; i < starts.length; i++) {
        starts[i] += starts[i - 2];
      }
      rows = starts[starts.length - 2] - endEntry;
      endEntry += rows;
      endChar = starts[starts.length - 1];
    }
    for (int row = 0, from = 0; row < rows; row++) {
      int slot = slot(Row.size(unsorted, from + Row.HEADER));
      int chars = Row.HEADER + Row.length(unsorted, from + Row.HEADER);
      System.arraycopy(unsorted, from, data, starts[slot + 1], chars);
      entries[starts[slot]++] = Row.entry(starts[slot + 1] + Row.HEADER, 0, 0);
      starts[slot + 1] += chars;
      from += chars;
    }
  }

  private static int slot(int size) {
    return 2 * Math.min(size, SizeCensus.SIZES - 1);
  }
}
