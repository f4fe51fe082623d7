package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.records.RandomChanges.KeyType;
import nearjoin.client.ClusterClient;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code sync --follow} does with the binary log of either MariaDB or MySQL. */
abstract class FollowBinlogContract extends FollowContract {
  abstract BinlogServer server();

  abstract String resetLog();

  @Override
  public Connection connect() throws SQLException {
    return server().connect();
  }

  @Override
  public Map<String, Object> login(Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("password"), BinlogServer.PASSWORD);
    return Map.of(
        "database",
        server().url(),
        "driver",
        server().jar.toString(),
        "user",
        BinlogServer.USER,
        "password_file",
        file.toString());
  }

  @Override
  public void kill() throws InterruptedException {
    server().kill();
  }

  @Override
  public void revive() throws Exception {
    server().start();
  }

  @Override
  void clear() throws SQLException {
    execute("DROP DATABASE registry", "CREATE DATABASE registry");
  }

  @Override
  String lenientMode() {
    return "SET sql_mode = ALLOW_INVALID_DATES";
  }

  @Override
  List<KeyType> keyTypes() {
    return List.of(
        KeyType.of("varchar(9) CHARACTER SET cp932", "x'fa4a'", "x'ed40'", "x'8755'", "'a'", "'b'"),
        KeyType.of("varchar(9) COLLATE sjis_bin", "x'5c'", "x'615c'", "'A'", "'a'", "x'88a0'"),
        KeyType.of(
            "char(8) COLLATE utf8mb4_general_ci", "'a\t'", "'b\r'", "'c\u3000'", "' d'", "'007'"),
        KeyType.of(
            "date", "'1950-06-00'", "'1912-00-00'", "'2020-02-30'", "'2020-02-28'", "'1000-01-01'"),
        KeyType.of("bigint", "0", "-1", "7", "70", "9223372036854775807"));
  }

  @Override
  void changeUnlogged() throws SQLException {
    execute("SET sql_log_bin = 0", "UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      tinyint(1) | -128 | 2
      mediumint unsigned | 16777215 | 1
      bigint unsigned | 18446744073709551615 | 9223372036854775808
      binary(4) | x'ff20' | x'00202020'
      varbinary(4) | x'ff00' | x'27'
      varchar(9) CHARACTER SET latin1 | 'é€' | 'a\\\\b'
      char(9) CHARACTER SET utf16 | 'ab' | '東京'
      """)
  void findsRowsByKeysOfItsOwnTypes(String type, String first, String second) throws Exception {
    followsAKeyOf(type, first, second);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "varchar(9) CHARACTER SET cp932 | x'fa4a' | 'a'",
        "date | '1950-06-00' | '1950-06-01'"
      })
  void anUpdateDeletesNothingThoughItsKeyFindsNoRow(String type, String odd, String plain)
      throws Exception {
    execute(
        lenientMode(),
        "CREATE TABLE lots (id " + type + " PRIMARY KEY, owner text)",
        "INSERT INTO lots VALUES (%s, 'Ada'), (%s, 'Bo')".formatted(odd, plain));
    source.put("table", "lots");
    fullPass("no position");
    execute(lenientMode(), "UPDATE lots SET owner = 'Cy' WHERE owner = 'Ada'");
    sync().succeeded();
    assertNoDifference();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FROM deeds", " UNION SELECT 1, 'Ada', NULL"})
  void aColumnThatIsOnlyNullGivesNoField(String rest) throws Exception {
    source.remove("table");
    source.put("follow", false);
    source.put("query", "SELECT DISTINCT 1 AS id, 'Ada' AS owner, NULL AS heir" + rest);
    sync().succeeded();
    assertThat(office.records()).isEqualTo(Map.of("1", "{\"owner\":\"Ada\"}"));
  }

  @Test
  void aRecordThatOthersDeletedComesBackThoughItsKeyHasTwoCodes() throws Exception {
    followACharacterWithTwoCodes();
    try (ClusterClient client = office.client()) {
      client.office("north").delete(List.copyOf(office.records().keySet()));
    }
    sync().succeeded();
    assertThat(office.records()).hasSize(2);
  }

  @Test
  void aRecordStaysWhenARowWithTheOtherCodeOfItsKeyComesAndGoes() throws Exception {
    followACharacterWithTwoCodes();
    execute("INSERT INTO lots VALUES (x'8754')");
    var _ = sync();
    execute("DELETE FROM lots WHERE HEX(id) = '8754'");
    sync().succeeded();
    assertThat(office.records()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"cp932, fa4a, 8754", "cp932, 8754, fa4a", "eucjpms, 8ff3fd, adb5", "cp1250, 81, 3f"})
  void aSecondRowWithAnotherCodeOfAnIdIsRefused(String charset, String first, String second)
      throws Exception {
    execute(
        "CREATE TABLE lots (id varchar(9) COLLATE %s_bin PRIMARY KEY)".formatted(charset),
        "INSERT INTO lots VALUES (x'%s')".formatted(first));
    source.put("table", "lots");
    fullPass("no position");
    execute("INSERT INTO lots VALUES ('§1')");
    assertThat(passOfChanges()).isOne();
    execute("INSERT INTO lots VALUES (x'%s')".formatted(second));
    assertThat(sync().err()).contains("Two rows have the id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE lots SET owner = 'Bo' WHERE lot = 3999",
        "DELETE FROM lots WHERE lot = 4999",
        "INSERT INTO lots VALUES ('Rye', 20000, 'Cy')"
      })
  void anUnloggedChangeOfABusyTableCountsAtOnce(String change) throws Exception {
    source.remove("full_pass_every");
    followLots(5_000);
    changeOneLot();
    assertThat(sync().succeeded().err()).isEmpty();
    execute("SET sql_log_bin = 0", change);
    changeOneLot();
    assertThat(fullPass("one was due")).contains("1 differences that the log lacks");
  }

  @Test
  void aLargeTableIsOnlyAsFreshAsItsLastFullPass() throws Exception {
    source.remove("full_pass_every");
    followLots(100_001);
    Map<String, Long> whole = office.sources.readAtMillis();
    execute("SET sql_log_bin = 0", "UPDATE lots SET owner = 'Bo' WHERE lot = 3999");
    changeOneLot();
    assertThat(sync().succeeded().json().at("/sources/0/rows").asLong()).isOne();
    assertThat(office.sources.readAtMillis()).isEqualTo(whole);

    source.put("max_age", "0s");
    fullPass("one was due");
    assertThat(office.sources.readAtMillis()).isNotEqualTo(whole);
  }

  @Test
  void soIsASmallOneAtALargeOffice() throws Exception {
    source.remove("full_pass_every");
    office
        .store()
        .write(
            IntStream.range(0, 100_000)
                .mapToObj(id -> Change.put(ValidRecord.parse("other" + id, Json.bytes(Map.of()))))
                .toList());
    fullPass("no position");
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
    assertThat(passOfChanges()).isOne();
  }

  private void followLots(int count) throws Exception {
    execute(
        "CREATE TABLE lots (town varchar(9), lot int, owner text, PRIMARY KEY (town, lot))",
        IntStream.range(0, count)
            .mapToObj(lot -> "('%s', %d, 'Ada')".formatted(lot % 2 == 0 ? "Ely" : "Rye", lot))
            .collect(Collectors.joining(", ", "INSERT INTO lots VALUES ", "")));
    source.putAll(Map.of("table", "lots", "key", List.of("lot", "town")));
    fullPass("no position");
  }

  private void changeOneLot() throws SQLException {
    execute("UPDATE lots SET owner = CONCAT(owner, 'a') WHERE lot = 0");
  }

  private void followACharacterWithTwoCodes() throws Exception {
    execute(
        "CREATE TABLE lots (id varchar(9) CHARACTER SET cp932 PRIMARY KEY)",
        "INSERT INTO lots VALUES (x'fa4a'), ('b')");
    source.put("table", "lots");
    fullPass("no position");
  }

  @Test
  void anUnloggedChangeOfAQuietTableMeansAFullPass() throws Exception {
    fullPass("no position");
    // The server notes a table's last change in whole seconds.
    Thread.sleep(1_100);
    execute("BEGIN", "DELETE FROM deeds WHERE id = '2'", "ROLLBACK");
    assertThat(passOfChanges()).isZero();
    changeUnlogged();
    fullPass("the log shows no change");
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void followsMinimalRowsThroughSeveralFiles() throws Exception {
    execute(
        "ALTER TABLE deeds ADD hidden int INVISIBLE FIRST, ADD facts json, ADD site point, ADD seen timestamp(3) NULL, ADD kind enum('a', 'b'), ADD flags bit(9)");
    fullPass("no position");
    execute(
        "UPDATE deeds SET facts = '{\"a\": 1}', site = POINT(1, 2), seen = NOW(3), kind = 'b', flags = 300 WHERE id = '9'",
        "SET binlog_row_image = MINIMAL",
        "UPDATE deeds SET owner = 'Bo' WHERE id = '1'",
        "FLUSH BINARY LOGS",
        "UPDATE deeds SET id = 'new' WHERE id = '2'",
        "DELETE FROM deeds WHERE id = '3'",
        "ANALYZE TABLE deeds",
        "FLUSH BINARY LOGS");
    assertThat(passOfChanges()).isEqualTo(3);
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void theServerLooksKeysUpInItsIndex() throws Exception {
    execute(
        "CREATE TABLE lots (town varchar(20) CHARACTER SET latin1, lot int, owner text, PRIMARY KEY (town, lot))",
        "INSERT INTO lots SELECT a.id, 100 * b.id + c.id, 'Ada' FROM deeds a, deeds b, deeds c",
        "ANALYZE TABLE lots");
    source.putAll(Map.of("table", "lots", "key", List.of("town", "lot")));
    fullPass("no position");
    execute("UPDATE lots SET owner = 'Bo' WHERE lot = 101");
    long before = rowsScanned();
    assertThat(sync().succeeded().json().at("/sources/0/rows").asInt()).isEqualTo(20);
    assertThat(rowsScanned() - before)
        .as("of 8,000, with the lists of variables")
        .isLessThan(6_000);
  }

  private long rowsScanned() throws SQLException {
    long rows = 0;
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet each = statement.executeQuery("SHOW GLOBAL STATUS LIKE 'Handler_read%next'")) {
      while (each.next()) {
        rows += each.getLong(2);
      }
    }
    return rows;
  }

  @Test
  void aStatementInPlaceOfRowsMeansAFullPass() throws Exception {
    execute("CREATE VIEW seen AS SELECT * FROM deeds");
    fullPass("no position");
    execute("SET binlog_format = STATEMENT", "DELETE FROM seen WHERE id = '1'");
    fullPass("a statement");
  }

  @Test
  void anXaTransactionCountsWhenItCommits() throws Exception {
    fullPass("no position");
    execute(
        "XA START 'a'",
        "DELETE FROM deeds WHERE id = '1'",
        "XA END 'a'",
        "XA PREPARE 'a'",
        "XA COMMIT 'a'");
    assertThat(passOfChanges()).isZero();
    try (Connection slow = connect();
        Statement statement = slow.createStatement()) {
      for (String sql :
          new String[] {
            "XA START 'b'", "DELETE FROM deeds WHERE id = '2'", "XA END 'b'", "XA PREPARE 'b'"
          }) {
        statement.execute(sql);
      }
      var _ = passOfChanges();
      statement.execute("XA COMMIT 'b'");
    }
    sync().succeeded();
    assertThat(office.records()).doesNotContainKeys("1", "2");
  }

  @Test
  void aLogThatWasResetMeansAFullPassEvenAtTheSamePlace() throws Exception {
    execute("FLUSH BINARY LOGS");
    fullPass("no position");
    execute(resetLog(), "UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
    fullPass("no longer has the log");
    // The log's times are whole seconds.
    Thread.sleep(1_100);
    execute(resetLog(), "UPDATE deeds SET owner = 'Bo' WHERE id = '2'");
    fullPass("no longer has the log");
  }

  @Test
  void refusesCascadesOtherEnginesAndOtherFormats() throws Exception {
    execute(
        "CREATE TABLE liens (id int PRIMARY KEY, deed varchar(20), FOREIGN KEY (deed) REFERENCES deeds (id) ON DELETE SET NULL)",
        "CREATE TABLE notes (id int PRIMARY KEY) ENGINE MyISAM");
    refuses("liens", "cascade");
    refuses("notes", "InnoDB");
    try {
      execute("SET GLOBAL binlog_format = MIXED");
      refuses("registry.deeds", "binlog_format");
    } finally {
      execute("SET GLOBAL binlog_format = 'ROW'");
    }
    fullPass("no position");
  }

  @Test
  void aReaderNeedsTheTwoRightsOfReplication() throws Exception {
    execute(
        "CREATE USER reader IDENTIFIED BY '" + BinlogServer.PASSWORD + "'",
        "GRANT SELECT ON deeds TO reader",
        "GRANT REPLICATION CLIENT ON *.* TO reader");
    source.put("user", "reader");
    Cli.Outcome refused = sync("--follow");
    assertThat(refused.exitCode()).as(refused.err()).isEqualTo(ExitCode.NOT_ALLOWED);
    execute("GRANT REPLICATION SLAVE ON *.* TO reader");
    fullPass("no position");
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
    assertThat(passOfChanges()).isOne();
  }

  /** Returns what a pass said while a commit was in the log and waited for a replica. */
  Cli.Outcome passDuringACommit(String enabled, String... before) throws Exception {
    fullPass("no position");
    execute(before);
    Cli.Outcome outcome;
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> commit;
      try {
        execute("SET GLOBAL " + enabled + " = ON");
        commit =
            thread.submit(
                () -> {
                  execute(
                      "UPDATE deeds SET owner = 'Bo' WHERE id IN ('1', '"
                          + "x".repeat(5_000)
                          + "')");
                  return null;
                });
        TestCluster.await(
            "the commit waits",
            () ->
                value(
                        "SELECT count(*) FROM information_schema.processlist WHERE state LIKE '%semi-sync ACK%' AND info LIKE 'UPDATE%'")
                    .equals("1"));
        outcome = sync();
        assertThat(office.records().get("1")).contains("Ada");
      } finally {
        execute("SET GLOBAL " + enabled + " = OFF");
      }
      commit.get();
    }
    assertThat(passOfChanges()).isOne();
    return outcome;
  }
}
