package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code sync} does with any database. */
abstract class SyncContract {
  @TempDir public Path home;
  LoneOffice office;

  abstract Connection connect() throws SQLException;

  abstract List<Object> databaseOptions() throws Exception;

  String longText() {
    return "text";
  }

  String bytes() {
    return "blob";
  }

  String bytesOf(String hex) {
    return "x'" + hex + "'";
  }

  @BeforeEach
  void start() throws Exception {
    office = new LoneOffice(home, "north");
    execute(
        "DROP TABLE IF EXISTS deeds",
        "CREATE TABLE deeds (id text, owner " + longText() + ")",
        "INSERT INTO deeds VALUES ('007', 'Díaz'), ('7', 'Ada'), ('8', NULL)");
  }

  @AfterEach
  void stop() {
    office.close();
  }

  @Test
  void followsAddsChangesAndDeletionsAndSendsNothingElse() throws Exception {
    syncDeeds().succeeded();
    assertThat(office.records())
        .isEqualTo(Map.of("007", "{\"owner\":\"Díaz\"}", "7", "{\"owner\":\"Ada\"}", "8", "{}"));

    execute(
        "UPDATE deeds SET owner = 'Bo' WHERE id = '7'", "UPDATE deeds SET id = '9' WHERE id = '8'");
    assertThat(syncDeeds("--dry-run").out()).contains("1 added, 1 changed, 1 deleted");
    assertThat(office.sequence()).isEqualTo(3);

    syncDeeds().succeeded();
    assertThat(office.records())
        .containsOnlyKeys("007", "7", "9")
        .contains(entry("7", "{\"owner\":\"Bo\"}"));
    assertThat(syncDeeds().out()).contains("3 read, 0 added, 0 changed, 0 deleted");
  }

  @Test
  void takesARowWhoseTransactionCommitsAfterAPass() throws Exception {
    try (Connection slow = connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("INSERT INTO deeds VALUES ('1', 'Late')");
      syncDeeds().succeeded();
      assertThat(office.records()).containsOnlyKeys("007", "7", "8");
      slow.commit();
    }
    syncDeeds().succeeded();
    assertThat(office.records()).containsKey("1");
  }

  @Test
  void bringsAnOfficeThatWentBackInTimeUpToDate() throws Exception {
    syncDeeds().succeeded();
    LoneOffice asBackedUp = office;
    execute("DELETE FROM deeds WHERE id = '8'", "INSERT INTO deeds VALUES ('9', 'Cy')");
    try (LoneOffice lostLater = new LoneOffice(home, "north")) {
      office = lostLater;
      syncDeeds().succeeded();

      office = asBackedUp;
      syncDeeds().succeeded();
      assertThat(office.records()).isEqualTo(lostLater.records()).containsOnlyKeys("007", "7", "9");
    }
  }

  @Test
  void resumesAFirstLoadThatBrokeOff() throws Exception {
    addRows(12_000);
    office.limitDisk(2_500_000);
    assertThat(syncDeeds().exitCode()).isEqualTo(ExitCode.DISK_FAILED);
    int kept = office.records().size();
    assertThat(kept).isPositive();

    office.healDisk();
    assertThat(syncDeeds("--json").succeeded().json().at("/plan/added").asInt())
        .isEqualTo(12_003 - kept);
    assertThat(office.records()).hasSize(12_003);
  }

  @Test
  void refusesToWipeOrOverwriteAnOfficeUnlessForced() throws Exception {
    addRows(997);
    syncDeeds().succeeded();

    execute("UPDATE deeds SET owner = 'x' WHERE id LIKE 'n1%'");
    assertThat(syncDeeds().err()).contains("delete 0 and replace 111 of the office's 1000");
    execute("DELETE FROM deeds");
    assertThat(syncDeeds().exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(office.sequence()).isEqualTo(1_000);

    syncDeeds("--force").succeeded();
    assertThat(office.records()).isEmpty();
  }

  @Test
  void prefixesKeepSourcesApart() throws Exception {
    syncDeeds("--id-prefix", "deed/").succeeded();
    String query = "SELECT owner AS name, id FROM deeds WHERE id = '7' ;\n";

    sync("--query", query, "--id-column", "NAME", "--id-prefix", "owner/").succeeded();
    assertThat(office.records()).containsOnlyKeys("deed/007", "deed/7", "deed/8", "owner/Ada");
  }

  @Test
  void deletesOnlyWhatItHadARowFor() throws Exception {
    load("id,use\np1,pasture\n");
    assertThat(syncDeeds().succeeded().err()).contains("keeps 1 records", "--adopt");
    load("id,use\np2,wood\n");
    sync("--query", "SELECT 'q1' AS id").succeeded();
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '7'");
    syncDeeds().succeeded();

    execute("DELETE FROM deeds WHERE id = '7'");
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "8", "p1", "p2", "q1");

    syncDeeds("--adopt").succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "8");
    assertThat(office.sources.sources()).hasSize(1);
  }

  @Test
  void aRowThatIsArchivedByALoadStaysThoughItWasEqual() throws Exception {
    syncDeeds().succeeded();
    load("id,owner\n7,Ada\n");
    execute("DELETE FROM deeds WHERE id IN ('7', '8')");
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7");
  }

  @ParameterizedTest
  @CsvSource({"true, --take-over", "false, --take-over", "true, --adopt"})
  void aTableThatGrowsIntoOthersRecordsLeavesThemAlone(boolean loaded, String consent)
      throws Exception {
    syncDeeds().succeeded();
    if (loaded) {
      load("id,owner\n9,Cy Roe\n");
    } else {
      putByHand("9", "Cy Roe");
    }
    String grow = "INSERT INTO deeds VALUES ('9', 'Cy'), ('10', 'Di')";
    execute(grow);

    Cli.Outcome outcome = syncDeeds("--force");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.out()).contains("1 added, 0 changed, 0 deleted, 1 skipped");
    assertThat(outcome.err()).contains("The row '9' is skipped", "--id-prefix", "--take-over");
    assertThat(office.sources.problem().orElseThrow()).contains("skips 1 rows");

    execute("DELETE FROM deeds WHERE id IN ('9', '10')");
    syncDeeds().succeeded();
    assertThat(office.records()).contains(entry("9", owner("Cy Roe"))).doesNotContainKey("10");
    assertThat(office.sources.problem()).isEmpty();

    execute(grow);
    syncDeeds(consent).succeeded();
    assertThat(office.records()).contains(entry("9", owner("Cy")));
  }

  @Test
  void aFirstPassTakesOnlyTheEqualRecordsOfAnExport() throws Exception {
    load("id,owner\n007,Díaz\n7,Seller\n9,Gone\n");
    assertThat(syncDeeds().err()).contains("The row '7' is skipped").doesNotContain("'007'");
    execute("UPDATE deeds SET owner = 'Bo' WHERE id = '007'");
    assertThat(syncDeeds("--dry-run").exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(syncDeeds().out()).contains("1 changed, 0 deleted, 1 skipped");
    assertThat(office.records()).contains(entry("007", owner("Bo")), entry("7", owner("Seller")));

    syncDeeds("--take-over").succeeded();
    syncDeeds().succeeded();
    assertThat(office.records()).contains(entry("7", owner("Ada")), entry("9", owner("Gone")));
  }

  @Test
  void aRowReplacesAnEditByHandWhateverWasLoadedSince() throws Exception {
    syncDeeds().succeeded();
    putByHand("7", "Ada Roe");
    putByHand("7", "Ada M. Roe");
    load("id,owner\nowner/1,Ann Lee\n");
    office.store().retainFrom(office.store().position());
    execute("UPDATE deeds SET owner = 'Bob Ray' WHERE id = '7'");
    assertThat(syncDeeds().succeeded().err()).contains("edited by hand", "'7'");
    assertThat(office.records()).contains(entry("7", owner("Bob Ray"))).containsKey("owner/1");
  }

  @Test
  void aSourceSkipsAnothersIdsThoughTheirTextIsEqual() throws Exception {
    String deeds = syncDeeds("--json").succeeded().json().path("source").asText();
    execute("DROP TABLE IF EXISTS leases", "CREATE TABLE leases (id text, owner text)");
    sync("--table", "leases").succeeded();
    execute("INSERT INTO leases VALUES ('7', 'Ada'), ('8', 'Bo'), ('9', 'Cy')");

    Cli.Outcome outcome = sync("--table", "leases", "--take-over");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err())
        .contains("'7' is skipped. Its id belongs to the source " + deeds, "'8'");
    assertThat(office.records()).contains(entry("8", "{}"), entry("9", owner("Cy")));

    execute("DELETE FROM leases WHERE id <> '9'");
    sync("--table", "leases").succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7", "8", "9");
  }

  @Test
  void aSourceTakesAnothersIdsOnlyIfItIsToldToReplaceIt() throws Exception {
    String deeds = syncDeeds("--max-age", "2h", "--json").json().path("source").asText();
    String edited = "SELECT * FROM deeds WHERE id <> '8'";
    Cli.Outcome refused = sync("--query", edited, "--force");
    assertThat(refused.exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(refused.err()).contains("2 of these ids", "--id-prefix", "--replaces " + deeds);
    assertThat(office.sequence()).isEqualTo(3);

    sync("--query", edited, "--replaces", deeds).succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7");
    assertThat(office.sources.sources())
        .singleElement()
        .matches(source -> source.name().startsWith("query-") && source.maxAgeSeconds() == 7_200);
  }

  @Test
  void aSourceShowsFromItsFirstFailureUntilItIsCorrected() throws Exception {
    assertThat(sync("--table", "deds").exitCode()).isNotZero();
    assertThat(office.sources.problem().orElseThrow()).contains("deds-", "failing");
    syncDeeds().succeeded();
    assertThat(office.sources.problem()).isEmpty();
  }

  @Test
  void theOfficeLearnsOfFailuresUntilTheSourceIsForgotten() throws Exception {
    String name = syncDeeds("--max-age", "2h", "--json").succeeded().json().path("source").asText();
    assertThat(office.sources.sources().getFirst().maxAgeSeconds()).isEqualTo(7_200);
    assertThat(office.sources.problem()).isEmpty();

    execute("DROP TABLE deeds");
    assertThat(syncDeeds().exitCode()).isNotZero();
    assertThat(office.sources.problem().orElseThrow()).contains(name, "failing");

    atOffice("sync", "--office", "north", "--forget", name).succeeded();
    assertThat(office.sources.problem()).isEmpty();
    assertThat(office.records()).hasSize(3);
  }

  @Test
  void takesAKeyOfSeveralColumnsAndLeavesColumnsOut() throws Exception {
    String query = "SELECT 4 AS ward, 9 AS lot, 'Ines' AS who, 17 AS updated_at";
    assertThat(sync("--query", query, "--key", "ward,lot", "--exclude", "updated").err())
        .contains("no column");
    sync("--query", query, "--key", "ward,lot", "--exclude", "updated_at").succeeded();
    assertThat(office.records()).isEqualTo(Map.of("4/9", "{\"who\":\"Ines\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Flurstücke     | Flurstücke
          _Sales         | _Sales
          "Grundstücke"  | Grundstücke
          "2019 Sales"   | 2019 Sales
          "order"        | order
          "user"         | user
          "Old.Deeds"    | "Old.Deeds"
          "Old Plots"    | `Old Plots`
          "Lot-B"        | [Lot-B]
          """)
  void aTablesNameIsReadAsSqlReadsIt(String created, String given) throws Exception {
    String quote;
    try (Connection connection = connect()) {
      quote = connection.getMetaData().getIdentifierQuoteString();
    }
    execute("CREATE TABLE " + created.replace("\"", quote) + " AS SELECT 1 AS id");
    sync("--table", given).succeeded();
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @Test
  void bytesInAnIdAreWrittenInHexadecimal() throws Exception {
    execute(
        "CREATE TABLE charges (id %s, owner text)".formatted(bytes()),
        "INSERT INTO charges VALUES (%s, 'Ann'), (NULL, 'Bo')".formatted(bytesOf("00ff7f80")));
    assertThat(sync("--table", "charges").err()).contains("Row 2 is skipped");
    assertThat(office.records()).isEqualTo(Map.of("00ff7f80", "{\"owner\":\"Ann\"}"));
    assertThat(sync("--table", "charges", "--id-column", "owner").err())
        .contains("'id' holds bytes");
  }

  @Test
  void theDecimalCommaIsForTextAndNotForTypedNumbers() throws Exception {
    sync("--query", "SELECT 1 AS id, '12.500,50' AS price, 1.125 AS hectares", "--decimal-comma")
        .succeeded();
    assertThat(office.records())
        .containsEntry("1", "{\"price\":\"12500.50\",\"hectares\":\"1.125\"}");
  }

  @Test
  void aBadRowIsNamedAndCostsNeitherItsRecordNorTheOtherRows() throws Exception {
    syncDeeds().succeeded();
    execute(
        "UPDATE deeds SET owner = '" + "x".repeat(300_000) + "' WHERE id = '7'",
        "INSERT INTO deeds VALUES (NULL, 'Nobody'), ('9', 'Cy')");

    Cli.Outcome outcome = syncDeeds();

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("The row '7' is skipped", "The id is empty");
    assertThat(office.records()).containsKey("9").contains(entry("7", "{\"owner\":\"Ada\"}"));
  }

  @Test
  void mistakesChangeNothing() throws Exception {
    assertThat(sync("--table", "deeds; DROP TABLE deeds").err()).contains("nothing was changed");
    assertThat(syncDeeds("--id-column", "pin").err()).contains("[id, owner]");
    execute("INSERT INTO deeds VALUES ('7', 'Twin')");
    assertThat(syncDeeds().err()).contains("Two rows have the id '7'");
    assertThat(office.sequence()).isZero();
  }

  @Test
  @Timeout(60)
  void goesOnWithEvery() throws Exception {
    followForTwoPasses();
  }

  private void followForTwoPasses() throws Exception {
    try (ExecutorService background = Executors.newSingleThreadExecutor()) {
      try {
        var _ = background.submit(() -> syncDeeds("--every", "1s"));
        awaitRecord("7");
        execute("INSERT INTO deeds VALUES ('9', 'Cy')");
        awaitRecord("9");
      } finally {
        background.shutdownNow();
      }
    }
    assertThat(office.records()).hasSize(4);
  }

  @Test
  @Timeout(60)
  void aServiceThatStartsWhileItsOfficeAwaitsARestoreGoesOn() throws Exception {
    AtomicBoolean repaired = new AtomicBoolean();
    office.beforeEachCall(
        call -> {
          if (call.contains("/offices/") && !repaired.getAndSet(true)) {
            throw new NearjoinException(ErrorCode.RECORDS_LOST, "It waits for a restore.");
          }
        });
    followForTwoPasses();
  }

  void execute(String... statements) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  Cli.Outcome syncDeeds(Object... more) throws Exception {
    return sync(Stream.concat(Stream.of("--table", "deeds"), Stream.of(more)).toArray());
  }

  Cli.Outcome sync(Object... more) throws Exception {
    List<Object> command = List.of("sync", "--office", "north");
    return Cli.run(
        Stream.of(command, office.options(), databaseOptions(), List.of(more))
            .flatMap(List::stream)
            .toArray());
  }

  Cli.Outcome atOffice(Object... arguments) {
    return Cli.run(Stream.concat(Stream.of(arguments), office.options().stream()).toArray());
  }

  void load(String csv) throws Exception {
    atOffice("load", Files.writeString(home.resolve("north.csv"), csv)).succeeded();
  }

  private void putByHand(String id, String owner) {
    atOffice("record", "put", "north", id, owner(owner)).succeeded();
  }

  private static String owner(String name) {
    return "{\"owner\":\"" + name + "\"}";
  }

  private void addRows(int count) throws SQLException {
    try (Connection connection = connect();
        PreparedStatement insert = connection.prepareStatement("INSERT INTO deeds VALUES (?, ?)")) {
      connection.setAutoCommit(false);
      for (int row = 1; row <= count; row++) {
        insert.setString(1, "n" + row);
        insert.setString(2, LoneOffice.filler(row));
        insert.addBatch();
      }
      insert.executeBatch();
      connection.commit();
    }
  }

  private void awaitRecord(String id) throws InterruptedException {
    while (!office.records().containsKey(id)) {
      Thread.sleep(20);
    }
  }
}
