package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import nearjoin.cli.Cli;
import nearjoin.cli.records.RandomChanges.KeyType;
import nearjoin.records.sources.Checkpoint;
import nearjoin.records.sources.GoodPass;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code sync --follow} does with any version of PostgreSQL. */
abstract class FollowPostgresContract extends FollowContract {
  static final String PASSWORD = "correct horse";
  private static final String DROP_SLOTS =
      "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
  private static final String SKIP_LOG =
      "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn()) FROM pg_replication_slots";

  abstract PostgresServer server();

  @Override
  public Connection connect() throws SQLException {
    return DriverManager.getConnection(server().url(), "clerk", PASSWORD);
  }

  @Override
  public Map<String, Object> login(Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("password"), PASSWORD);
    return Map.of("database", server().url(), "user", "clerk", "password_file", file.toString());
  }

  @Override
  public void kill() throws Exception {
    server().stop();
  }

  @Override
  public void revive() throws Exception {
    server().start();
  }

  @Override
  void clear() throws SQLException {
    execute(
        DROP_SLOTS,
        "DROP SCHEMA public CASCADE",
        "CREATE SCHEMA public",
        "GRANT USAGE ON SCHEMA public TO public",
        value(
            "SELECT coalesce('DROP PUBLICATION ' || string_agg(pubname, ', '), 'SELECT') FROM pg_publication"));
  }

  @Override
  String lenientMode() {
    return "SELECT";
  }

  @Override
  List<KeyType> keyTypes() {
    return List.of(
        KeyType.of("char(8)", "'a\t'", "'b\r'", "'c\u3000'", "' d'", "'007'"),
        KeyType.of("text COLLATE \"C\"", "'a '", "'A'", "'00 12'", "'é/%'", "'000'"),
        KeyType.of("numeric", "1.50", "2", "0.0", "'NaN'", "-7"),
        KeyType.of(
            "timestamp", "'infinity'", "'0044-03-15 BC'", "'2020-01-01 10:00:00.5'", "'epoch'"));
  }

  /** The server offers no way, so the office is given a position that lies past the change. */
  @Override
  void changeUnlogged() throws SQLException {
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
    Checkpoint last = office.sources.log(name()).checkpoint();
    String later =
        last.position().replaceFirst("[0-9]+$", value("SELECT pg_current_wal_flush_lsn() - '0/0'"));
    var skipping =
        new Checkpoint(
            later,
            last.options(),
            last.owner(),
            last.mark(),
            last.sequence(),
            last.records(),
            last.paddings(),
            0,
            0);
    office.sources.passed(
        name(), new GoodPass("", 0, null, List.of(), null, null, skipping, 0L, false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      uuid | 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11' | gen_random_uuid()
      bytea | '\\x00ff' | '\\x5c78'
      timestamp | '2020-01-01 10:00:00.5' | 'infinity'
      text | 'a\\' | '\\''b'
      kind | 'sale' | 'gift'
      code | 'ab' | 'cd'
      """)
  void findsRowsByKeysOfItsOwnTypes(String type, String first, String second) throws Exception {
    execute(
        "CREATE TYPE kind AS ENUM ('sale', 'gift')",
        "CREATE DOMAIN code AS varchar(2) CHECK (VALUE <> '')");
    followsAKeyOf(type, first, second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatWaitsForAStandbyIsNotPassedOver(boolean positionIsLost) throws Exception {
    fullPass("no position");
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> commit;
      try {
        execute("ALTER SYSTEM SET synchronous_standby_names = 'away'", "SELECT pg_reload_conf()");
        TestCluster.await(
            "the setting holds", () -> value("SHOW synchronous_standby_names").equals("away"));
        // The checkpointer tells the other processes of it.
        execute("CHECKPOINT");
        commit =
            thread.submit(
                () -> {
                  execute("UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
                  return null;
                });
        TestCluster.await(
            "the commit waits",
            () ->
                value(
                        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'UPDATE%'")
                    .equals("1"));
        if (positionIsLost) {
          execute(SKIP_LOG);
          fullPass("no longer has the log");
          fullPass("open transactions");
        } else {
          assertThat(sync().err()).contains("queries do not see it yet");
        }
      } finally {
        execute("ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()");
      }
      commit.get();
    }
    sync().succeeded();
    assertThat(office.records().get("1")).contains("Bo");
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void aSlotThatWasDroppedOrHasLostItsLogIsMadeAgain() throws Exception {
    fullPass("no position");
    execute("DELETE FROM deeds WHERE id = '1'", DROP_SLOTS);
    fullPass("no longer has the log");
    try {
      execute(
          "DELETE FROM deeds WHERE id = '2'",
          "ALTER SYSTEM SET max_slot_wal_keep_size = 0",
          "SELECT pg_reload_conf()");
      TestCluster.await(
          "the slot is lost",
          () -> {
            execute("SELECT txid_current()", "SELECT pg_switch_wal()", "CHECKPOINT");
            return value("SELECT wal_status FROM pg_replication_slots").equals("lost");
          });
    } finally {
      execute("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
    }
    fullPass("no longer has the log");
    assertThat(office.records()).doesNotContainKeys("1", "2");
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void aRowThatTheLogCannotSendDoesNotBlockTheSlot() throws Exception {
    execute("CREATE DATABASE older ENCODING 'WIN1252' TEMPLATE template0");
    String url = server().url().replaceFirst("postgres$", "older");
    source.putAll(Map.of("database", url, "exclude", "note"));
    try (Connection older = DriverManager.getConnection(url, "clerk", PASSWORD);
        Statement statement = older.createStatement()) {
      statement.execute("CREATE TABLE deeds (id text PRIMARY KEY, note text)");
      fullPass("no position");
      statement.execute("INSERT INTO deeds VALUES ('1', chr(129))");
      fullPass("could not be decoded");
      statement.execute("INSERT INTO deeds VALUES ('€2', '')");
    }
    assertThat(passOfChanges()).isOne();
    assertThat(office.records()).containsOnlyKeys("1", "€2");
  }

  @Test
  void fullPassesGoOnWhileAnOpenTransactionDelaysTheSlot() throws Exception {
    try (Connection slow = connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("DELETE FROM deeds WHERE id = '1'");
      fullPass("open transactions");
      slow.commit();
    }
    fullPass("no position");
    assertThat(passOfChanges()).isZero();
    assertThat(office.records()).hasSize(19);
  }

  @Test
  void followsPartitionsCascadesAndRenamedLabels() throws Exception {
    execute(
        "CREATE TYPE kind AS ENUM ('sale', 'gift')",
        "CREATE TABLE lots (id int PRIMARY KEY, kind kind, deed text REFERENCES deeds ON DELETE CASCADE) PARTITION BY RANGE (id)",
        "CREATE TABLE low PARTITION OF lots FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE high (deed text, kind kind, id int PRIMARY KEY)",
        "INSERT INTO high VALUES ('9', 'gift', 19)",
        "INSERT INTO lots SELECT n, 'sale', n FROM generate_series(1, 8) n");
    source.put("table", "lots");
    fullPass("no position");
    execute("ALTER TABLE lots ATTACH PARTITION high FOR VALUES FROM (10) TO (20)");
    fullPass("definition");
    execute(
        "UPDATE lots SET id = 11 WHERE id = 1",
        "DELETE FROM deeds WHERE id = '2'",
        "VACUUM (FREEZE, ANALYZE)");
    assertThat(passOfChanges()).isOne();
    execute("ALTER TYPE kind RENAME VALUE 'gift' TO 'grant'");
    fullPass("definition");
    assertThat(office.records().get("19")).contains("grant");
  }

  @Test
  void aPublicationThatWasNarrowedForAWhileMeansAFullPass() throws Exception {
    fullPass("no position");
    String alter = "ALTER PUBLICATION " + value("SELECT pubname FROM pg_publication");
    execute(
        alter + " SET (publish = 'insert')",
        "DELETE FROM deeds WHERE id = '1'",
        alter + " SET (publish = 'insert, update, delete, truncate')");
    fullPass("definition");
    assertThat(office.records()).doesNotContainKey("1");
  }

  @Test
  void needsTheIdInTheReplicaIdentityAndLeavesOtherTablesWritable() throws Exception {
    execute(
        "CREATE UNLOGGED TABLE drafts (id int PRIMARY KEY)",
        "CREATE TABLE loose AS SELECT * FROM deeds");
    refuses("drafts", "unlogged");
    refuses("loose", "REPLICA IDENTITY");
    execute("UPDATE loose SET owner = 'Bo'", "ALTER TABLE loose REPLICA IDENTITY FULL");
    fullPass("no position");
    execute("UPDATE loose SET id = 'new' WHERE id = '1'");
    assertThat(passOfChanges()).isOne();
  }

  @Test
  void aReaderIsToldWhatTheOwnerMustRun() throws Exception {
    execute(
        "CREATE ROLE reader LOGIN REPLICATION PASSWORD '" + PASSWORD + "'",
        "GRANT SELECT ON deeds TO reader");
    source.put("user", "reader");
    String said = sync().json().at("/sources/0/error/message").asText();
    assertThat(office.sources.log(name()).slot()).isNull();
    execute(said.substring(said.indexOf("CREATE PUBLICATION")));
    fullPass("no position");
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
    assertThat(passOfChanges()).isOne();
    assertThat(sync("--forget", name()).succeeded().err()).contains("DROP PUBLICATION");
    assertThat(value("SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
  }

  @Test
  void aSlotThatIsLeftBehindShowsUntilItIsDropped() throws Exception {
    fullPass("no position");
    String old = name();
    String slot = value("SELECT slot_name FROM pg_replication_slots");
    assertThat(office.sources.problem()).isEmpty();
    source.putAll(Map.of("table", "public.deeds", "follow", false, "replaces", old));
    sync().succeeded();
    assertThat(office.sources.problem().orElseThrow()).contains(slot, "--forget " + old);

    Cli.Outcome refused = atOffice("--forget", old);
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains(slot, "--database");
    atOffice(
            "--forget",
            old,
            "--database",
            server().url(),
            "--user",
            "clerk",
            "--password-file",
            source.get("password_file"))
        .succeeded();
    assertThat(
            value(
                "SELECT (SELECT count(*) FROM pg_replication_slots) + count(*) FROM pg_publication"))
        .isEqualTo("0");
    assertThat(office.sources.problem()).isEmpty();
    assertThat(office.records()).hasSize(20);
  }

  @Test
  void aTransactionThatIsOpenAsItsTableIsPublishedCounts() throws Exception {
    fullPass("no position");
    execute(
        "ALTER TABLE deeds RENAME TO former",
        "CREATE TABLE deeds (LIKE former INCLUDING ALL)",
        "INSERT INTO deeds TABLE former");
    try (Connection slow = connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("DELETE FROM deeds WHERE id = '1'");
      sync().succeeded();
      slow.commit();
    }
    sync().succeeded();
    assertThat(office.records()).doesNotContainKey("1");
  }

  @Test
  void aSlotThatStayedWithARenamedDatabaseIsMadeAgain() throws Exception {
    execute("CREATE DATABASE live TEMPLATE postgres");
    source.put("database", server().url().replaceFirst("postgres$", "live"));
    fullPass("no position");
    execute("ALTER DATABASE live RENAME TO former", "CREATE DATABASE live TEMPLATE former");
    sync().succeeded();
    assertThat(passOfChanges()).isZero();
    assertThat(value("SELECT database FROM pg_replication_slots")).isEqualTo("live");
  }

  /** The server raises a timeout's error in place of the move, since a real one rests on timing. */
  @Test
  void aSlotThatCannotBeMovedInTimeIsMadeAgain() throws Exception {
    execute("CREATE DATABASE slow TEMPLATE postgres");
    String url = server().url().replaceFirst("postgres$", "slow");
    source.put("database", url);
    fullPass("no position");
    try (Connection slow = DriverManager.getConnection(url, "clerk", PASSWORD);
        Statement statement = slow.createStatement()) {
      statement.execute("DELETE FROM deeds WHERE id = '1'");
      assertThat(passOfChanges()).isZero();
      statement.execute(
          """
          ALTER FUNCTION pg_catalog.pg_replication_slot_advance RENAME TO former;
          CREATE FUNCTION pg_catalog.pg_replication_slot_advance(
            slot_name name, upto_lsn pg_lsn, OUT slot_name name, OUT end_lsn pg_lsn)
          LANGUAGE sql AS 'SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60); SELECT $1, $2'""");
    }
    String before = value("SELECT pg_current_wal_lsn()");
    fullPass("canceling statement");
    assertThat(value("SELECT restart_lsn >= '" + before + "' FROM pg_replication_slots"))
        .isEqualTo("t");
  }

  @Test
  void aPassThatCannotUseItsPositionLetsTheOldLogGo() throws Exception {
    fullPass("no position");
    execute("DELETE FROM deeds WHERE id = '1'");
    String before = value("SELECT pg_current_wal_lsn()");
    kill();
    revive();
    fullPass("restarted");
    assertThat(value("SELECT restart_lsn >= '" + before + "' FROM pg_replication_slots"))
        .isEqualTo("t");
  }

  @Test
  void theLagHasWhatAnOpenTransactionMakesTheSlotKeep() throws Exception {
    fullPass("no position");
    try (Connection slow = connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("CREATE TABLE drafts (id int)");
      execute("CREATE TABLE visits AS SELECT generate_series(1, 30000)");
      for (int pass = 0; pass < 3; pass++) {
        assertThat(passOfChanges()).isZero();
      }
      assertThat(office.sources.lags().get(name()).bytes()).isGreaterThan(1_000_000);
    }
  }

  @Test
  void anAsynchronousCommitCountsAtOnce() throws Exception {
    fullPass("no position");
    for (int id = 1; id <= 5; id++) {
      execute(
          "SET synchronous_commit = off", "UPDATE deeds SET owner = 'Bo' WHERE id = '" + id + "'");

      assertThat(passOfChanges()).isOne();
    }
  }

  @Test
  void aReadOnlyUserIsToldWhatTheOwnerMustRun() throws Exception {
    source.put("database", server().url() + "?options=-c%20default_transaction_read_only=on");
    assertThat(sync().err()).contains("Have its owner run: CREATE PUBLICATION");
  }

  @Test
  void aPublicationAloneDoesNotPassForADroppedSlot() throws Exception {
    fullPass("no position");
    execute(DROP_SLOTS);
    assertThat(sync("--forget", name()).err())
        .contains("no such slot", "DROP PUBLICATION", "--keep-slot");
  }

  @Test
  void aTableThatLosesItsIdentityIsPublishedNoMore() throws Exception {
    fullPass("no position");
    execute("ALTER TABLE deeds DROP CONSTRAINT deeds_pkey");
    refuses("deeds", "REPLICA IDENTITY");
    assertThat(value("DELETE FROM deeds WHERE id = '1' RETURNING id")).isEqualTo("1");
  }

  @Test
  void aPartitionMayLieInASchemaThatTheUserCannotUse() throws Exception {
    execute(
        "CREATE ROLE guest LOGIN REPLICATION PASSWORD '" + PASSWORD + "'",
        "CREATE SCHEMA closed",
        "CREATE TABLE lots (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE closed.rest PARTITION OF lots DEFAULT",
        "GRANT SELECT ON lots TO guest");
    source.putAll(Map.of("user", "guest", "table", "lots"));
    String said = sync().json().at("/sources/0/error/message").asText();
    execute(said.substring(said.indexOf("CREATE PUBLICATION")));
    fullPass("no position");
    execute("INSERT INTO lots VALUES (1)");
    assertThat(passOfChanges()).isOne();
  }

  private String name() {
    return office.sources.sources().getFirst().name();
  }
}
