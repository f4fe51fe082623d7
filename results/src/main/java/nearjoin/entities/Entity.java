package nearjoin.entities;

import java.util.List;

/** One entity of a table: a row of the segment at some place. */
public record Entity(EntityTable table, int place, int row) {
  public Serial id() {
    return table.manifest().history().id(number());
  }

  /** By name. */
  public List<RecordName> records() {
    return segment().named(segment().names(row));
  }

  /** Whether two of its records were judged distinct. */
  public boolean isInConflict() {
    return segment().isInConflict(row);
  }

  public boolean hasAnErasedRecord() {
    return segment().names(row).anyMatch(segment()::isErased);
  }

  long number() {
    return segment().number(row);
  }

  private EntitySegment segment() {
    return table.segments().get(place);
  }
}
