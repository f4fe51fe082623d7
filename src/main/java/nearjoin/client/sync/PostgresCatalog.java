package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * PostgreSQL reads rows as of the transaction's snapshot, but always under the newest definitions.
 * So a table that was truncated and refilled, rewritten or swapped since the snapshot looks empty.
 */
final class PostgresCatalog {
  /** Whatever the transaction has read, also through views and functions, is still locked. */
  private static final String RELATIONS_READ =
      """
      SELECT array_agg(DISTINCT relation)::text FROM pg_catalog.pg_locks
      WHERE pid = pg_backend_pid() AND locktype = 'relation'""";

  /**
   * Their files, names, columns, queries, constraints, policies and partitions. A partition gets
   * other bounds only by being attached again, which gives its row in pg_inherits another xmin.
   */
  private static final String DEFINITIONS =
      """
      WITH wanted AS (SELECT unnest(?::text::oid[]) AS id), facts (fact) AS (
        SELECT ROW(id, relfilenode, relnamespace, relname)::text
          FROM wanted JOIN pg_catalog.pg_class ON oid = id
        UNION ALL SELECT ROW(id, attnum, attname, attnotnull)::text
          FROM wanted JOIN pg_catalog.pg_attribute ON attrelid = id
        UNION ALL SELECT ROW(id, ev_action)::text
          FROM wanted JOIN pg_catalog.pg_rewrite ON ev_class = id
        UNION ALL SELECT ROW(id, rule.oid, convalidated)::text
          FROM wanted JOIN pg_catalog.pg_constraint rule ON conrelid = id
        UNION ALL SELECT ROW(id, polroles, polqual)::text
          FROM wanted JOIN pg_catalog.pg_policy ON polrelid = id
        UNION ALL SELECT ROW(id, inhrelid, link.xmin)::text
          FROM wanted JOIN pg_catalog.pg_inherits link ON inhparent = id)
      SELECT sum(hashtext(fact))::text FROM facts""";

  private PostgresCatalog() {}

  /** Whether all that was read is still defined as the snapshot shows. Ends the transaction. */
  static boolean isAsInSnapshot(Statement statement) throws SQLException {
    Connection connection = statement.getConnection();
    String relations = text(statement.executeQuery(RELATIONS_READ));
    try (PreparedStatement definitions = connection.prepareStatement(DEFINITIONS)) {
      definitions.setString(1, relations);
      String then = text(definitions.executeQuery());
      connection.commit();
      return then.equals(text(definitions.executeQuery()));
    }
  }

  private static String text(ResultSet result) throws SQLException {
    try (result) {
      result.next();
      return result.getString(1);
    }
  }
}
