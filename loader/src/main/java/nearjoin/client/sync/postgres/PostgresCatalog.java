package nearjoin.client.sync.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL reads rows as of the transaction's snapshot, but always under the newest definitions.
 * So a table that was truncated and refilled, rewritten or swapped since the snapshot looks empty.
 * So does one that was filled since, if a renamed schema or a replaced function now leads to it.
 */
public final class PostgresCatalog {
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
      "SELECT oid::regclass FROM pg_catalog.pg_class WHERE oid = ANY (?::text::oid[]) AND relkind = 'f'";

  /** Only this wrapper is known to keep its remote locks until the local transaction ends. */
  private static final String LOCKABLE =
      """
      SELECT ftrelid::regclass FROM pg_catalog.pg_foreign_table
        JOIN pg_catalog.pg_foreign_server far ON far.oid = ftserver
        JOIN pg_catalog.pg_foreign_data_wrapper way ON way.oid = srvfdw
      WHERE ftrelid = ANY (?::text::oid[]) AND fdwhandler::regproc::text ~ '(^|[.])postgres_fdw_handler$'""";

  private static final String DBLINK =
      "SELECT 1 FROM pg_catalog.pg_extension WHERE extname = 'dblink'";

  private static final String PLAIN_TABLE =
      "SELECT 1 FROM pg_catalog.pg_class WHERE oid = to_regclass(?) AND relkind IN ('r', 'p', 'm')";

  private static final String FOREIGN_TABLE =
      "SELECT 1 FROM pg_catalog.pg_class WHERE oid = to_regclass(?) AND relkind = 'f'";

  private static final String MAY_SEE_FUNCTIONS =
      "SELECT 1 WHERE has_table_privilege('pg_catalog.pg_proc', 'SELECT')";

  /**
   * All but the server's own, since nothing shows which a query has called. They go by name alone,
   * as another schema or signature may take a call over. The xmin also shows one that was replaced
   * and put back. A name that cannot be sent as UTF-8 would end the query.
   */
  private static final String FUNCTIONS =
      """
      SELECT CASE WHEN getdatabaseencoding() = 'UTF8' THEN proname::text
          ELSE encode(convert_to(proname, getdatabaseencoding()), 'escape') END,
        sum(hashtext(ROW(nspname, routine.oid, routine.xmin)::text))
      FROM pg_catalog.pg_proc routine JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
      WHERE nspname !~ '^pg_' GROUP BY proname""";

  private static final String IF_FUNCTIONS_STAY =
      "If no function that this source calls is replaced during a pass, add --trust-functions.";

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

  static boolean isPlainTable(Statement statement, From from) throws SQLException {
    return !from.isQuery() && !ask(statement.getConnection(), PLAIN_TABLE, from.sql()).isEmpty();
  }

  private static boolean isForeignTable(Statement statement, From from) throws SQLException {
    return !from.isQuery() && !ask(statement.getConnection(), FOREIGN_TABLE, from.sql()).isEmpty();
  }

  /** A plain table may have foreign partitions. */
  public static boolean mayReadLockableTables(Statement statement, From from) throws SQLException {
    statement.execute("SELECT FROM " + from.sql() + " source LIMIT 0");
    return !isPlainTable(statement, from) || !lockableTables(statement).isEmpty();
  }

  /** The names, as SQL, of the tables of {@code postgres_fdw} that the transaction has named. */
  public static Set<String> lockableTables(Statement statement) throws SQLException {
    return ask(statement.getConnection(), LOCKABLE, relationsRead(statement));
  }

  private static String relationsRead(Statement statement) throws SQLException {
    return texts(statement.executeQuery(RELATIONS_READ)).iterator().next();
  }

  /**
   * Compares the snapshot's definitions with the present ones. Ends the transaction.
   *
   * @param computed whether the rows may come from functions
   * @param trustFunctions whether none that the source calls is replaced during a pass
   */
  static Dialect.Reading judge(
      Statement statement,
      From from,
      boolean computed,
      PostgresOptions options,
      boolean trustFunctions)
      throws SQLException {
    Connection connection = statement.getConnection();
    String relations = relationsRead(statement);
    Set<String> foreign = ask(connection, FOREIGN, relations);
    // A foreign table has no query or policy that could call it.
    boolean dblink =
        computed
            && !isForeignTable(statement, from)
            && !texts(statement.executeQuery(DBLINK)).isEmpty();
    boolean remote = dblink || !foreign.isEmpty();
    if (!options.trustRemoteTables()) {
      if (dblink) {
        throw unguarded("may read another database through dblink");
      } else if (remote && !ask(connection, LOCKABLE, relations).containsAll(foreign)) {
        throw unguarded("reads a foreign table whose wrapper holds no locks");
      } else if (remote && !options.remoteTables()) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            """
            This source reads a foreign table, so nothing was changed. A remote table can look empty \
            while it is refilled. Follow the remote database itself, or add --remote-tables, under which \
            a refill waits for the pass.""");
      }
    }
    Set<String> replaced = ask(connection, REPLACED, relations);
    Set<String> then = ask(connection, DEFINITIONS, relations);
    Map<String, String> functionsThen =
        computed && !trustFunctions ? functions(statement) : Map.of();
    connection.commit();
    // One that has gone was dropped only once its lock was released.
    boolean ofOneState =
        replaced.contains("0") && then.containsAll(ask(connection, DEFINITIONS, relations));
    return new Dialect.Reading(
        ofOneState ? replacedFunction(statement, functionsThen) : Dialect.Reading.CHANGED,
        remote,
        foreign);
  }

  /** No number of readings shows that such a source was whole, since each may have met a refill. */
  public static NearjoinException unguarded(String how) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        This source %s, so nothing was changed. A remote table can look empty while it is refilled, \
        and nothing shows that here. Follow the remote database itself, or if it reads no table that \
        is truncated or replaced during a pass, add --trust-remote-tables."""
            .formatted(how));
  }

  private static @Nullable String replacedFunction(Statement statement, Map<String, String> then)
      throws SQLException {
    if (then.isEmpty()) {
      return null;
    }
    return functions(statement).entrySet().stream()
        .filter(now -> !now.getValue().equals(then.getOrDefault(now.getKey(), now.getValue())))
        .findAny()
        .map(
            now ->
                "The database changed each time that it was read, last in its function %s. %s"
                    .formatted(now.getKey(), IF_FUNCTIONS_STAY))
        .orElse(null);
  }

  private static Map<String, String> functions(Statement statement) throws SQLException {
    if (texts(statement.executeQuery(MAY_SEE_FUNCTIONS)).isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "This user may not read pg_proc, so a function that is replaced during a pass would go unseen. Nothing was changed. "
              + IF_FUNCTIONS_STAY);
    }
    Map<String, String> digests = new HashMap<>();
    try (ResultSet each = statement.executeQuery(FUNCTIONS)) {
      while (each.next()) {
        digests.put(each.getString(1), each.getString(2));
      }
    }
    return digests;
  }

  private static Set<String> ask(Connection connection, String query, String parameter)
      throws SQLException {
    try (PreparedStatement prepared = connection.prepareStatement(query)) {
      prepared.setString(1, parameter);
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
