package nearjoin.join.signatures.cell.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Two sides of a join, from any segments, as one list of chunks whose rows are numbered from 0. So
 * a search works on {@code int}s, and on blocks as large as memory, however many rows the table has
 * and wherever its segments end. It is a copy, which later changes to the table do not reach.
 */
public final class RowView {
  /** The rows of the chunks, selected or not. */
  public static final int MOST_ROWS = 1 << 30;

  private final List<Chunk> chunks = new ArrayList<>();
  private final BitSet held = new BitSet();
  private final BitSet others = new BitSet();
  private final BitSet crowded = new BitSet();
  private int endRow;

  /** No row may be on both sides. */
  public RowView(List<RowRange> heldSide, List<RowRange> otherSide) {
    heldSide.forEach(range -> add(range, held));
    otherSide.forEach(range -> add(range, others));
  }

  public List<Chunk> chunks() {
    return chunks;
  }

  /** Not to be changed, nor are the next two. */
  public BitSet held() {
    return held;
  }

  public BitSet others() {
    return others;
  }

  /** The crowded rows of both sides. */
  public BitSet crowded() {
    return crowded;
  }

  public int endRow() {
    return endRow;
  }

  public long idOf(int row) {
    return Chunk.withRow(chunks, row).idOf(row);
  }

  private void add(RowRange range, BitSet side) {
    BitSet selected = range.selected();
    BitSet selectedCrowded = range.segment().crowdedRows();
    selectedCrowded.and(selected);
    for (Chunk chunk : Chunk.withRowsOf(range.segment().index().chunks(), selected)) {
      chunks.add(chunk.startingAt(endRow));
      copy(selected, chunk, side);
      copy(selectedCrowded, chunk, crowded);
      endRow = Math.addExact(endRow, chunk.rows());
    }
  }

  private void copy(BitSet source, Chunk chunk, BitSet target) {
    BitSet bits = source.get(chunk.firstRow(), chunk.endRow());
    for (int from = bits.nextSetBit(0), to; from >= 0; from = bits.nextSetBit(to)) {
      to = bits.nextClearBit(from);
      target.set(endRow + from, endRow + to);
    }
  }
}
