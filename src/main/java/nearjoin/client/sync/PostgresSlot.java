package nearjoin.client.sync;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A logical replication slot, and the publication of the same name that chooses its table. Places
 * in the log are numbers of bytes from its start.
 */
record PostgresSlot(Statement statement, String name) {
  private static final String DENIED = "42501";

  /** The server gathers all of a reading before it sends any. It stops at the next commit. */
  private static final int MAX_MESSAGES = 2_000_000;

  /** A message has the whole row, also the columns that are left out for their size. */
  private static final int MAX_MESSAGE_BYTES = 600_000;

  private static final int FETCH_MESSAGES = 100;

  /** Only newer servers have these columns, so they are read through JSON. */
  private static final String STATE =
      """
      SELECT confirmed_flush_lsn - '0/0',
        wal_status = 'lost' OR to_jsonb(slot) ->> 'invalidation_reason' IS NOT NULL
      FROM pg_catalog.pg_replication_slots slot WHERE slot_name = ?""";

  private static final String PUBLISHED =
      """
      SELECT format('%I.%I', schemaname, tablename)::regclass::oid
      FROM pg_catalog.pg_publication_tables member JOIN pg_catalog.pg_publication USING (pubname)
      WHERE pubname = ? AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot
        AND to_jsonb(member) ->> 'rowfilter' IS NULL""";

  private static final String PUBLICATION =
      """
      SELECT ROW(whole.oid, whole.xmin, member.oid, member.xmin)::text
      FROM pg_catalog.pg_publication whole
        LEFT JOIN pg_catalog.pg_publication_rel member ON prpubid = whole.oid
      WHERE pubname = ? ORDER BY 1""";

  /** Sees to it that the publication has every change of these tables, and of no other. */
  void publish(String table, Set<String> oids) throws SQLException {
    if (oids.equals(Set.copyOf(Sql.column(statement, PUBLISHED, name)))
        && !publication().isEmpty()) {
      return;
    }
    String create =
        (publication().isEmpty() ? "" : dropPublication() + "; ")
            + "CREATE PUBLICATION %s FOR TABLE %s"
                .formatted(Dialect.quoted(statement, name), table);
    try {
      statement.execute(create);
    } catch (SQLException e) {
      if (!DENIED.equals(e.getSQLState())) {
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

  /** Where its changes begin. Empty if there is no slot; one that has lost its log is dropped. */
  OptionalLong start() throws SQLException {
    List<List<String>> found = Sql.rows(statement, STATE, name);
    if (found.isEmpty()) {
      return OptionalLong.empty();
    } else if (found.getFirst().get(1).equals("t")) {
      dropSlot();
      return OptionalLong.empty();
    } else if (found.getFirst().getFirst().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "Another session is still making the replication slot " + name + ".");
    }
    return OptionalLong.of(Long.parseLong(found.getFirst().getFirst()));
  }

  /** Waits for the transactions that are open, as long as {@code lock_timeout} allows. */
  void create() throws SQLException {
    var _ =
        Sql.row(
            statement, "SELECT pg_catalog.pg_create_logical_replication_slot(?, 'pgoutput')", name);
  }

  void advance(long to) throws SQLException {
    var _ =
        Sql.row(
            statement,
            "SELECT pg_catalog.pg_replication_slot_advance(?, ?::pg_lsn)",
            name,
            lsn(to));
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
    long messages = 0;
    // Outside a transaction, the driver would read all messages into memory.
    statement.getConnection().setAutoCommit(false);
    try (PreparedStatement peek = Sql.prepare(statement, query, name, lsn(upTo), name)) {
      peek.setFetchSize(FETCH_MESSAGES);
      for (ResultSet each = peek.executeQuery(); each.next(); messages++) {
        viewer.accept(each.getString(1), each.getBytes(2));
      }
    } finally {
      if (!statement.getConnection().isClosed()) {
        statement.getConnection().rollback();
        statement.getConnection().setAutoCommit(true);
      }
    }
    return messages < MAX_MESSAGES;
  }

  /** Drops both, and returns what is left for the operator to do. */
  List<String> drop() throws SQLException {
    if (!Sql.rows(statement, STATE, name).isEmpty()) {
      dropSlot();
    } else if (publication().isEmpty()
        || Sql.row(statement, "SELECT pg_is_in_recovery()").contains("t")) {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "This server has no such slot.");
    }
    try {
      statement.execute(dropPublication());
      return List.of();
    } catch (SQLException e) {
      if (!DENIED.equals(e.getSQLState())) {
        throw e;
      }
      return List.of(
          "The publication stays, and keeps no log. Its owner can run: " + dropPublication());
    }
  }

  private void dropSlot() throws SQLException {
    var _ = Sql.row(statement, "SELECT pg_catalog.pg_drop_replication_slot(?)", name);
  }

  private String dropPublication() throws SQLException {
    return "DROP PUBLICATION IF EXISTS " + Dialect.quoted(statement, name);
  }

  private static String lsn(long place) {
    return "%X/%X".formatted(place >>> Integer.SIZE, (int) place);
  }
}
