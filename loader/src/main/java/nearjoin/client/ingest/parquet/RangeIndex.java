package nearjoin.client.ingest.parquet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import nearjoin.records.rows.Columns;

/** A data frame's named column of evenly spaced numbers, of which pandas stores only the range. */
record RangeIndex(String name, long start, long stop, long step) {
  /** An index without a name only counts the rows. */
  static Optional<RangeIndex> of(JsonNode pandas) {
    return pandas
        .path("index_columns")
        .valueStream()
        .filter(it -> it.path("kind").asText().equals("range"))
        .map(
            it ->
                new RangeIndex(
                    it.path("name").asText("").strip(),
                    it.path("start").asLong(),
                    it.path("stop").asLong(),
                    it.path("step").asLong()))
        .filter(it -> !it.name.isEmpty())
        .findFirst();
  }

  /** A note, if it cannot be a column. Each part of a split frame has the range of the whole. */
  Optional<String> whyLeftOut(List<String> columns, long rows) {
    String note = "The data frame's index '" + name + "' is left out, since ";
    if (columns.contains(name)) {
      return Optional.of(note + "a column has its name.");
    } else if (step == 0 || Math.max(0, Math.ceilDiv(stop - start, step)) != rows) {
      return Optional.of(
          note + "the file does not say which row has which number. Export it with index=True.");
    }
    return Optional.empty();
  }

  /** Rows are numbered from 1. */
  Columns.Numbers cellOf(long row) {
    return new Columns.Numbers(Long.toString(start + (row - 1) * step));
  }
}
