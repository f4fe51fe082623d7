package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import nearjoin.join.signatures.cell.storage.Chunk;

/**
 * Some of a view's rows, which are read together.
 *
 * @param wanted which of the chunks' rows belong to it, if they are in its range of {@link
 *     SizeOrder}
 * @param chars the room that they need, at most
 */
record Block(List<Chunk> chunks, BitSet wanted, int fromClass, int toClass, int rows, long chars) {
  boolean has(int row, int size) {
    int sizeClass = SizeOrder.classOf(size, row);
    return sizeClass >= fromClass && sizeClass < toClass && wanted.get(row);
  }

  static long charsOf(Chunk chunk) {
    return chunk.ranks() + (long) Row.HEADER * chunk.rows();
  }

  /** The wanted rows of these chunks. */
  static Block of(List<Chunk> all, BitSet wanted) {
    List<Chunk> chunks = Chunk.withRowsOf(all, wanted);
    long chars = chunks.stream().mapToLong(Block::charsOf).sum();
    return new Block(chunks, wanted, 0, SizeOrder.CLASSES, wanted.cardinality(), chars);
  }

  /** Whether most rows of its chunks are not its own. */
  boolean isSparse() {
    return 4L * rows < chunks.stream().mapToLong(Chunk::rows).sum();
  }

  /** The same rows, which are known to need no more room than this. */
  Block within(long mostChars) {
    return new Block(chunks, wanted, fromClass, toClass, rows, Math.min(chars, mostChars));
  }

  /** Deals the chunks into as few blocks as the limit allows, of about equal size. */
  List<Block> deal(long mostChars) {
    if (chars <= mostChars) {
      return rows == 0 ? List.of() : List.of(this);
    }
    long target = chars / Math.max(1, Math.ceilDiv(chars, mostChars));
    List<Block> blocks = new ArrayList<>();
    for (int from = 0, to = 0; from < chunks.size(); from = to) {
      long total = 0;
      int count = 0;
      do {
        total += charsOf(chunks.get(to));
        count += count(chunks.get(to++), wanted);
      } while (to < chunks.size() && total < target);
      blocks.add(new Block(chunks.subList(from, to), wanted, fromClass, toClass, count, total));
    }
    return blocks;
  }

  private static int count(Chunk chunk, BitSet wanted) {
    return wanted.get(chunk.firstRow(), chunk.endRow()).cardinality();
  }
}
