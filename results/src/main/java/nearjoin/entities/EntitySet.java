package nearjoin.entities;

import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import nearjoin.results.segment.RankedBits;

/** Some entities of a table, in an order that holds for that table. It takes a bit for each row. */
public final class EntitySet {
  private final EntityTable table;
  private final List<BitSet> rows;

  /** All that have a record which is not erased, until they are narrowed. */
  public EntitySet(EntityTable table) {
    this.table = table;
    rows = table.liveRows();
    for (long number : table.manifest().stale()) {
      table
          .findRow(it -> it.row(number))
          .filter(it -> it.records().isEmpty())
          .ifPresent(it -> rows.get(it.place()).clear(it.row()));
    }
  }

  public void keepOnly(Optional<Entity> one) {
    narrow(
        (place, set) -> {
          BitSet kept = new BitSet();
          one.filter(it -> it.place() == place).ifPresent(it -> kept.set(it.row()));
          set.and(kept);
        });
  }

  public void keepWithAnyOf(Collection<String> offices) {
    narrow(
        (place, set) -> {
          BitSet kept = new BitSet();
          offices.forEach(office -> kept.or(table.segments().get(place).rowsWith(office)));
          set.and(kept);
        });
  }

  public void keepInConflict() {
    narrow((place, set) -> set.and(table.segments().get(place).rowsInConflict()));
  }

  /** It counts erased records too. */
  public void keepOfAtLeast(long records) {
    keep(it -> table.segments().get(it.place()).size(it.row()) >= records);
  }

  public void keep(Predicate<Entity> wanted) {
    narrow(
        (place, set) -> {
          for (int row = set.nextSetBit(0); row >= 0; row = set.nextSetBit(row + 1)) {
            set.set(row, wanted.test(new Entity(table, place, row)));
          }
        });
  }

  public long count() {
    return rows.stream().mapToLong(BitSet::cardinality).sum();
  }

  /** All but the first so many. */
  public Iterator<Entity> from(long offset) {
    return new Walk(offset);
  }

  private void narrow(BiConsumer<Integer, BitSet> ofSegment) {
    IntStream.range(0, rows.size())
        .parallel()
        .filter(place -> !rows.get(place).isEmpty())
        .forEach(place -> ofSegment.accept(place, rows.get(place)));
  }

  private final class Walk implements Iterator<Entity> {
    private int place;
    private int row;

    Walk(long offset) {
      long left = offset;
      while (place < rows.size() && left >= rows.get(place).cardinality()) {
        left -= rows.get(place++).cardinality();
      }
      row = hasNext() ? new RankedBits(rows.get(place)).nth((int) left) : 0;
    }

    @Override
    public boolean hasNext() {
      return place < rows.size();
    }

    @Override
    public Entity next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Entity entity = new Entity(table, place, row);
      row = rows.get(place).nextSetBit(row + 1);
      while (row < 0 && ++place < rows.size()) {
        row = rows.get(place).nextSetBit(0);
      }
      return entity;
    }
  }
}
