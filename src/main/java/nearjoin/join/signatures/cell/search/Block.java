package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import nearjoin.join.signatures.cell.storage.Chunk;

/**
 * Some of a view's rows, few enough to be held in memory together.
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
      blocks.add(new Block(chunks.subList(from, to), wanted, 0, SizeOrder.CLASSES, rows, chars));
    }
    return blocks;
  }

  private static int count(Chunk chunk, BitSet wanted) {
    return wanted.get(chunk.firstRow(), chunk.endRow()).cardinality();
  }
}
