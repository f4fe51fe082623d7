package nearjoin.client.sync;

import java.util.List;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What differs between kinds of database. The defaults rest on JDBC alone. */
interface Dialect {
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
   */
  record Session(Connection connection, BooleanSupplier unchanged) {}

  Session connect(Properties login) throws SQLException;

  /** Where the database is, in the same words wherever the command runs. */
  String address();

  /** The parts of the address that choose the database, without those that tune the connection. */
  default List<String> identity() {
    return List.of(address());
  }

  /** Runs first in the transaction. */
  default void prepare(Statement statement) throws SQLException {}

  default Getter getter(int type, String typeName) {
    return switch (type) {
      case Types.BINARY, Types.VARBINARY, Types.LONGVARBINARY, Types.BLOB ->
          (_, _) -> Unreadable.BYTES;
      case Types.CHAR, Types.NCHAR ->
          (row, column) -> {
            String padded = row.getString(column);
            return padded == null ? null : padded.stripTrailing();
          };
      default -> ResultSet::getString;
    };
  }
}
