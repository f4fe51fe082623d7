package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * PostgreSQL reads rows as of the transaction's snapshot, but always under the newest definitions.
 * So a table that was truncated and refilled, rewritten or swapped since the snapshot looks empty.
 * So does one that was filled since, if a renamed schema or a replaced function now leads to it.
 */
final class PostgresCatalog {
  /** Whatever the transaction has read, also through views and functions, is still locked. */
  private static final String RELATIONS_READ =
      """
      SELECT array_agg(DISTINCT relation)::text FROM pg_catalog.pg_locks
      WHERE pid = pg_backend_pid() AND locktype = 'relation'""";

  /**
   * Those that the snapshot lacks, or shows with another file, name or schema's name; the functions
   * give the present ones. This is asked under the locks, since a regular refill may be waiting
   * behind them.
   */
  private static final String REPLACED =
      """
      SELECT count(*) FROM unnest(?::text::oid[]) AS id
        LEFT JOIN pg_catalog.pg_class c ON c.oid = id
        LEFT JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE c.oid IS NULL OR relfilenode NOT IN (0, pg_relation_filenode(id))
        OR quote_ident(relname) <> (pg_identify_object(c.tableoid, id, 0)).name
        OR quote_ident(nspname) <> (pg_identify_object(c.tableoid, id, 0)).schema""";

  private static final String FOREIGN =
      "SELECT oid FROM pg_catalog.pg_class WHERE oid = ANY (?::text::oid[]) AND relkind = 'f'";

  private static final String MAY_SEE_FUNCTIONS =
      "SELECT 1 WHERE has_table_privilege('pg_catalog.pg_proc', 'SELECT')";

  /**
   * All but the server's own, by signature, since nothing shows which a query has called. Names are
   * hashed, since one that cannot be sent as UTF-8 would end the query.
   */
  private static final String FUNCTIONS =
      """
      SELECT ROW(hashtext(nspname), hashtext(proname), proargtypes)::text, hashtext(routine::text)
      FROM pg_catalog.pg_proc routine JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
      WHERE nspname !~ '^pg_'""";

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

  /** Compares the snapshot's definitions with the present ones. Ends the transaction. */
  static Dialect.Reading judge(Statement statement) throws SQLException {
    Connection connection = statement.getConnection();
    String relations = texts(statement.executeQuery(RELATIONS_READ)).iterator().next();
    Set<String> replaced = ask(connection, REPLACED, relations);
    Set<String> then = ask(connection, DEFINITIONS, relations);
    boolean foreign = !ask(connection, FOREIGN, relations).isEmpty();
    Map<String, String> functionsThen = functions(statement);
    connection.commit();
    // One that has gone was dropped only once its lock was released.
    boolean ofOneState =
        replaced.contains("0") && then.containsAll(ask(connection, DEFINITIONS, relations));
    boolean functionChanged =
        functions(statement).entrySet().stream()
            .anyMatch(
                now ->
                    !now.getValue()
                        .equals(functionsThen.getOrDefault(now.getKey(), now.getValue())));
    return new Dialect.Reading(ofOneState, functionChanged, foreign);
  }

  /** Some servers hide their functions' text, and must still be followed. */
  private static Map<String, String> functions(Statement statement) throws SQLException {
    Map<String, String> digests = new HashMap<>();
    if (!texts(statement.executeQuery(MAY_SEE_FUNCTIONS)).isEmpty()) {
      try (ResultSet each = statement.executeQuery(FUNCTIONS)) {
        while (each.next()) {
          digests.put(each.getString(1), each.getString(2));
        }
      }
    }
    return digests;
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
