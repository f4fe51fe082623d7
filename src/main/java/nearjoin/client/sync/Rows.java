package nearjoin.client.sync;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.client.ingest.Columns;
import nearjoin.client.ingest.RowOptions;
import nearjoin.client.sync.Dialect.Getter;
import nearjoin.client.sync.Dialect.Unreadable;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** A query's rows, one at a time. Most values are the database's own text for them. */
final class Rows {
  private final ResultSet results;
  private final List<String> names = new ArrayList<>();
  private final List<Getter> getters = new ArrayList<>();
  private final Columns columns;
  private final List<@Nullable Object> row = new ArrayList<>();

  Rows(ResultSet results, Dialect dialect, RowOptions options) throws SQLException {
    this.results = results;
    ResultSetMetaData metadata = results.getMetaData();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      names.add(metadata.getColumnLabel(column));
    }
    columns = new Columns(names, options);
    if (!columns.lacking().isEmpty()) {
      throw badInput(
          "There is no column %s. The columns are %s.".formatted(columns.lacking(), names));
    }
    for (int column = 1; column <= names.size(); column++) {
      getters.add(
          columns.uses(column - 1)
              ? dialect.getter(metadata.getColumnType(column), metadata.getColumnTypeName(column))
              : (_, _) -> null);
    }
  }

  List<String> notes() {
    return columns.notes();
  }

  boolean next() throws SQLException {
    if (!results.next()) {
      return false;
    }
    row.clear();
    for (Getter getter : getters) {
      row.add(getter.get(results, row.size() + 1));
    }
    int bytes = row.indexOf(Unreadable.BYTES);
    if (bytes >= 0) {
      throw badInput(
          "The column '%s' holds bytes, not text. Leave it out with --exclude."
              .formatted(names.get(bytes)));
    }
    return true;
  }

  String id() {
    return columns.id(
        row.stream().map(value -> value instanceof Unreadable ? null : value).toList(), 0);
  }

  ValidRecord record(String id) {
    int bad = row.indexOf(Unreadable.BAD_TEXT);
    if (bad >= 0) {
      throw badInput("Its '%s' is not UTF-8 text.".formatted(names.get(bad)));
    }
    return columns.toRecord(id, row);
  }

  private static NearjoinException badInput(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
