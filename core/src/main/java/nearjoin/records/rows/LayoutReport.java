package nearjoin.records.rows;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/**
 * What {@code load} and {@code sync} tell an office about their reading of a table: before they
 * write, and again once all is saved.
 *
 * @param origin a source's name, or a digest of a file's ids
 * @param fields those of its records
 * @param leftOut the columns that are no fields: excluded ones, and the key
 * @param records null until all is saved. Then how many of the office's records are its rows
 * @param replaces other origins whose records it has taken over
 */
public record LayoutReport(
    String origin,
    List<String> fields,
    List<String> leftOut,
    CellRules cells,
    @Nullable Long records,
    List<String> replaces) {
  /** Enough to tell tables apart, and it keeps a report small. */
  private static final int MOST_FIELDS = 200;

  public LayoutReport {
    fields =
        Objects.<List<String>>requireNonNullElse(fields, List.of()).stream()
            .limit(MOST_FIELDS)
            .toList();
    leftOut = List.copyOf(Objects.requireNonNullElse(leftOut, List.of()));
    cells = Objects.requireNonNullElse(cells, CellRules.NONE);
    replaces = List.copyOf(Objects.requireNonNullElse(replaces, List.of()));
  }

  public static LayoutReport begun(String origin, Collection<String> fields, RowOptions options) {
    // Of several alternatives for the key, those that it does not take are fields.
    Stream<String> key =
        options.id().keys().stream()
            .flatMap(List::stream)
            .filter(name -> !name.equals(ValidRecord.ID) && !Columns.isAmong(name, fields));
    List<String> leftOut = Stream.concat(options.excluded().stream(), key).toList();
    return new LayoutReport(origin, List.copyOf(fields), leftOut, options.cells(), null, List.of());
  }

  public LayoutReport saved(long rows, List<String> replaced) {
    return new LayoutReport(origin, fields, leftOut, cells, rows, replaced);
  }
}
