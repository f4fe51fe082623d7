package nearjoin.client.sync.jdbc;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A database's log of changes, as far as it concerns one table. Making one refuses a table whose
 * changes the log cannot all show. A key is a list of texts, as a query gives its columns.
 */
public interface ChangeLog {
  String RESTARTED = "the database has restarted, or another server has taken over";
  String POSITION_LOST = "the database no longer has the log from the last position";
  String REDEFINED = "the table was truncated, or its definition has changed";
  String NO_KEY = "the log lacks the id of a changed row";
  String TOO_MANY = "very many rows have changed";

  /**
   * The table that is followed.
   *
   * @param login for a connection of the log's own
   * @param sql its name
   * @param key the columns of the id
   * @param read those, and all that give a field
   * @param subscriber small letters, digits and underscores that stand for the office and source
   */
  record Table(
      Supplier<Properties> login,
      String sql,
      List<Column> key,
      List<Column> read,
      String subscriber) {}

  /** Hears what the log holds. */
  interface Listener {
    /** A row was deleted, or had this key before an update. */
    void removed(List<String> key);

    /** A row was inserted, or has this key after an update. */
    void written(List<String> key);

    /** Any row may have changed, for this reason. */
    void lost(String reason);

    boolean isLost();
  }

  /**
   * Where a reading of the log ended.
   *
   * @param bytes how much of the log the database keeps for the source, or else how much was read
   */
  record End(String position, long bytes) {}

  /**
   * The name of what makes the database keep its log, if anything does. Null once the server has
   * refused to make it.
   */
  default @Nullable String slot() {
    return null;
  }

  /**
   * Reads from a position that the office has saved, and lets the database discard what is before
   * it. A snapshot that is taken afterwards sees each change that the next reading will not name.
   *
   * @return empty if the log cannot be followed from now on yet
   */
  Optional<End> read(@Nullable String position, Listener listener)
      throws SQLException, InterruptedException;

  /** Whether another connection has reached the same server, with no restart in between. */
  boolean isOfServer(Statement other) throws SQLException;

  /** False for texts that the key's types never have, and that would spoil a query. */
  boolean canHold(List<String> key);

  /** The SQL that follows {@code IN} to choose the rows with these keys. */
  String sqlFor(List<List<String>> keys);

  /** Whether a session can keep changes out of it. */
  default boolean mayLackChanges() {
    return false;
  }

  static NearjoinException unseenCommit() {
    return new NearjoinException(
        ErrorCode.NOT_READY,
        "A commit is in the log, but queries do not see it yet. It may be waiting for a standby.");
  }

  static NearjoinException refusalOfType(Column column, String type) {
    return refusal(
        "a row cannot be looked up by '%s', of the type %s".formatted(column.name(), type));
  }

  static NearjoinException refusalOfNulls(Column column) {
    return refusal(
        "'%s' may be null, and a row cannot be looked up by that".formatted(column.name()));
  }

  static NearjoinException refusal(String reason) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "--follow is refused, since " + reason + ". Without it, each pass reads the whole source.");
  }
}
