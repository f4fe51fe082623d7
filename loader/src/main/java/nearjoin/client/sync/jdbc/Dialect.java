package nearjoin.client.sync.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import nearjoin.records.rows.Columns.Numbers;
import org.jspecify.annotations.Nullable;

/** What differs between kinds of database. The defaults rest on JDBC alone. */
public interface Dialect {
  /** How long a server may send nothing, unless the URL says otherwise. */
  int SILENCE_SECONDS = 600;

  int CONNECT_SECONDS = 30;

  /** Reads one column of the current row, as text or as something with a JSON form. */
  interface Getter {
    @Nullable Object get(ResultSet row, int column) throws SQLException;
  }

  /** Stands for a value that no record can hold. */
  enum Unreadable {
    BYTES,
    /** Declared as text, but not valid in the database's encoding. */
    BAD_TEXT
  }

  /** An open connection. */
  interface Session extends AutoCloseable {
    Connection connection();

    /** False if what was read so far is known to be of more than one state of the database. */
    default boolean unchanged() {
      return true;
    }

    default void beforeRows(Statement statement, From from) throws SQLException {}

    /** Whether the rows were of one state of the database. It may end the transaction. */
    default boolean afterRows(Statement statement, SecondRun secondRun) throws SQLException {
      return true;
    }

    @Override
    default void close() throws SQLException {
      connection().close();
    }
  }

  /** Runs the source's query again in the same transaction. */
  interface SecondRun {
    boolean givesTheSameRows() throws SQLException;
  }

  static Session sessionOf(Connection connection) {
    return () -> connection;
  }

  /**
   * A query whose first columns are the wanted ones.
   *
   * @param adapter what each column's getter needs for this query
   */
  record Selection(String sql, UnaryOperator<Getter> adapter) {
    public Selection(String sql) {
      this(sql, getter -> getter);
    }
  }

  /**
   * What is known of a reading once it is over.
   *
   * @param flaw why its snapshot may have shown what never was, or null if it is of one state
   * @param remote whether it may have read another server's table, whose changes cannot be seen
   * @param foreignTables the names, as SQL, of those that it is known to have read
   */
  record Reading(@Nullable String flaw, boolean remote, Set<String> foreignTables) {
    public static final String CHANGED =
        "The database's file, or a table's definition, changed each time that it was read.";
  }

  /** {@code again} says that the database changed under the last session. */
  Session connect(Properties login, boolean again) throws SQLException, InterruptedException;

  /** Where the database is, in the same words wherever the command runs. */
  String address();

  /** The parts of the address that choose the database, without those that tune the connection. */
  default List<String> identity() {
    return List.of(address());
  }

  /**
   * Facts that tell this database from another at the same address, and outlast a restart. They are
   * asked for in the transaction that reads the rows.
   */
  default List<String> origin(Statement statement) throws SQLException {
    return Machine.identity();
  }

  /** Whether the driver is known to give up on a silent server. */
  default boolean timesOut() {
    return true;
  }

  /** Runs first in the transaction. */
  default void prepare(Statement statement) throws SQLException {}

  /** The SQL for a name that was given without quotes. Quotes let it be a reserved word. */
  default String word(Statement statement, String name) throws SQLException {
    return quoted(statement, name);
  }

  /** Which table is meant, where a name reads in one way with quotes and in another without. */
  default String chooseTable(Statement statement, String asSpelt, String unquoted)
      throws SQLException {
    return asSpelt;
  }

  /** Runs before the snapshot is taken, and may begin the transaction anew. */
  default void awaitTables(Statement statement, From from) throws SQLException {}

  /** Runs last in the transaction. */
  default Reading judge(Statement statement, From from) throws SQLException {
    return new Reading(null, false, Set.of());
  }

  /** Runs on each row, since JDBC drops a result's warnings with the next. */
  default void heedRow(ResultSet rows, Warnings warnings) throws SQLException {
    if (warnings.heed(rows::getWarnings)) {
      rows.clearWarnings();
    }
  }

  /** Runs after the last row, before the result is closed. */
  default void heedQuery(Statement statement, ResultSet rows, Warnings warnings)
      throws SQLException {
    warnings.heed(() -> rows.isClosed() ? null : rows.getWarnings());
    warnings.heed(statement::getWarnings);
  }

  /** Reads no row. */
  default List<Column> describe(Statement statement, From from) throws SQLException {
    String nothing = "SELECT * FROM " + from.sql() + " source WHERE 1 = 0";
    try (ResultSet none = statement.executeQuery(nothing)) {
      return Column.allOf(none.getMetaData());
    }
  }

  /** The described columns' names before the database made them differ. */
  default List<String> asWritten(List<String> names) {
    return names;
  }

  /** Only the wanted columns leave the database, since the others may be scans or secrets. */
  default Selection select(Statement statement, From from, List<Column> all, List<Column> wanted)
      throws SQLException {
    List<String> references = new ArrayList<>();
    for (Column column : all) {
      references.add("source." + quoted(statement, column.name()));
    }
    StringJoiner list = new StringJoiner(", ");
    for (Column column : wanted) {
      list.add(expression(column, references.get(column.place())));
    }
    return new Selection(
        "SELECT " + list + " FROM " + from.sql() + " source" + from.where(references));
  }

  /** The log in which the database notes the table's changes. */
  default ChangeLog changeLog(Statement statement, ChangeLog.Table table) throws SQLException {
    throw ChangeLog.refusal("only PostgreSQL, MariaDB and MySQL have a log that it can read");
  }

  /** What to select for a column, given the SQL that names it. */
  default String expression(Column column, String reference) {
    return reference;
  }

  /** What to pass to the driver so that it holds no more than this many rows at a time. */
  default int fetchSize(int rows) throws SQLException {
    return rows;
  }

  default Getter getter(Column column) {
    if (column.holdsBytes()) {
      return (_, _) -> Unreadable.BYTES;
    }
    return (row, at) -> {
      String text = row.getString(at);
      if (text == null) {
        return null;
      } else if (column.holdsFractions()) {
        return new Numbers(text);
      }
      return column.type() == Types.CHAR || column.type() == Types.NCHAR
          ? text.stripTrailing()
          : text;
    };
  }

  /**
   * For a column that is part of the id, where bytes are written in hexadecimal. A {@code CHAR}
   * loses only blanks, as in the database, so that {@link Paddings} sees any other space.
   */
  default Getter keyGetter(Column column) {
    if (column.type() == Types.CHAR || column.type() == Types.NCHAR) {
      Getter whole =
          getter(new Column(column.place(), column.name(), Types.VARCHAR, column.typeName()));
      return (row, at) -> {
        Object value = whole.get(row, at);
        return value instanceof String text ? text.replaceFirst(" +\\z", "") : value;
      };
    }
    return column.holdsBytes() ? (row, at) -> hex(row.getBytes(at)) : getter(column);
  }

  static @Nullable String hex(byte @Nullable [] bytes) {
    return bytes == null ? null : HexFormat.of().formatHex(bytes);
  }

  static String quoted(Statement statement, String name) throws SQLException {
    String quote = statement.getConnection().getMetaData().getIdentifierQuoteString().strip();
    return quote + name.replace(quote, quote + quote) + quote;
  }

  /** For drivers that get UTF-8, and silently put U+FFFD for what is not valid. */
  static boolean wasMended(@Nullable String text, ResultSet row, int column) throws SQLException {
    return text != null
        && text.indexOf('\uFFFD') >= 0
        && !Arrays.equals(text.getBytes(UTF_8), row.getBytes(column));
  }
}
