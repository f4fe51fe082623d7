package nearjoin.join.signatures.plan;

import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;

/**
 * A tree of cuts whose leaves name cells. Two records that match take the same side of every cut at
 * least once, so they meet in a leaf. Several leaves may name one cell.
 */
sealed interface CutTree {
  int MOST_LEAVES = 64;

  /** A bit for each cell that a record goes to. */
  long cellsOf(TokenSet tokens, int[] entries, Threshold threshold);

  record Leaf(int cell) implements CutTree {
    @Override
    public long cellsOf(TokenSet tokens, int[] entries, Threshold threshold) {
      return 1L << cell;
    }
  }

  record Fork(Cut cut, CutTree low, CutTree high) implements CutTree {
    @Override
    public long cellsOf(TokenSet tokens, int[] entries, Threshold threshold) {
      int points = cut.score().of(tokens, entries);
      int size = tokens.size();
      return (cut.goesLow(points, size, threshold) ? low.cellsOf(tokens, entries, threshold) : 0)
          | (cut.goesHigh(points, size, threshold) ? high.cellsOf(tokens, entries, threshold) : 0);
    }
  }

  /** Balanced, over the cells from {@code from} up to but not including {@code to}. */
  static CutTree byHash(int from, int to) {
    if (to - from == 1) {
      return new Leaf(from);
    }
    int middle = (from + to) / 2;
    Cut cut = new Cut(new Cut.HashBit(middle), 0);
    return new Fork(cut, byHash(from, middle), byHash(middle, to));
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Leaf(int cell) -> out.number(1 + cell);
      case Fork(Cut cut, CutTree low, CutTree high) -> {
        cut.write(out.number(0));
        low.write(out);
        high.write(out);
      }
    }
  }

  static CutTree read(ByteReader in, int cells, int listedCount) {
    return read(in, cells, listedCount, new AtomicInteger(1));
  }

  private static CutTree read(ByteReader in, int cells, int listedCount, AtomicInteger leaves) {
    int tag = in.below(1 + cells);
    if (tag > 0) {
      return new Leaf(tag - 1);
    }
    if (leaves.incrementAndGet() > MOST_LEAVES) {
      throw ByteReader.malformed("a tree of more than " + MOST_LEAVES + " leaves");
    }
    return new Fork(
        Cut.read(in, listedCount),
        read(in, cells, listedCount, leaves),
        read(in, cells, listedCount, leaves));
  }
}
