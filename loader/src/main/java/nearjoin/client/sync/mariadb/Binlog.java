package nearjoin.client.sync.mariadb;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.ChangedKeys;
import nearjoin.client.sync.jdbc.OpenTransactions;
import nearjoin.client.sync.jdbc.Sql;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The binary log of MariaDB or MySQL.
 *
 * <p>A commit is in the log before snapshots see it. MariaDB says where a snapshot stands in the
 * log, so a reading ends there. MySQL does not, but lists the GTIDs that are logged and not yet
 * committed, so a reading waits for those.
 */
final class Binlog implements ChangeLog {
  private static final String VARIABLES =
      """
      SHOW GLOBAL VARIABLES WHERE Variable_name IN ('version', 'server_id', 'log_bin', 'binlog_format',
        'binlog_row_image', 'gtid_mode', 'log_slave_updates', 'log_replica_updates', 'gtid_slave_pos', 'wsrep_on',
        'log_bin_compress', 'binlog_transaction_compression', 'binlog_row_value_options', 'binlog_storage_engine',
        'information_schema_stats_expiry')""";

  private static final int FIRST_OFFSET = 4;

  /** More than a file has before its first transaction. */
  private static final int OPENING_EVENTS = 20;

  private static final Pattern OWNED_GTID = Pattern.compile("[^:#]+#[0-9]+");

  /** A place in the log. */
  record Place(String file, long offset) {}

  /**
   * A place in the log, and what must still hold for it to count.
   *
   * @param fileMillis when its file was begun, since a log that is reset uses the same names again
   * @param updated the table's {@link BinlogTable#lastUpdate}, as of some time after this place
   */
  private record Position(String life, long fileMillis, long updated, Place place) {
    static Position parse(String text) {
      List<String> words = List.of(text.split(" ", 4));
      // Earlier releases noted only the first of these.
      List<String> times = List.of((words.get(1) + "/0").split("/", -1));
      return new Position(
          words.get(0),
          Long.parseLong(times.get(0)),
          Long.parseLong(times.get(1)),
          new Place(words.get(3), Long.parseLong(words.get(2))));
    }

    String text() {
      return life + " " + fileMillis + "/" + updated + " " + place.offset + " " + place.file;
    }
  }

  private final Statement statement;
  private final Map<String, String> variables;
  private final boolean isMariaDb;
  private final BinlogTable table;
  private final BinlogConnector connector;
  private final String life;

  Binlog(Statement statement, Table named, BinlogConnector connector) throws SQLException {
    this.statement = statement;
    this.connector = connector;
    statement.execute("SET SESSION sql_select_limit = " + Long.MAX_VALUE);
    variables = byName(VARIABLES);
    isMariaDb = variable("version").contains("MariaDB");
    if (variables.containsKey("information_schema_stats_expiry")) {
      statement.execute("SET SESSION information_schema_stats_expiry = 0");
    }
    table = new BinlogTable(statement, named, variable("binlog_row_image").equals("FULL"));
    requireRowsInLog();
    refuseFilters();
    life = lifeOf(statement);
  }

  @Override
  public Optional<End> read(@Nullable String position, Listener listener)
      throws SQLException, InterruptedException {
    Position last = position == null ? null : Position.parse(position);
    long updatedBeforeEnd = table.lastUpdate();
    Place end = isMariaDb ? placeOfSnapshot() : endOnceCommitted();
    long updated = table.lastUpdate();
    boolean settled = !isMariaDb || awaitEarlierFiles(end);
    OptionalLong fileMillis = OptionalLong.empty();
    long bytes = 0;
    if (last != null && !last.life.equals(life)) {
      listener.lost(RESTARTED);
    } else if (last != null) {
      BinlogReading reading =
          new BinlogReading(table, last.place, OptionalLong.of(last.fileMillis), end, listener);
      fileMillis = reading.run(connector, variable("server_id"));
      bytes = reading.bytes();
      if (updatedBeforeEnd != 0 && updatedBeforeEnd != last.updated && !reading.metRows()) {
        listener.lost("the table was written, but the log shows no change");
      }
    }
    if (!settled && last != null && !listener.isLost()) {
      return Optional.of(new End(last.text(), bytes));
    } else if (!settled) {
      listener.lost("a commit in an earlier file of the log may still be waiting");
      return Optional.empty();
    }
    if (fileMillis.isEmpty()) {
      fileMillis =
          new BinlogReading(table, end, OptionalLong.empty(), end, new ChangedKeys())
              .run(connector, variable("server_id"));
    }
    if (fileMillis.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "The server's binary log cannot be read from its end.");
    }
    return Optional.of(
        new End(new Position(life, fileMillis.getAsLong(), updated, end).text(), bytes));
  }

  @Override
  public boolean isOfServer(Statement other) throws SQLException {
    return lifeOf(other).equals(life);
  }

  @Override
  public boolean canHold(List<String> key) {
    return table.key().canHold(key);
  }

  @Override
  public String sqlFor(List<List<String>> keys) {
    return table.key().sqlFor(keys);
  }

  @Override
  public boolean mayLackChanges() {
    return true;
  }

  private void requireRowsInLog() throws SQLException {
    require("log_bin", "ON");
    require("binlog_format", "ROW");
    require("gtid_mode", "ON");
    require("log_bin_compress", "OFF");
    require("binlog_transaction_compression", "OFF");
    require("binlog_row_value_options", "");
    require("binlog_storage_engine", "");
    // Otherwise a replica does not log what it is sent. MySQL has it on by default.
    if (!isMariaDb
        || !variable("gtid_slave_pos").isEmpty()
        || variable("wsrep_on").equals("ON")
        || !byName("SHOW GLOBAL STATUS LIKE 'Slaves_running'").containsValue("0")) {
      require("log_replica_updates", "ON");
      require("log_slave_updates", "ON");
    }
  }

  /** Of a server that has such a variable. */
  private void require(String name, String value) {
    if (!variables.getOrDefault(name, value).equalsIgnoreCase(value)) {
      throw ChangeLog.refusal("the server needs %s = '%s'".formatted(name, value));
    }
  }

  /** They judge a statement by its session's schema, so they can hide any table's truncation. */
  private void refuseFilters() throws SQLException {
    List<String> status = status();
    if (!status.get(2).isEmpty() || !status.get(3).isEmpty()) {
      throw ChangeLog.refusal("binlog_do_db or binlog_ignore_db may keep a change out of the log");
    }
  }

  private Place placeOfSnapshot() throws SQLException {
    statement.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
    Map<String, String> snapshot = byName("SHOW SESSION STATUS LIKE 'binlog_snapshot_%'");
    statement.execute("COMMIT");
    String file = snapshot.getOrDefault("binlog_snapshot_file", "");
    long offset = Long.parseLong(snapshot.getOrDefault("binlog_snapshot_position", ""));
    // A commit that ends after a rotation leaves its offset in the old file beside the new name.
    List<String> status = status();
    boolean beyondEnd = status.get(0).equals(file) && offset > Long.parseLong(status.get(1));
    return new Place(file, beyondEnd ? FIRST_OFFSET : offset);
  }

  /**
   * A rotation moves the snapshot's place to the new file, even past a commit that still waits.
   * Returns whether snapshots see all commits of the earlier files.
   */
  private boolean awaitEarlierFiles(Place end) throws SQLException, InterruptedException {
    OpenTransactions earlier = () -> followsAllCommits(end) ? Set.of() : Set.of(end.file);
    // Twice, since an idle server writes its checkpoint only after InnoDB's next flush.
    return OpenTransactions.awaitEnd(OpenTransactions.awaitEnd(earlier.list(), earlier), earlier)
        .isEmpty();
  }

  /** Commits end in order, and a checkpoint names its own file once all earlier ones have ended. */
  private boolean followsAllCommits(Place end) throws SQLException {
    String query =
        "SHOW BINLOG EVENTS IN '%s' LIMIT %d"
            .formatted(end.file.replace("'", "''"), OPENING_EVENTS);
    return Sql.rows(statement, query).stream()
        .anyMatch(
            event ->
                switch (event.get(2)) {
                  case "Gtid" -> Long.parseLong(event.get(1)) < end.offset;
                  case "Binlog_checkpoint" -> event.getLast().equals(end.file);
                  default -> false;
                });
  }

  private Place endOnceCommitted() throws SQLException, InterruptedException {
    List<String> status = status();
    if (!OpenTransactions.awaitEnd(committing(), this::committing).isEmpty()) {
      throw ChangeLog.unseenCommit();
    }
    return new Place(status.get(0), Long.parseLong(status.get(1)));
  }

  private Set<String> committing() throws SQLException {
    String owned = Sql.row(statement, "SELECT @@global.gtid_owned").getFirst();
    return OWNED_GTID.matcher(owned).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  /** The file, the offset, and the schemas that are logged and ignored. MySQL 8.2 renamed it. */
  private List<String> status() throws SQLException {
    boolean older = isMariaDb || variable("version").matches("(5|8\\.[01])\\..*");
    return Sql.row(statement, older ? "SHOW MASTER STATUS" : "SHOW BINARY LOG STATUS");
  }

  /**
   * The server, the settings by which it writes values, and when it started. It counts its uptime
   * to the start of the statement, so the difference does not waver.
   */
  private String lifeOf(Statement asked) throws SQLException {
    String query =
        """
      SELECT CONCAT_WS('/', @@server_id, CRC32(CONCAT(@@hostname, @@datadir, @@time_zone, @@sql_mode)),
        UNIX_TIMESTAMP() - CAST(variable_value AS SIGNED))
      FROM %s.global_status WHERE variable_name = 'Uptime' LIMIT 1"""
            .formatted(isMariaDb ? "information_schema" : "performance_schema");
    return Sql.row(asked, query).getFirst();
  }

  private String variable(String name) {
    return variables.getOrDefault(name, "");
  }

  private Map<String, String> byName(String query) throws SQLException {
    return Sql.rows(statement, query).stream()
        .collect(Collectors.toMap(row -> row.getFirst().toLowerCase(Locale.ROOT), List::getLast));
  }
}
