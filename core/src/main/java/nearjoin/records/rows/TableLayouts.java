package nearjoin.records.rows;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * How an office's tables were read. A layout stays until its records are known to have been
 * replaced, so an office may have several for the same fields.
 */
public record TableLayouts(@JsonProperty("all") List<TableLayout> all) {
  public static final TableLayouts NONE = new TableLayouts(List.of());

  /** Beyond so many, those that were read alike become one, which no reload can then replace. */
  private static final int KEPT_APART = 200;

  /** Beyond so many sets of options, the oldest are forgotten. */
  private static final int MOST = 1000;

  /** {@code officeRecords} is how many live records the office has now. */
  public TableLayouts with(LayoutReport report, long officeRecords) {
    TableLayout added = TableLayout.of(report);
    Long saved = report.records();
    if (saved != null && saved >= officeRecords) {
      return new TableLayouts(List.of(added));
    }
    List<TableLayout> next = new ArrayList<>(all);
    if (saved != null) {
      next.removeIf(
          it ->
              report.replaces().contains(it.origin())
                  || (it.origin().equals(added.origin()) && !it.equals(added)));
    }
    if (!next.contains(added)) {
      next.add(added);
    }
    return new TableLayouts(next.size() > KEPT_APART ? folded(next) : next);
  }

  /** With what only the other has. */
  public TableLayouts plus(TableLayouts other) {
    return new TableLayouts(Stream.concat(all.stream(), other.all.stream()).distinct().toList());
  }

  public boolean haveColumn(String name) {
    return all.stream().anyMatch(it -> it.has(name));
  }

  /** Those that have the most of a draft's fields, if any has one. */
  List<TableLayout> nearest(Collection<String> fields) {
    ToLongFunction<TableLayout> shared = it -> fields.stream().filter(it::has).count();
    long most = all.stream().mapToLong(shared).max().orElse(0);
    return most == 0
        ? List.of(TableLayout.PLAIN)
        : merged(all.stream().filter(it -> shared.applyAsLong(it) == most).toList());
  }

  private static List<TableLayout> folded(List<TableLayout> layouts) {
    int older = layouts.size() - KEPT_APART / 2;
    List<TableLayout> fewer = merged(layouts.subList(0, older));
    fewer.addAll(layouts.subList(older, layouts.size()));
    return List.copyOf(fewer.subList(Math.max(0, fewer.size() - MOST), fewer.size()));
  }

  private static List<TableLayout> merged(List<TableLayout> layouts) {
    List<TableLayout> merged = new ArrayList<>();
    for (TableLayout layout : layouts) {
      if (merged.stream().anyMatch(layout::readsLike)) {
        merged.replaceAll(it -> it.readsLike(layout) ? it.plus(layout) : it);
      } else {
        merged.add(layout);
      }
    }
    return merged;
  }
}
