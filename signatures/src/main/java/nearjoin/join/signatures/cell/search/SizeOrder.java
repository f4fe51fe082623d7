package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.cursors.IntLongCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.ChunkReader;

/**
 * Deals rows into blocks by size. Of two such blocks only one probes, which halves the work of a
 * first join that is larger than memory. But each block is then picked from the chunks of several.
 */
final class SizeOrder {
  /** The rows of one size fall in so many classes, so that blocks can be of equal length. */
  private static final int CLASSES_PER_SIZE = 1 << 10;

  static final int CLASSES = SizeCensus.SIZES * CLASSES_PER_SIZE;

  private static final long ROW = 1L << 40;

  /** For each class, its rows times {@link #ROW} plus its chars. */
  private final IntLongHashMap totals = new IntLongHashMap();

  private SizeOrder() {}

  static int classOf(int size, int row) {
    return Math.min(size, SizeCensus.SIZES - 1) * CLASSES_PER_SIZE + row % CLASSES_PER_SIZE;
  }

  /** As many blocks as there are, of the same rows. Each is picked from at most so many. */
  static List<Block> redeal(List<Block> blocks, int most, Workers workers) {
    List<Block> dealt = new ArrayList<>();
    int turns = Math.ceilDiv(blocks.size(), most);
    for (long turn = 0; turn < turns; turn++) {
      List<Block> some =
          blocks.subList(
              (int) (blocks.size() * turn / turns), (int) (blocks.size() * (turn + 1) / turns));
      dealt.addAll(some.size() == 1 ? some : redeal(some, workers));
    }
    return dealt;
  }

  private static List<Block> redeal(List<Block> blocks, Workers workers) {
    List<Chunk> chunks = blocks.stream().flatMap(block -> block.chunks().stream()).toList();
    BitSet wanted = blocks.getFirst().wanted();
    SizeOrder order = new SizeOrder();
    int tasks = Workers.threads();
    workers.forEach(
        tasks,
        task -> {
          int from = (int) ((long) chunks.size() * task / tasks);
          int to = (int) (chunks.size() * (task + 1L) / tasks);
          order.add(count(chunks.subList(from, to), wanted, new ChunkReader()));
        });
    return order.deal(chunks, wanted, blocks.size());
  }

  private static SizeOrder count(List<Chunk> chunks, BitSet wanted, ChunkReader reader) {
    SizeOrder some = new SizeOrder();
    for (int i = 0; i < chunks.size(); i++) {
      reader.seek(chunks, i);
      for (int row = chunks.get(i).firstRow(); row < chunks.get(i).endRow(); row++) {
        reader.nextRow();
        reader.skipRanks();
        if (wanted.get(row)) {
          some.totals.addTo(classOf(reader.size(), row), ROW + Row.HEADER + reader.length());
        }
      }
    }
    return some;
  }

  private synchronized void add(SizeOrder some) {
    for (IntLongCursor total : some.totals) {
      totals.addTo(total.key, total.value);
    }
  }

  private List<Block> deal(List<Chunk> chunks, BitSet wanted, int count) {
    int[] classes = totals.keys().toArray();
    Arrays.sort(classes);
    long target =
        Math.ceilDiv(Arrays.stream(classes).mapToLong(c -> totals.get(c) % ROW).sum(), count);
    List<Block> blocks = new ArrayList<>();
    for (int from = 0, to = 0; from < classes.length; from = to) {
      long chars = 0;
      int rows = 0;
      for (; to < classes.length && chars < target; to++) {
        chars += totals.get(classes[to]) % ROW;
        rows += (int) (totals.get(classes[to]) / ROW);
      }
      blocks.add(new Block(chunks, wanted, classes[from], classes[to - 1] + 1, rows, chars));
    }
    return blocks;
  }
}
