package nearjoin.client.sync;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Refuses a source that calls a stored function. MariaDB ends a long recursion with only a warning,
 * and a function's {@code RETURN} drops that warning. MySQL fails the query instead.
 */
final class MariaDbFunctions {
  private static final long NO_LIMIT = 0xffff_ffffL;

  private MariaDbFunctions() {}

  /**
   * A user may read a view without seeing its text or its functions. But to prepare a query, a new
   * session looks up each of them in {@code mysql.proc}, and reads no other row. So call this
   * before anything else names the source.
   */
  static void refuse(Statement statement, From from) throws SQLException {
    if (number(statement, "VARIABLES LIKE 'max_recursive_iterations'", NO_LIMIT) >= NO_LIMIT) {
      return;
    }
    try (PreparedStatement set = statement.getConnection().prepareStatement("SET @source = ?")) {
      set.setString(1, "SELECT * FROM " + from.sql() + " source");
      set.execute();
    }
    long before = lookUps(statement);
    statement.execute("PREPARE source FROM @source");
    statement.execute("DEALLOCATE PREPARE source");
    if (lookUps(statement) > before) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          The source calls a stored function, within which MariaDB may end a recursion early \
          without a warning, so nothing was changed. If none of its functions has a recursive \
          query that can reach max_recursive_iterations, add --trust-functions.""");
    }
  }

  private static long lookUps(Statement statement) throws SQLException {
    return number(statement, "STATUS LIKE 'Handler_read_key'", 0);
  }

  private static long number(Statement statement, String what, long otherwise) throws SQLException {
    try (ResultSet found = statement.executeQuery("SHOW SESSION " + what)) {
      return found.next() ? found.getLong(2) : otherwise;
    }
  }
}
