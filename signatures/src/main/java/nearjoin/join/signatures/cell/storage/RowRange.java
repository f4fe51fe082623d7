package nearjoin.join.signatures.cell.storage;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The rows that a selection has in one stretch of a segment, which begins and ends with one.
 *
 * @param selection makes a new set each time, and the same one for as long as the range is used
 * @param span the rows of their chunks, selected or not
 * @param indexBytes the heap that their chunks take in a {@link RowView}
 */
public record RowRange(
    Segment segment,
    Function<Segment, BitSet> selection,
    int from,
    int to,
    int rows,
    int span,
    long indexBytes) {

  /** One range for each segment that has a selected row. */
  public static List<RowRange> allOf(Segments table, Function<Segment, BitSet> selection) {
    return allOf(table.list(), selection);
  }

  public static List<RowRange> allOf(List<Segment> segments, Function<Segment, BitSet> selection) {
    return segments.stream()
        .flatMap(segment -> of(segment, selection, 0, segment.endRow()).stream())
        .toList();
  }

  /** It must have two rows at least. */
  public List<RowRange> halves() {
    int middle = (from + to) >>> 1;
    return List.of(
        of(segment, selection, from, middle).orElseThrow(),
        of(segment, selection, middle, to).orElseThrow());
  }

  BitSet selected() {
    return between(selection.apply(segment), from, to);
  }

  private static Optional<RowRange> of(
      Segment segment, Function<Segment, BitSet> selection, int from, int to) {
    BitSet rows = between(selection.apply(segment), from, to);
    if (rows.isEmpty()) {
      return Optional.empty();
    }
    List<Chunk> chunks = Chunk.withRowsOf(segment.index().chunks(), rows);
    return Optional.of(
        new RowRange(
            segment,
            selection,
            rows.nextSetBit(0),
            rows.length(),
            rows.cardinality(),
            chunks.stream().mapToInt(Chunk::rows).sum(),
            chunks.stream().mapToLong(SegmentSummary::indexBytesOf).sum()));
  }

  private static BitSet between(BitSet rows, int from, int to) {
    rows.clear(0, from);
    rows.clear(to, Math.max(to, rows.length()));
    return rows;
  }
}
