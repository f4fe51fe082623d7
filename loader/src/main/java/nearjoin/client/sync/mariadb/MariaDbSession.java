package nearjoin.client.sync.mariadb;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.jdbc.Sql;
import nearjoin.client.sync.jdbc.TableName;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A session that is wary of stored functions. MariaDB ends a long recursion with only a warning,
 * and a function's {@code RETURN} drops that warning. MySQL fails the query instead.
 */
final class MariaDbSession implements Dialect.Session {
  private static final long NO_LIMIT = 0xffff_ffffL;

  /** With no limit at all, a recursion over a cycle would never end. */
  private static final int TRIAL_FACTOR = 16;

  private static final String IS_VIEW =
      """
      SELECT 1 FROM information_schema.tables WHERE table_type = 'VIEW'
        AND table_schema = COALESCE(NULLIF(?, ''), DATABASE()) AND table_name = ? LIMIT 1""";

  private final Connection connection;
  private final boolean trustFunctions;

  /** Where a function of the source would end a recursion. */
  private long limit = NO_LIMIT;

  MariaDbSession(Connection connection, boolean trustFunctions) {
    this.connection = connection;
    this.trustFunctions = trustFunctions;
  }

  @Override
  public Connection connection() {
    return connection;
  }

  /** Says whether the session has looked up rows already. It is closed then, and on a failure. */
  boolean closeIfUsed() throws SQLException {
    boolean used = true;
    try (Statement statement = connection.createStatement()) {
      used = recursionLimit(statement) < NO_LIMIT && lookUps(statement) > 0;
    } finally {
      if (used) {
        connection.close();
      }
    }
    return used;
  }

  @Override
  public void beforeRows(Statement statement, From from) throws SQLException {
    long stated = recursionLimit(statement);
    if (stated >= NO_LIMIT) {
      return;
    }
    boolean fresh = lookUps(statement) == 0;
    if (from.isQuery() || isView(statement, from)) {
      if (trustFunctions) {
        limit = stated;
      } else if (!fresh) {
        throw refusal("This session was used before, as by init_connect, so the source may call");
      } else if (callsFunction(statement, from)) {
        throw refusal("The source calls");
      }
    }
  }

  /** A trusted function's recursion may have grown since its operator looked. */
  @Override
  public boolean afterRows(Statement statement, Dialect.SecondRun secondRun) throws SQLException {
    // Rows that differ under the same limit too, as with a clock, show nothing.
    if (limit < NO_LIMIT
        && !isSameUnder(Math.min(NO_LIMIT, limit * TRIAL_FACTOR), statement, secondRun)
        && isSameUnder(limit, statement, secondRun)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          A stored function's recursion was ended early, so nothing was changed. Raise the limit, \
          as with ?sessionVariables=max_recursive_iterations=N in the URL.""");
    }
    return true;
  }

  private static boolean isSameUnder(long limit, Statement statement, Dialect.SecondRun secondRun)
      throws SQLException {
    statement.execute("SET SESSION max_recursive_iterations = " + limit);
    return secondRun.givesTheSameRows();
  }

  private static boolean isView(Statement statement, From from) throws SQLException {
    List<String> name = TableName.partsOf(from.sql());
    return !Sql.rows(statement, IS_VIEW, name.size() > 1 ? name.getFirst() : "", name.getLast())
        .isEmpty();
  }

  /**
   * A user may read a view without seeing its text or its functions. But to prepare a query, a new
   * session looks up each of them in {@code mysql.proc}, and reads no other row.
   */
  private static boolean callsFunction(Statement statement, From from) throws SQLException {
    try (PreparedStatement set = statement.getConnection().prepareStatement("SET @source = ?")) {
      set.setString(1, "SELECT * FROM " + from.sql() + " source");
      set.execute();
    }
    long before = lookUps(statement);
    statement.execute("PREPARE source FROM @source");
    statement.execute("DEALLOCATE PREPARE source");
    return lookUps(statement) > before;
  }

  private static NearjoinException refusal(String finding) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
          %s a stored function, within which MariaDB may end a recursion early \
          without a warning, so nothing was changed. If none of its functions has a recursive \
          query that can reach max_recursive_iterations, add --trust-functions."""
            .formatted(finding));
  }

  private static long recursionLimit(Statement statement) throws SQLException {
    return number(statement, "VARIABLES LIKE 'max_recursive_iterations'", NO_LIMIT);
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
