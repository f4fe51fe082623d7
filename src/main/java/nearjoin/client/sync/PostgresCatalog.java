package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Set;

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
   * Those that have another file or name than the snapshot shows; the functions give the present
   * ones. This is asked under the locks, since a regular refill may be waiting behind them.
   */
  private static final String REPLACED =
      """
      SELECT count(*) FROM pg_catalog.pg_class WHERE oid = ANY (?::text::oid[])
        AND (relfilenode NOT IN (0, pg_relation_filenode(oid))
          OR quote_ident(relname) <> (pg_identify_object(tableoid, oid, 0)).name)""";

  /**
   * The schema, columns, query, constraints, policies and partitions of each. A partition gets
   * other bounds only by being attached again, which gives its row in pg_inherits another xmin.
   */
  private static final String DEFINITIONS =
      """
      WITH wanted AS (SELECT unnest(?::text::oid[]) AS id), facts (id, fact) AS (
        SELECT id, relnamespace::text
          FROM wanted JOIN pg_catalog.pg_class ON oid = id
        UNION ALL SELECT id, ROW(attnum, attname, attnotnull)::text
          FROM wanted JOIN pg_catalog.pg_attribute ON attrelid = id
        UNION ALL SELECT id, ROW(ev_action)::text
          FROM wanted JOIN pg_catalog.pg_rewrite ON ev_class = id
        UNION ALL SELECT id, ROW(rule.oid, convalidated)::text
          FROM wanted JOIN pg_catalog.pg_constraint rule ON conrelid = id
        UNION ALL SELECT id, ROW(polroles, polqual)::text
          FROM wanted JOIN pg_catalog.pg_policy ON polrelid = id
        UNION ALL SELECT id, ROW(inhrelid, link.xmin)::text
          FROM wanted JOIN pg_catalog.pg_inherits link ON inhparent = id)
      SELECT ROW(id, sum(hashtext(fact)))::text FROM facts GROUP BY id""";

  private PostgresCatalog() {}

  /** Whether all that was read is still defined as the snapshot shows. Ends the transaction. */
  static boolean isAsInSnapshot(Statement statement) throws SQLException {
    Connection connection = statement.getConnection();
    String relations = texts(statement.executeQuery(RELATIONS_READ)).iterator().next();
    Set<String> replaced = ask(connection, REPLACED, relations);
    Set<String> then = ask(connection, DEFINITIONS, relations);
    connection.commit();
    // One that has gone was dropped only once its lock was released.
    return replaced.contains("0") && then.containsAll(ask(connection, DEFINITIONS, relations));
  }

  private static Set<String> ask(Connection connection, String query, String relations)
      throws SQLException {
    try (PreparedStatement prepared = connection.prepareStatement(query)) {
      prepared.setString(1, relations);
      return texts(prepared.executeQuery());
    }
  }

  private static Set<String> texts(ResultSet result) throws SQLException {
    try (result) {
      Set<String> texts = new HashSet<>();
      while (result.next()) {
        texts.add(result.getString(1));
      }
      return texts;
    }
  }
}
