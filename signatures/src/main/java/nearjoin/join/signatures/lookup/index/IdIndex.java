package nearjoin.join.signatures.lookup.index;

import com.carrotsearch.hppc.LongHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.cell.storage.SegmentRows;
import nearjoin.join.signatures.signature.PairFilter;

/** Finds rows by their ids. Many threads may read it, or one may change it. */
public final class IdIndex {
  private final Blocks<RowsById> blocks;

  public IdIndex(IndexRoom room) {
    blocks = new Blocks<>(room, RowsById::new);
  }

  /** From now on it has these rows. After a failure, update it before any other use. */
  public void update(List<Segment> segments, Function<Segment, BitSet> rows)
      throws InterruptedException {
    blocks.update(segments.stream().map(it -> SegmentRows.of(it, rows.apply(it))));
  }

  /** Those that have no row here. */
  public Found lacking(Found found) {
    return without(found, _ -> true);
  }

  /** All but those whose row here shows that they do not match. */
  public Found notRuledOut(Found found, Query query) {
    PairFilter filter = new PairFilter(query.threshold());
    return without(found, row -> !query.isInDoubtWith(row, filter));
  }

  public void clear() {
    blocks.clear();
  }

  private Found without(Found found, Predicate<RowFile.Cursor> unwanted) {
    LongHashSet dropped = new LongHashSet();
    for (Blocks.Block<RowsById> block : blocks.all()) {
      block.content.forEach(
          found.ids(),
          row -> {
            if (block.selected.get(row.number) && unwanted.test(row)) {
              dropped.add(row.id);
            }
          });
    }
    return found.only(id -> !dropped.contains(id));
  }
}
