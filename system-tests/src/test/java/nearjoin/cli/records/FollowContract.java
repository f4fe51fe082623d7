package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.records.RandomChanges.KeyType;
import nearjoin.client.ClusterClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code sync --follow} does with any database's log. */
abstract class FollowContract implements FollowedHistory.Server {
  private static final String BY_HAND = "{\"owner\":\"Other\"}";

  @TempDir public Path home;
  LoneOffice office;

  /** The source's keys in its file. With a file, a command makes one pass and ends. */
  final Map<String, Object> source = new HashMap<>();

  /** Leaves the database without tables or slots. */
  abstract void clear() throws Exception;

  /** Makes Bo the owner of deed 1, with no trace in the log. */
  abstract void changeUnlogged() throws Exception;

  /** Among them should be keys whose text does not find their rows. */
  abstract List<KeyType> keyTypes();

  /** Lets a session store all values of the {@link #keyTypes}. */
  abstract String lenientMode();

  @BeforeEach
  void start() throws Exception {
    clear();
    office = new LoneOffice(home, "north");
    source.putAll(login(home));
    source.putAll(Map.of("table", "deeds", "follow", true, "full_pass_every", "7d"));
    execute(
        "CREATE TABLE deeds (owner varchar(200), id varchar(20) PRIMARY KEY)",
        "INSERT INTO deeds VALUES " + rows(1, 20));
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @Test
  void readsOnlyTheRowsThatChanged() throws Exception {
    fullPass("no position");
    assertThat(passOfChanges()).isZero();

    execute(
        "UPDATE deeds SET owner = 'Díaz' WHERE id = '1'",
        "UPDATE deeds SET id = 'O''Ré?{d}' WHERE id = '2'",
        "DELETE FROM deeds WHERE id = '3'",
        "INSERT INTO deeds VALUES (NULL, '007')",
        "CREATE TABLE others (id int PRIMARY KEY)",
        "INSERT INTO others VALUES (4)");
    assertThat(passOfChanges()).isEqualTo(3);
    assertThat(office.records())
        .hasSize(20)
        .doesNotContainKeys("2", "3")
        .contains(
            entry("1", "{\"owner\":\"Díaz\"}"),
            entry("007", "{}"),
            entry("O'Ré?{d}", "{\"owner\":\"Ada\"}"));
    assertThat(office.sources.lags().values()).singleElement().matches(lag -> lag.bytes() > 0);
    assertThat(passOfChanges()).isZero();

    execute(
        "INSERT INTO deeds VALUES " + rows(100, 1299),
        "UPDATE deeds SET id = 'o''ré?{d}' WHERE id = 'O''Ré?{d}'");
    assertThat(passOfChanges()).isEqualTo(1201);
  }

  @Test
  void aLongTransactionHoldsUpNothingAndCountsWhenItCommits() throws Exception {
    fullPass("no position");
    try (Connection slow = connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("UPDATE deeds SET id = 'late' WHERE id = '1'");
      for (int round = 0; round < 3; round++) {
        execute("UPDATE deeds SET owner = 'Bo " + round + "' WHERE id = '5'");
        assertThat(passOfChanges()).isOne();
      }
      slow.commit();
    }
    assertThat(passOfChanges()).isOne();
    assertThat(office.records()).containsKey("late").doesNotContainKey("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /v1/offices/{office}/records",
        "POST /v1/offices/{office}/deletions",
        "PUT /v1/offices/{office}/sources/{source}"
      })
  void thePositionMovesOnlyOnceAllIsSaved(String failing) throws Exception {
    fullPass("no position");
    execute("UPDATE deeds SET id = 'new' WHERE id = '1'");
    office.beforeEachCall(
        call -> {
          if (call.equals(failing)) {
            throw new NearjoinException(ErrorCode.DISK_FAILED, "The disk is full.");
          }
        });
    assertThat(sync().exitCode()).isEqualTo(ExitCode.DISK_FAILED);
    assertThat(sync().exitCode()).isEqualTo(ExitCode.DISK_FAILED);
    office.beforeEachCall(_ -> {});
    assertThat(passOfChanges()).isOne();
    assertThat(office.records()).containsKey("new").doesNotContainKey("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      int | -5 | 2147483647
      bigint | 0 | -9223372036854775807
      decimal(12, 8) | 0.00000001 | -12.5
      char(6) | 'ab' | 'é c'
      date | '1500-03-01' | '2031-12-31'
      """)
  void findsRowsByKeysOfCommonTypes(String type, String first, String second) throws Exception {
    followsAKeyOf(type, first, second);
  }

  void followsAKeyOf(String type, String first, String second) throws Exception {
    execute(
        "CREATE TABLE lots (owner text, lot "
            + type
            + ", town varchar(9), PRIMARY KEY (town, lot))",
        "INSERT INTO lots VALUES ('Ada', %s, 'a/b%%'), ('Bo', %1$s, 'c'), ('Cy', %1$s, 'd')"
            .formatted(first));
    source.putAll(Map.of("table", "lots", "key", List.of("lot", "town")));
    fullPass("no position");
    execute("UPDATE lots SET lot = " + second + " WHERE owner = 'Ada'");
    assertThat(passOfChanges()).isOne();
    try (ClusterClient client = office.client()) {
      client.office("north").delete(List.copyOf(office.records().keySet()));
    }
    assertThat(passOfChanges()).isEqualTo(3);
    execute("DELETE FROM lots WHERE owner = 'Ada'");
    assertThat(passOfChanges()).isZero();
    assertThat(office.records()).hasSize(2);
  }

  @Test
  void aRecordStaysWhileAnotherSpellingOfItsKeyHasARow() throws Exception {
    source.put("strip_zeros", "id");
    execute("INSERT INTO deeds VALUES ('Cy', '0077')");
    fullPass("no position");
    execute(
        "INSERT INTO deeds VALUES ('Twin', ' 7'), ('Twin', '77')",
        "DELETE FROM deeds WHERE owner = 'Twin'");
    assertThat(passOfChanges()).isEqualTo(2);
    assertThat(office.records()).containsKeys("7", "77");

    execute("INSERT INTO deeds VALUES ('Twin', '077')");
    assertThat(sync().err()).contains("Two rows have the id '77'");
    execute("DELETE FROM deeds WHERE id = '0077'");
    assertThat(passOfChanges()).isOne();
    assertThat(office.records()).contains(entry("77", "{\"owner\":\"Twin\"}"));
  }

  @Test
  void putsBackWhatOthersWriteOrDeleteEvenDuringAPass() throws Exception {
    fullPass("no position");
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '1'");
    office.beforeEachCall(
        call -> {
          if (call.equals("POST /v1/offices/{office}/digests")) {
            office.beforeEachCall(_ -> {});
            try (ClusterClient client = office.client()) {
              for (String id : List.of("1", "2", "no row")) {
                client.office("north").put(id, Json.bytes(Map.of("owner", "Other")));
              }
              client.office("north").delete(List.of("3"));
            } catch (Exception e) {
              throw new AssertionError(e);
            }
          }
        });
    assertThat(sync().succeeded().err()).contains("written by others");
    assertThat(passOfChanges()).isEqualTo(3);
    assertThat(office.records())
        .containsKeys("3", "no row")
        .contains(entry("2", "{\"owner\":\"Ada\"}"));
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void aTruncationAnotherSchemaOrOtherOptionsMeanAFullPass() throws Exception {
    fullPass("no position");
    execute("TRUNCATE TABLE deeds", "INSERT INTO deeds VALUES " + rows(2, 20));
    fullPass("truncated");
    assertThat(office.records()).doesNotContainKey("1");
    execute("ALTER TABLE deeds ADD COLUMN town varchar(9)");
    fullPass("definition");
    execute(
        "CREATE TABLE fresh (id varchar(20) PRIMARY KEY, owner text, town text)",
        "INSERT INTO fresh SELECT id, owner, town FROM deeds WHERE id <> '2'",
        "DROP TABLE deeds",
        "ALTER TABLE fresh RENAME TO deeds");
    fullPass("definition");
    execute("UPDATE deeds SET town = 'Ely' WHERE id = '3'");
    assertThat(passOfChanges()).isOne();
    source.put("exclude", "town");
    fullPass("options");
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void anOfficeThatWentBackGetsAFullPass() throws Exception {
    fullPass("no position");
    Path earlier = office.snapshot();
    execute("DELETE FROM deeds WHERE id = '1'");
    assertThat(passOfChanges()).isZero();
    office.rollBackTo(earlier);
    try (ClusterClient client = office.client()) {
      client.office("north").put("takes the lost number", Json.bytes(Map.of()));
    }
    fullPass("restore");
    assertThat(office.records()).doesNotContainKey("1");
  }

  @Test
  void aCrashOfTheDatabaseMeansAFullPass() throws Exception {
    fullPass("no position");
    kill();
    assertThat(sync().exitCode()).isNotZero();
    revive();
    execute("DELETE FROM deeds WHERE id = '1'");
    fullPass("restarted");
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '2'");
    assertThat(passOfChanges()).isOne();
  }

  @Test
  void anEmptiedTableNeedsForce() throws Exception {
    fullPass("no position");
    execute("DELETE FROM deeds");
    assertThat(sync().err()).contains("delete 20 and replace 0 of the office's 20");
    assertThat(office.records()).hasSize(20);
    sync("--force").succeeded();
    execute("INSERT INTO deeds VALUES " + rows(1, 1));
    assertThat(passOfChanges()).isOne();
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @Test
  void anEmptiedTableNeedsForceAfterARecordWasPutBack() throws Exception {
    fullPass("no position");
    try (ClusterClient client = office.client()) {
      client.office("north").put("from elsewhere", Json.bytes(Map.of()));
      client.office("north").delete(List.of("1"));
    }
    assertThat(passOfChanges()).isOne();
    execute("DELETE FROM deeds");
    assertThat(sync().exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(office.records()).hasSize(21);
  }

  @Test
  void aRecordThatOthersDeletedComesBackThoughItsIdFindsNoRow() throws Exception {
    followAKeyThatEndsInATab();
    try (ClusterClient client = office.client()) {
      client.office("north").delete(List.of("a"));
    }
    sync().succeeded();
    assertThat(office.records()).containsOnlyKeys("a", "b");
  }

  private void followAKeyThatEndsInATab() throws Exception {
    execute("CREATE TABLE lots (id char(8) PRIMARY KEY)", "INSERT INTO lots VALUES ('a\t'), ('b')");
    source.put("table", "lots");
    fullPass("no position");
  }

  @Test
  void aKeyThatEndsInATabSharesItsIdWithOneThatDoesNot() throws Exception {
    followAKeyThatEndsInATab();
    execute("INSERT INTO lots VALUES ('a')");
    assertThat(sync().err()).contains("Two rows have the id 'a'");
  }

  @Test
  void aRecordStaysThoughAnotherRowsKeyLeadsToItsId() throws Exception {
    execute(
        "CREATE TABLE lots (block int, unit varchar(3), owner text, PRIMARY KEY (block, unit))",
        "INSERT INTO lots VALUES (5, '', 'Ada'), (5, '000', 'Bo'), (5, '017', 'Cy'), (6, '007', 'Di')");
    source.putAll(Map.of("table", "lots", "key", List.of("block", "unit"), "strip_zeros", "unit"));
    fullPass("no position");
    execute("UPDATE lots SET owner = 'Eve' WHERE unit = ''");
    sync().succeeded();
    assertThat(office.records()).containsOnlyKeys("5/", "5/0", "5/17", "6/7");
  }

  @Test
  void anEditByHandGivesNoOtherTableItsId() throws Exception {
    fullPass("no position");
    putByHand("7");
    execute("CREATE TABLE leases (id int PRIMARY KEY)", "INSERT INTO leases VALUES (7)");
    source.put("table", "leases");
    assertThat(sync("--force", "--take-over").err()).contains("belong to the source deeds");
    source.put("table", "deeds");
    assertThat(passOfChanges()).isOne();
    assertThat(office.records()).contains(entry("7", "{\"owner\":\"Ada\"}"));
  }

  @Test
  void eachPassNamesARowThatAnothersRecordKeepsOut() throws Exception {
    fullPass("no position");
    putByHand("21");
    assertThat(passOfChanges()).isZero();
    execute("INSERT INTO deeds VALUES " + rows(21, 22));
    for (boolean full : List.of(false, true)) {
      Cli.Outcome outcome = sync();
      assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
      assertThat(outcome.json().at("/sources/0/full").asBoolean()).isEqualTo(full);
      assertThat(outcome.err()).contains("The row '21' is skipped");
      assertThat(office.records()).containsKey("22").contains(entry("21", BY_HAND));
      assertThat(office.sources.problem().orElseThrow()).contains("skips 1 rows");
    }
    execute("DELETE FROM deeds WHERE id = '21'");
    fullPass("skipped rows");
    assertThat(passOfChanges()).isZero();
    assertThat(office.records()).contains(entry("21", BY_HAND));
    assertThat(office.sources.problem()).isEmpty();

    execute("INSERT INTO deeds VALUES " + rows(21, 21));
    sync("--take-over").succeeded();
    assertThat(passOfChanges()).isZero();
  }

  @Test
  void anEditByHandOutlastsItsRowButItsIdStaysTheSources() throws Exception {
    fullPass("no position");
    putByHand("7");
    execute("DELETE FROM deeds WHERE id = '7'");
    assertThat(passOfChanges()).isZero();
    assertThat(passOfChanges()).isZero();
    assertThat(office.records()).contains(entry("7", BY_HAND));
    execute("INSERT INTO deeds VALUES " + rows(7, 7));
    assertThat(sync().succeeded().err()).contains("edited by hand", "'7'");
    assertThat(office.records()).contains(entry("7", "{\"owner\":\"Ada\"}"));
  }

  private void putByHand(String id) throws Exception {
    try (ClusterClient client = office.client()) {
      client.office("north").put(id, Json.bytes(Map.of("owner", "Other")));
    }
  }

  @Test
  void theScheduledFullPassReportsOnlyWhatTheLogLacks() throws Exception {
    fullPass("no position");
    source.put("full_pass_every", "0s");
    execute("DELETE FROM deeds WHERE id = '5'");
    assertThat(fullPass("one was due")).contains("no difference");

    changeUnlogged();
    execute("UPDATE deeds SET owner = 'Cy' WHERE id = '2'");
    assertThat(fullPass("one was due")).contains("1 differences that the log lacks: '1'");
    assertThat(office.sources.lags().values()).singleElement().matches(lag -> lag.unlogged() == 1);
  }

  @Test
  void refusesWhatTheLogCannotShow() throws Exception {
    execute("CREATE VIEW seen AS SELECT * FROM deeds");
    refuses("seen", "is a view");
    execute("CREATE TABLE areas (id float PRIMARY KEY)");
    refuses("areas", "of the type");
    source.remove("table");
    source.put("query", "SELECT * FROM deeds");
    assertThat(sync().err()).contains("--follow is refused", "query");
  }

  static IntStream seeds() {
    int first = Integer.getInteger("first.seed", 1);
    return IntStream.range(first, first + Integer.getInteger("follow.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theOfficeEqualsTheTableAfterKills(int seed) throws Exception {
    try (FollowedHistory history = new FollowedHistory(this, home, seed)) {
      history.run();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void followingEqualsAFullPassUnderAnyKey(int seed) throws Exception {
    Random random = new Random(seed);
    for (KeyType type : keyTypes()) {
      new RandomChanges(this, random, type, "lots_" + keyTypes().indexOf(type)).run();
    }
  }

  void refuses(String table, String reason) throws Exception {
    source.put("table", table);
    Cli.Outcome outcome = sync("--follow");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("--follow is refused", reason);
  }

  /** Returns what it said. */
  String fullPass(String reason) throws Exception {
    Cli.Outcome outcome = sync().succeeded();
    assertThat(outcome.err()).contains("a full pass", reason);
    assertNoDifference();
    return outcome.err();
  }

  /** Returns how many rows it read. */
  long passOfChanges() throws Exception {
    Cli.Outcome outcome = sync().succeeded();
    assertThat(outcome.json().at("/sources/0/full").asBoolean(true)).as(outcome.err()).isFalse();
    assertNoDifference();
    return outcome.json().at("/sources/0/rows").asLong();
  }

  void assertNoDifference() throws Exception {
    JsonNode plan = sync("--dry-run").succeeded().json().at("/sources/0/plan");
    assertThat(Stream.of("added", "changed", "deleted").map(count -> plan.get(count).asLong()))
        .as(plan.toString())
        .containsOnly(0L);
  }

  Cli.Outcome sync(Object... more) throws Exception {
    Path file =
        Files.write(home.resolve("sync.json"), Json.bytes(Map.of("sources", List.of(source))));
    return atOffice(
        Stream.concat(Stream.of("--config", file, "--json"), Stream.of(more)).toArray());
  }

  Cli.Outcome atOffice(Object... more) {
    List<Object> command = List.of("sync", "--office", "north");
    return Cli.run(
        Stream.of(command, office.options(), List.of(more)).flatMap(List::stream).toArray());
  }

  void execute(String... statements) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  String value(String query) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet found = statement.executeQuery(query)) {
      found.next();
      return found.getString(1);
    }
  }

  private static String rows(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj("('Ada', '%d')"::formatted)
        .collect(Collectors.joining(", "));
  }
}
