package nearjoin.join.postings.owner;

import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Postings;
import nearjoin.join.postings.filters.WideSketch;

/** The rows, each with its record's wide sketch if that has been fetched. */
record WideRows(Rows rows, WideTable table, Bounds bounds) implements Postings {
  @Override
  public int lead(int row) {
    return rows.lead(row);
  }

  @Override
  public int size(int row) {
    return rows.size(row);
  }

  @Override
  public long low(int row) {
    return rows.low(row);
  }

  @Override
  public long high(int row) {
    return rows.high(row);
  }

  @Override
  public int office(int row) {
    return rows.office(row);
  }

  @Override
  public boolean isNew(int row) {
    return rows.isNew(row);
  }

  @Override
  public boolean hasWideSketches() {
    return true;
  }

  @Override
  public WideSketch wide(int row) {
    int place = rows.widePlace(row);
    return place == WideTable.NOT_ASKED
        ? WideSketch.NONE
        : table.sketch(place, WideSketch.width(bounds, size(row)), size(row));
  }
}
