package nearjoin.client.sync.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.Sql;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A logical replication slot, and the publication of the same name that chooses its table. Places
 * in the log are numbers of bytes from its start.
 */
public record PostgresSlot(Statement statement, String name) {
  /** A missing right, or a read-only transaction. */
  private static final String DENIED = "42501|25006";

  /** The server gathers all of a reading before it sends any. It stops at the next commit. */
  private static final int MAX_MESSAGES = 2_000_000;

  /** A message has the whole row, also the columns that are left out for their size. */
  private static final int MAX_MESSAGE_BYTES = 600_000;

  private static final int FETCH_MESSAGES = 100;

  private static final String THE_SLOT =
      " FROM pg_catalog.pg_replication_slots slot WHERE slot_name = ?";

  /** Only newer servers have the last column, so it is read through JSON. */
  private static final String KEEPS =
      " AND confirmed_flush_lsn <= ?::pg_lsn AND wal_status <> 'lost' AND to_jsonb(slot) ->> 'invalidation_reason' IS NULL";

  /** A limit of 0 is none. */
  private static final String LIMITS =
      """
      SELECT set_config('lock_timeout', ?, true), set_config('bytea_output', 'hex', true),
        set_config(name, coalesce(least(nullif(setting::int, 0), nullif(?::int, 0)), 0)::text, true)
      FROM pg_catalog.pg_settings WHERE name = 'statement_timeout'""";

  private static final String PUBLISHED =
      """
      SELECT class.oid
      FROM pg_catalog.pg_publication_tables member JOIN pg_catalog.pg_publication USING (pubname)
        JOIN pg_catalog.pg_namespace space ON nspname = schemaname
        JOIN pg_catalog.pg_class class ON relnamespace = space.oid AND relname = tablename
      WHERE pubname = ? AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
        AND to_jsonb(member) ->> 'rowfilter' IS NULL""";

  private static final String PUBLICATION =
      """
      SELECT ROW(whole.oid, whole.xmin, member.oid, member.xmin)::text
      FROM pg_catalog.pg_publication whole
        LEFT JOIN pg_catalog.pg_publication_rel member ON prpubid = whole.oid
      WHERE pubname = ? ORDER BY 1""";

  private interface Work<T> {
    T run() throws SQLException;
  }

  /** Sees to it that the publication has every change of these tables, and of no other. */
  void publish(String table, Set<String> oids, Duration patience) throws SQLException {
    if (oids.equals(Set.copyOf(Sql.column(statement, PUBLISHED, name)))
        && !publication().isEmpty()) {
      return;
    }
    String create =
        (publication().isEmpty() ? "" : dropPublication() + "; ")
            + "CREATE PUBLICATION %s FOR TABLE %s"
                .formatted(Dialect.quoted(statement, name), table);
    try {
      var _ = limited(patience, () -> statement.execute(create));
    } catch (SQLException e) {
      if (!isDenied(e)) {
        throw e;
      }
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "This user may not publish the table's changes. Have its owner run: " + create,
          e);
    }
  }

  /** Facts that differ after any edit of the publication, even one that was undone. */
  List<String> publication() throws SQLException {
    return Sql.column(statement, PUBLICATION, name);
  }

  boolean exists() throws SQLException {
    return !Sql.rows(statement, "SELECT 1" + THE_SLOT, name).isEmpty();
  }

  /** Whether it has all changes from this place on. */
  boolean keeps(long place) throws SQLException {
    return !Sql.rows(statement, "SELECT 1" + THE_SLOT + KEEPS, name, lsn(place)).isEmpty();
  }

  /** How much of the log the server may not delete. An open transaction makes it grow. */
  long keptBytes() throws SQLException {
    String query = "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)" + THE_SLOT;
    return Long.parseLong(Sql.row(statement, query, name).getFirst());
  }

  /** Waits for the transactions that are open, and returns where the new slot's changes begin. */
  long recreate(Duration patience) throws SQLException {
    var _ = dropSlot();
    String create =
        "SELECT lsn - '0/0' FROM pg_catalog.pg_create_logical_replication_slot(?, 'pgoutput')";
    return Long.parseLong(limited(patience, () -> Sql.row(statement, create, name)).getFirst());
  }

  void advance(long to) throws SQLException {
    String advance =
        "SELECT pg_catalog.pg_replication_slot_advance(slot_name, ?::pg_lsn)"
            + THE_SLOT
            + " AND confirmed_flush_lsn < ?::pg_lsn";
    var _ = limited(Duration.ZERO, () -> Sql.rows(statement, advance, lsn(to), name, lsn(to)));
  }

  /**
   * Shows each message, with its transaction, of the commits that begin before a place. The slot
   * does not move. False if they were too many to show them all.
   */
  boolean peek(long upTo, BiConsumer<String, byte[]> viewer) throws SQLException {
    String query =
        """
        SELECT xid, substring(data FOR %d) FROM pg_catalog.pg_logical_slot_peek_binary_changes(
          ?, ?::pg_lsn, %d, 'proto_version', '1', 'publication_names', ?)"""
            .formatted(MAX_MESSAGE_BYTES, MAX_MESSAGES);
    return limited(
        Duration.ZERO,
        () -> {
          long messages = 0;
          try (PreparedStatement peek = Sql.prepare(statement, query, name, lsn(upTo), name)) {
            peek.setFetchSize(FETCH_MESSAGES);
            for (ResultSet each = peek.executeQuery(); each.next(); messages++) {
              viewer.accept(each.getString(1), each.getBytes(2));
            }
          }
          return messages < MAX_MESSAGES;
        });
  }

  /**
   * Drops both, and returns what is left for the operator to do. A publication alone does not show
   * that the slot was on this server, since a dump copies it.
   */
  public List<String> drop() throws SQLException {
    if (!dropSlot()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "This server has no such slot."
              + (publication().isEmpty()
                  ? ""
                  : " To remove its publication, run: " + dropPublication()));
    }
    return unpublish().stream().toList();
  }

  /** Drops the publication, or returns how its owner can. */
  Optional<String> unpublish() throws SQLException {
    try {
      if (!publication().isEmpty()) {
        statement.execute(dropPublication());
      }
      return Optional.empty();
    } catch (SQLException e) {
      if (!isDenied(e)) {
        throw e;
      }
      return Optional.of(
          "The publication stays, and can make the server refuse updates of the table. Have its owner run: "
              + dropPublication());
    }
  }

  /** False if there is none. */
  private boolean dropSlot() throws SQLException {
    return !Sql.rows(
            statement, "SELECT pg_catalog.pg_drop_replication_slot(slot_name)" + THE_SLOT, name)
        .isEmpty();
  }

  /**
   * Has the server give up before the connection does, which is then still there for a way out. The
   * transaction keeps the limits from a pool's other users, and lets the driver fetch in parts.
   */
  private <T> T limited(Duration forLocks, Work<T> work) throws SQLException {
    Connection connection = statement.getConnection();
    connection.setAutoCommit(false);
    try {
      var _ =
          Sql.row(
              statement,
              LIMITS,
              Long.toString(forLocks.toMillis()),
              Integer.toString(connection.getNetworkTimeout() / 2));
      T result = work.run();
      connection.commit();
      return result;
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  private static boolean isDenied(SQLException failure) {
    return String.valueOf(failure.getSQLState()).matches(DENIED);
  }

  private String dropPublication() throws SQLException {
    return "DROP PUBLICATION IF EXISTS " + Dialect.quoted(statement, name);
  }

  private static String lsn(long place) {
    return "%X/%X".formatted(place >>> Integer.SIZE, (int) place);
  }
}
