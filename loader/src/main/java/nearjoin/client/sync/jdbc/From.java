package nearjoin.client.sync.jdbc;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A source's rows in its database's SQL.
 *
 * @param sql what stands after {@code FROM}, before an alias
 * @param isQuery false for the name of a table or a view
 * @param keyPlaces the columns by which only some rows are chosen; none for all rows
 * @param keys what stands after {@code IN} for those columns
 */
public record From(String sql, boolean isQuery, List<Integer> keyPlaces, String keys) {
  public From(String sql, boolean isQuery) {
    this(sql, isQuery, List.of(), "");
  }

  public From only(List<Integer> places, String wanted) {
    return new From(sql, isQuery, places, wanted);
  }

  /** What follows the alias, given the SQL that names each of the source's columns. */
  public String where(List<String> references) {
    return keyPlaces.isEmpty()
        ? ""
        : keyPlaces.stream()
            .map(references::get)
            .collect(Collectors.joining(", ", " WHERE (", ") IN " + keys));
  }
}
