package nearjoin.client.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import nearjoin.client.ingest.rows.Columns.Numbers;
import nearjoin.client.sync.SourceTable.Relation;
import org.jspecify.annotations.Nullable;

/** What differs between kinds of database. The defaults rest on JDBC alone. */
interface Dialect {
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

  /**
   * An open connection.
   *
   * @param unchanged whether all that was read so far is of one state of the database
   * @param lock what is held for the connection's sake
   */
  record Session(Connection connection, BooleanSupplier unchanged, Closeable lock)
      implements AutoCloseable {
    Session(Connection connection) {
      this(connection, () -> true, () -> {});
    }

    @Override
    public void close() throws SQLException {
      try (lock) {
        connection.close();
      } catch (IOException e) {
        throw new SQLException(e);
      }
    }
  }

  /** A query whose first columns are the wanted ones, and a getter for each of those. */
  record Selection(String sql, List<Getter> getters) {}

  /**
   * What is known of a reading once it is over.
   *
   * @param ofOneState false if its snapshot may have shown what never was
   * @param doubtful whether something changed that it may or may not have used
   * @param foreign whether it read another server's table, whose changes cannot be seen
   */
  record Reading(boolean ofOneState, boolean doubtful, boolean foreign) {}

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

  /** Runs before the snapshot is taken, and may begin the transaction anew. */
  default void awaitTables(Statement statement, Relation relation) throws SQLException {}

  /** Runs last in the transaction. */
  default Reading judge(Statement statement) throws SQLException {
    return new Reading(true, false, false);
  }

  /** Reads no row. */
  default List<Column> describe(Statement statement, Relation relation) throws SQLException {
    String nothing = "SELECT * FROM " + relation.toFrom(statement) + " source WHERE 1 = 0";
    try (ResultSet none = statement.executeQuery(nothing)) {
      return Column.allOf(none.getMetaData());
    }
  }

  /** Only the wanted columns leave the database, since the others may be scans or secrets. */
  default Selection select(
      Statement statement, Relation relation, List<Column> all, List<Column> wanted)
      throws SQLException {
    String quote = statement.getConnection().getMetaData().getIdentifierQuoteString().strip();
    StringJoiner list = new StringJoiner(", ");
    for (Column column : wanted) {
      String name = quote + column.name().replace(quote, quote + quote) + quote;
      list.add(expression(column, "source." + name));
    }
    return new Selection(
        "SELECT " + list + " FROM " + relation.toFrom(statement) + " source",
        wanted.stream().map(this::getter).toList());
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

  /** For drivers that get UTF-8, and silently put U+FFFD for what is not valid. */
  static boolean wasMended(ResultSet row, int column) throws SQLException {
    String text = row.getString(column);
    return text != null
        && text.indexOf('\uFFFD') >= 0
        && !Arrays.equals(text.getBytes(UTF_8), row.getBytes(column));
  }
}
