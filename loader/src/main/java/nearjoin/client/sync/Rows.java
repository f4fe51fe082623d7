package nearjoin.client.sync;

import com.fasterxml.jackson.databind.util.RawValue;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.Dialect.Getter;
import nearjoin.client.sync.jdbc.Dialect.Unreadable;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.jdbc.Warnings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** A query's rows, one at a time. Most values are the database's own text for them. */
final class Rows implements AutoCloseable {
  /** The first fetch is small, since nothing is known yet of the rows' size. */
  private static final int FIRST_FETCH_ROWS = 8;

  private static final int MAX_FETCH_ROWS = 128;
  private static final int FETCH_CHARS = 4 << 20;
  private static final long DIGEST_FACTOR = 0x9e3779b97f4a7c15L;

  private final Statement statement;
  private final Warnings warnings;
  private final Dialect dialect;
  private final List<String> names;
  private final Columns columns;
  private final List<Column> wanted;
  private final List<Getter> getters;
  private final ResultSet results;
  private final List<@Nullable Object> row;
  private long digest;
  private boolean readable;
  private int fetchSize;
  private long largestRowChars = 1;

  Rows(Statement statement, SourceTable source, From from) throws SQLException {
    this.statement = statement;
    warnings = source.database().newWarnings();
    dialect = source.database().dialect();
    List<Column> all = dialect.describe(statement, from);
    names = all.stream().map(Column::name).toList();
    columns = new Columns(names, dialect.asWritten(names), source.rows());
    if (!columns.lacking().isEmpty()) {
      throw badInput(
          "There is no column %s. The columns are %s.".formatted(columns.lacking(), names));
    }
    wanted = all.stream().filter(it -> columns.uses(it.place())).toList();
    Dialect.Selection selection = dialect.select(statement, from, all, wanted);
    getters =
        wanted.stream()
            .map(
                it ->
                    columns.key().contains(it.place()) ? dialect.keyGetter(it) : dialect.getter(it))
            .map(selection.adapter())
            .toList();
    row = Arrays.asList(new @Nullable Object[all.size()]);
    fetchSize = dialect.fetchSize(FIRST_FETCH_ROWS);
    statement.setFetchSize(fetchSize);
    results = statement.executeQuery(selection.sql());
  }

  /** Ask after the last row. */
  List<String> fieldNames() {
    return columns.fieldNames();
  }

  List<String> notes() {
    return Stream.concat(columns.notes().stream(), warnings.notes().stream()).toList();
  }

  /** Of the rows so far, in their order. It means nothing to another process. */
  long digest() {
    return digest;
  }

  boolean next() throws SQLException {
    if (!results.next()) {
      dialect.heedQuery(statement, results, warnings);
      return false;
    }
    long chars = 0;
    readable = true;
    for (int at = 0; at < wanted.size(); at++) {
      Object value = getters.get(at).get(results, at + 1);
      row.set(wanted.get(at).place(), value);
      chars += value instanceof String text ? text.length() : charsOf(value);
      readable &= !(value instanceof Unreadable);
    }
    dialect.heedRow(results, warnings);
    digest = (digest + 1) * DIGEST_FACTOR + row.hashCode();
    int bytes = readable ? -1 : row.indexOf(Unreadable.BYTES);
    if (bytes >= 0) {
      throw badInput(
          "The column '%s' holds bytes, not text. Leave it out with --exclude."
              .formatted(names.get(bytes)));
    }
    fitFetchTo(chars);
    return true;
  }

  String id() {
    return columns.id(
        readable
            ? row
            : row.stream().map(value -> value instanceof Unreadable ? null : value).toList(),
        0);
  }

  /** The texts from which {@link #id} is made. */
  List<String> key() {
    List<String> key = new ArrayList<>(columns.key().size());
    for (int place : columns.key()) {
      Object value = row.get(place);
      key.add(Objects.toString(value instanceof Columns.Numbers(Object plain) ? plain : value, ""));
    }
    return key;
  }

  ValidRecord record(String id) {
    int bad = readable ? -1 : row.indexOf(Unreadable.BAD_TEXT);
    if (bad >= 0) {
      throw badInput(
          "Its '%s' is not UTF-8 text, nor can it be made so.".formatted(names.get(bad)));
    }
    return columns.toRecord(id, row);
  }

  void forEachDateCell(BiConsumer<String, String> viewer) {
    columns.forEachDateCell(row, viewer);
  }

  @Override
  public void close() throws SQLException {
    results.close();
  }

  private void fitFetchTo(long rowChars) throws SQLException {
    largestRowChars = Math.max(largestRowChars, rowChars);
    int fitting = dialect.fetchSize(Math.clamp(FETCH_CHARS / largestRowChars, 1, MAX_FETCH_ROWS));
    if (fitting != fetchSize) {
      fetchSize = fitting;
      results.setFetchSize(fitting);
    }
  }

  private static long charsOf(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case RawValue json -> charsOf(json.rawValue());
      case Columns.Numbers numbers -> charsOf(numbers.value());
      case List<?> values -> values.stream().mapToLong(Rows::charsOf).sum();
      case null, default -> 1;
    };
  }

  private static NearjoinException badInput(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
