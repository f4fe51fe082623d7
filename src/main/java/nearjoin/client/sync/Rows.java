package nearjoin.client.sync;

import com.fasterxml.jackson.databind.util.RawValue;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import nearjoin.client.ingest.CellRules;
import nearjoin.client.ingest.Columns;
import nearjoin.client.ingest.IdRule;
import nearjoin.client.ingest.RowOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A query's rows. A value is the database's own text for it, so numbers count as it writes them.
 */
final class Rows {
  private final ResultSet results;
  private final List<Function<String, Object>> converters = new ArrayList<>();
  private final Columns columns;

  Rows(ResultSet results, String idColumn) throws SQLException {
    ResultSetMetaData metadata = results.getMetaData();
    List<String> names = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      names.add(metadata.getColumnLabel(column));
      converters.add(converter(names.getLast(), metadata.getColumnTypeName(column)));
    }
    this.results = results;
    this.columns =
        new Columns(
            names,
            new RowOptions(new IdRule(List.of(List.of(idColumn)), ""), List.of(), CellRules.NONE));
  }

  Columns columns() {
    return columns;
  }

  /** The next row's values, or null after the last row. */
  @Nullable List<@Nullable Object> next() throws SQLException {
    if (!results.next()) {
      return null;
    }
    List<@Nullable Object> row = new ArrayList<>(converters.size());
    for (Function<String, Object> converter : converters) {
      String text = results.getString(row.size() + 1);
      row.add(text == null ? null : converter.apply(text));
    }
    return row;
  }

  /** PostgreSQL names its types in lower case, and SQLite's driver in upper case. */
  private static Function<String, Object> converter(String name, String type) {
    return switch (type) {
      // Nested, so that its keys are not taken for values.
      case "json", "jsonb" -> RawValue::new;
      case "bool" -> "t"::equals;
      case "bytea", "BLOB" ->
          throw new NearjoinException(
              ErrorCode.BAD_INPUT,
              "The column '%s' holds bytes, not text. Leave it out with --query.".formatted(name));
      default -> text -> text;
    };
  }
}
