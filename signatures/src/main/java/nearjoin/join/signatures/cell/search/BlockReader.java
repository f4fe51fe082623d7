package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.ChunkReader;

/**
 * Reads a block's rows on all threads, a few thousand at a time.
 *
 * @param offices the small number that stands for each office
 */
record BlockReader(IntIntHashMap offices, LocalOrder order, Workspace workspace) {
  /** So many chars may be read past any row's first rank. */
  static final int PADDING = 256;

  private static final int MOST_TASK_CHUNKS = 64;

  /** A chunk takes less memory than this, unless it is one long row. */
  private static final int CHUNK_BYTES = 1 << 15;

  /** The rows that the taker is given are overwritten once it returns. */
  void read(Block block, Consumer<Rows> taker) {
    List<Chunk> chunks = block.chunks();
    int taskChunks = Math.clamp(workspace.threadBytes() / CHUNK_BYTES, 1, MOST_TASK_CHUNKS);
    workspace.workers.forEach(
        Math.ceilDiv(chunks.size(), taskChunks),
        task -> {
          int from = task * taskChunks;
          List<Chunk> some = chunks.subList(from, Math.min(chunks.size(), from + taskChunks));
          long chars = some.stream().mapToLong(Block::charsOf).sum();
          char[] data = workspace.chars.borrow(Math.toIntExact(chars + PADDING));
          long[] entries = workspace.longs.borrow(some.stream().mapToInt(Chunk::rows).sum());
          taker.accept(new Rows(data, entries, 0, read(some, block, data, entries), 0));
          workspace.chars.giveBack(data);
          workspace.longs.giveBack(entries);
        });
  }

  /**
   * The same block with the room that its rows need, which is less if they are few of its chunks'.
   */
  Block measure(Block block) {
    LongAdder chars = new LongAdder();
    read(block, some -> chars.add(some.chars()));
    return block.within(chars.sum());
  }

  private int read(List<Chunk> chunks, Block block, char[] data, long[] entries) {
    ChunkReader reader = new ChunkReader();
    int localRanks = workspace.tuning.localRanks();
    int at = Row.HEADER;
    int count = 0;
    for (int i = 0; i < chunks.size(); i++) {
      reader.seek(chunks, i);
      Chunk chunk = chunks.get(i);
      int office = offices.get(chunk.office());
      for (int row = chunk.firstRow(); row < chunk.endRow(); row++) {
        reader.nextRow();
        if (block.has(row, reader.size())) {
          reader.readRanks(data, at);
          Row.writeHeader(data, at, reader.size(), reader.length(), row, office);
          if (order.apply(data, at)) {
            Row.countLocals(data, at, localRanks);
            entries[count++] = Row.entry(at, 0, 0);
            at += Row.HEADER + reader.length();
          }
        } else {
          reader.skipRanks();
        }
      }
    }
    return count;
  }
}
