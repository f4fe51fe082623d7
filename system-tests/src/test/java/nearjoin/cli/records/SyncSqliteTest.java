package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.issues.ExpectedToFail;
import nearjoin.records.sources.MachineClaim;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.node.membership.NetworkCards;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SyncSqliteTest extends SyncContract {
  @Override
  Connection connect() throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + file());
  }

  @Override
  List<Object> databaseOptions() {
    return List.of("--database", "jdbc:sqlite:" + file());
  }

  @Test
  void aFileOfSourcesMayBeginWithAByteOrderMark() throws Exception {
    Path file = Files.writeString(home.resolve("marked.json"), "\uFEFF{}");
    assertThat(Cli.run("sync", "--office", "north", "--config", file).err())
        .contains("sources")
        .doesNotContain("not valid JSON");
  }

  @Test
  void aMissingFileIsNotCreated() throws Exception {
    Files.delete(file());
    assertThat(syncDeeds().err()).contains("could not be read");
    assertThat(file()).doesNotExist();
  }

  @Test
  void refusesAColumnOfBytes() throws Exception {
    execute(
        "ALTER TABLE deeds ADD scan blob DEFAULT ''",
        "UPDATE deeds SET scan = x'ff' WHERE id = '8'");
    assertThat(syncDeeds().err()).contains("'scan' holds bytes");
  }

  @Test
  void refusesBytesUnderAnyDeclaredTypeUnlessLeftOut() throws Exception {
    execute(
        "ALTER TABLE deeds ADD shape POLYGON", "UPDATE deeds SET shape = x'0001ff' WHERE id = '8'");
    assertThat(syncDeeds().err()).contains("'shape' holds bytes");
    syncDeeds("--exclude", "shape").succeeded();
  }

  @Test
  void aNewPrefixKeepsTheOfficeAbsentUntilTheOldRecordsAreDeleted() throws Exception {
    String old = leaveRecordsBehind();
    assertThat(syncDeeds("--id-prefix", "deed/").succeeded().err()).contains("2 records of " + old);

    assertThat(forget(old + "0", "--delete-records").exitCode()).isEqualTo(ExitCode.NOT_FOUND);
    assertThat(forget(old, "--delete-records").succeeded().out()).contains("its 2 records");
    assertThat(office.records()).containsOnlyKeys("8", "deed/007", "deed/7", "deed/8");
    assertThat(office.sources.problem()).isEmpty();
    assertThat(syncDeeds("--id-prefix", "deed/").succeeded().err()).doesNotContain(old);
  }

  @Test
  void orAreExpresslyKept() throws Exception {
    forget(leaveRecordsBehind()).succeeded();
    syncDeeds("--id-prefix", "deed/").succeeded();
    assertThat(office.sources.problem()).isEmpty();
    assertThat(office.records()).hasSize(6);
  }

  @Test
  void orAreTakenOverByASecondSource() throws Exception {
    String old = leaveRecordsBehind();
    sync("--query", "SELECT * FROM deeds WHERE id = '7'", "--replaces", old).succeeded();
    assertThat(office.sources.problem()).isEmpty();
    assertThat(office.records()).containsKeys("7", "8").doesNotContainKey("007");
  }

  @Test
  void replacingTheirHeirTooDoesNotSettleThem() throws Exception {
    String old = leaveRecordsBehind();
    String heir = office.sources.sources().getFirst().name();
    sync("--query", "SELECT * FROM deeds", "--id-prefix", "deed/", "--replaces", heir).succeeded();
    assertThatThrownBy(office.sources::requireFresh).hasMessageContaining("--forget " + old);
  }

  private String leaveRecordsBehind() throws Exception {
    String old = syncDeeds("--json").succeeded().json().path("source").asText();
    atOffice("record", "put", "north", "8", "{\"remark\":\"by hand\"}").succeeded();
    assertThat(syncDeeds("--id-prefix", "deed/", "--replaces", old).succeeded().err())
        .contains("2 records of " + old);
    assertThatThrownBy(office.sources::requireFresh).hasMessageContaining("--forget " + old);
    return old;
  }

  private Cli.Outcome forget(String source, Object... more) {
    Stream<Object> command = Stream.of("sync", "--office", "north", "--forget", source);
    return atOffice(Stream.concat(command, Stream.of(more)).toArray());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --exclude     | entry     | {}
          --exclude     | entry (2) | {"entry":"01"}
          --exclude     | entry:1   | {"entry":"01"}
          --strip-zeros | entry     | {"entry":"1","entry:1":"2"}
          """)
  void anOptionReachesAColumnThatSqliteHasRenamed(String option, String name, String record)
      throws Exception {
    sync("--query", "SELECT 1 AS id, '01' AS entry, '02' AS entry", option, name).succeeded();
    assertThat(office.records()).containsEntry("1", record);
  }

  @Test
  void skipsARowWhoseTextIsNotUtf8() throws Exception {
    execute("INSERT INTO deeds VALUES ('1', CAST(x'496ee873' AS TEXT)), ('2', char(65533))");
    assertThat(syncDeeds().err()).contains("The row '1' is skipped", "not UTF-8");
    assertThat(office.records()).containsKey("2").doesNotContainKey("1");
  }

  @Test
  void leavesNoFileBesideADatabaseInWalMode() throws Exception {
    execute("PRAGMA journal_mode = WAL");
    syncDeeds().succeeded();
    assertThat(home).isDirectoryNotContaining("glob:**.db-*");

    try (Connection application = connect();
        var statement = application.createStatement()) {
      statement.execute("INSERT INTO deeds VALUES ('9', 'Not yet checkpointed')");
      syncDeeds().succeeded();
    }
    assertThat(office.records()).containsKey("9");
  }

  @Test
  void oneFileFollowsSeveralTablesThoughOneFails() throws Exception {
    Path config =
        Files.writeString(
            home.resolve("sync.json"),
            """
            {"database": "jdbc:sqlite:%s", "max_age": "3h", "sources": [
              {"table": "gone", "id_prefix": "x/"},
              {"table": "deeds", "id_prefix": "deed/", "exclude": ["owner"]},
              {"query": "SELECT 1 AS n", "id_column": "n", "decimal_comma": true}]}"""
                .formatted(file()));
    Cli.Outcome outcome = atOffice("sync", "--office", "north", "--config", config);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("The pass of gone-");
    assertThat(office.records()).containsOnlyKeys("deed/007", "deed/7", "deed/8", "1");

    Files.writeString(config, "{\"sources\": [{\"password\": \"horse\"}]}");
    assertThat(atOffice("sync", "--office", "north", "--config", config).err())
        .contains("source 1: There is no key 'password'")
        .doesNotContain("horse");
  }

  @Test
  void aSourceAddsToTheListsAtTheTopAndNullUnsetsAKey() throws Exception {
    execute("ALTER TABLE deeds ADD tax_number DEFAULT 5");
    Path config =
        Files.writeString(
            home.resolve("sync.json"),
            """
            {"database": "jdbc:sqlite:%s", "exclude": ["tax_number"], "id_prefix": "x", "sources": [
              {"table": "deeds", "exclude": "owner", "id_prefix": null}]}"""
                .formatted(file()));
    assertThat(atOffice("sync", "--office", "north", "--config", config, "--null", "Ada").err())
        .contains("--null does not go with --config");
    atOffice("sync", "--office", "north", "--config", config, "--max-age", "5h").succeeded();
    assertThat(office.records()).isEqualTo(Map.of("007", "{}", "7", "{}", "8", "{}"));
    assertThat(office.sources.sources().getFirst().maxAgeSeconds()).isEqualTo(18_000);
  }

  @Test
  void aSourceAddsToTheBooleansAtTheTop() throws Exception {
    Path config =
        Files.writeString(
            home.resolve("sync.json"),
            """
            {"database": "jdbc:sqlite:%s", "booleans": ["sold"], "sources": [
              {"query": "SELECT 1 AS id, 't' AS sold, 'f' AS let, 't' AS unit", "booleans": "let"}]}"""
                .formatted(file()));
    atOffice("sync", "--office", "north", "--config", config).succeeded();
    assertThat(office.records().get("1").replace("\"", ""))
        .isEqualTo("{sold:true,let:false,unit:t}");
  }

  @Test
  void aRoundIsOneJsonValueAndItsFirstFailureDecidesTheExitCode() throws Exception {
    execute("ALTER TABLE deeds ADD \"a,b\" DEFAULT 5");
    Path config =
        Files.writeString(
            home.resolve("sync.json"),
            """
            {"database": "jdbc:sqlite:%s", "sources": [{"table": "deeds", "exclude": ["a,b"]},
              {"query": "SELECT 7 AS id"}, {"query": "SELECT NULL AS id"}, {"table": "gone"}]}"""
                .formatted(file()));
    Cli.Outcome outcome = atOffice("sync", "--office", "north", "--config", config, "--json");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(outcome.json().path("sources").findValuesAsText("code"))
        .containsExactly("OVER_LIMIT", "BAD_INPUT");
    assertThat(outcome.err().lines().toList().getLast()).startsWith("{\"error\":");
    assertThat(office.records()).containsEntry("8", "{}");
  }

  @Test
  void aFileMayNotHoldOneSourceTwice() throws Exception {
    Path config =
        Files.writeString(
            home.resolve("sync.json"),
            """
            {"database": "jdbc:sqlite:%s", "table": "deeds", "sources": [{}, {"exclude": "owner"}]}"""
                .formatted(file()));
    assertThat(atOffice("sync", "--office", "north", "--config", config).err())
        .contains("Sources 1 and 2");
  }

  @Test
  void anotherDatabaseAtTheSamePathChangesNothingUntilItIsSaidToReplaceTheFirst() throws Exception {
    Path mount = home.resolve("mount");
    Object[] sync = syncOf(mount.resolve("registry.db"));
    mountDatabase(mount, "first", "1", "2", "3");
    atOffice(sync).succeeded();

    mountDatabase(mount, "second", "1", "2");
    Cli.Outcome refused = atOffice(syncOf(mount.resolve("registry.db"), "--force"));
    assertThat(refused.exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
    assertThat(refused.err()).contains("a folder for each export", "--origin");
    assertThat(office.records()).containsOnlyKeys("1", "2", "3");

    String first = refused.err().replaceFirst("(?s).*--replaces (\\S+)\\. .*", "$1");
    Object[] replacing = syncOf(mount.resolve("registry.db"), "--replaces", first);
    atOffice(replacing).succeeded();
    atOffice(sync).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");

    mountDatabase(mount, "third", "1");
    assertThat(atOffice(replacing).exitCode()).isEqualTo(ExitCode.OVER_LIMIT);
  }

  /** A clone shows other rows under the same machine's name and id, and the same folder. */
  @Test
  void aClonedMachinesDatabaseDeletesNothing() throws Exception {
    Path mount = home.resolve("mount");
    Path clone = home.resolve("clone");
    Path file = mount.resolve("registry.db");
    mountDatabase(mount, "first", "1", "2", "3");
    atOffice(syncOf(file)).succeeded();
    String name = office.sources.sources().getFirst().name();
    assertThat(office.sources.machine(name).stream().findFirst())
        .isEqualTo(NetworkCards.ofThisMachine().inUse().stream().findFirst());
    // A test cannot change its cards, so it changes those that the first pass had.
    office.sources.claim(
        name, new MachineClaim(List.of("02000000aa01"), office.sources.machine(name)));

    mountDatabase(clone, "second", "1", "2");
    Files.write(file, Files.readAllBytes(clone.resolve("registry.db")));
    Cli.Outcome refused = atOffice(syncOf(file, "--force"));
    assertThat(office.records()).containsKey("3");
    assertThat(refused.err()).contains("may be a clone");

    String first = refused.err().replaceFirst("(?s).*--replaces (\\S+)\\. .*", "$1");
    atOffice(syncOf(file, "--replaces", first)).succeeded();
    atOffice(syncOf(file)).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");

    office.sources.claim(
        name, new MachineClaim(List.of("02000000aa02"), office.sources.machine(name)));
    assertThat(atOffice(syncOf(file, "--replaces", first)).err()).contains("may be a clone");
  }

  @Test
  void aDatabaseThatItsOperatorNamedMayMove() throws Exception {
    Path mount = home.resolve("mount");
    Object[] sync = syncOf(mount.resolve("registry.db"), "--origin", "town hall");
    mountDatabase(mount, "first", "1", "2", "3");
    atOffice(sync).succeeded();
    mountDatabase(mount, "second", "1", "2");
    atOffice(sync).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void aFileThatIsExportedAgainStaysOneSource() throws Exception {
    syncDeeds().succeeded();
    Files.move(file(), home.resolve("yesterday.db"));
    execute("CREATE TABLE deeds (id text, owner text)", "INSERT INTO deeds VALUES ('7', 'Ada')");
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("7");
  }

  @Test
  void aColumnOfDatesAndLookAlikesIsNotRewritten() throws Exception {
    execute("INSERT INTO deeds VALUES ('1', '10-12-2001'), ('2', '10-12-0045')");
    assertThat(syncDeeds("--dates", "dmy").err())
        .contains("'owner' has 10-12-2001", "Add --date-columns 'owner'");
    assertThat(office.records()).isEmpty();
  }

  @Test
  void aStrayDateInANamedColumnIsNamedAndStaysAsWritten() throws Exception {
    execute(
        "INSERT INTO deeds VALUES ('1', '04/13/2019'), ('2', '13/04/2019'), ('3', '14/04/2019')");
    assertThat(syncDeeds("--dates", "dmy", "--date-columns", "owner").succeeded().err())
        .contains("04/13/2019 in the row '1'");
    assertThat(office.records())
        .containsEntry("1", "{\"owner\":\"04/13/2019\"}")
        .containsEntry("2", "{\"owner\":\"2019-04-13\"}");
  }

  @Test
  @ExpectedToFail(bug = 3859)
  void aColumnOfDottedDatesThatCanBeNoTimesNeedsNoOption() throws Exception {
    execute(
        IntStream.rangeClosed(1, 28)
            .mapToObj(it -> "('t%d', '%<02d.03.06 - %<02d.04.19')".formatted(it))
            .collect(Collectors.joining(", ", "INSERT INTO deeds VALUES ", "")));
    syncDeeds("--dates", "dmy", "--date-columns", "owner", "--years-from", "1950").succeeded();
    assertThat(office.records()).containsEntry("t14", "{\"owner\":\"2006-03-14 - 2019-04-14\"}");
  }

  @Test
  void oneShortYearAmongWholeDatesNeedsItsCentury() throws Exception {
    execute("INSERT INTO deeds VALUES ('1', '13/04/2019'), ('2', '14/04/19')");
    Cli.Outcome outcome = syncDeeds("--dates", "dmy", "--date-columns", "owner");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("14/04/19 in the row '2'", "--years-from");
    assertThat(office.records()).isEmpty();
    syncDeeds("--dates", "dmy", "--date-columns", "owner", "--years-from", "1950").succeeded();
    assertThat(office.records()).containsEntry("2", "{\"owner\":\"2019-04-14\"}");
  }

  @ParameterizedTest
  @CsvSource({"1, 13/04/2019, 1", "1, 2019-04-13, 50", "1, 03/04/2019, 50", "11, 13/04/2019, 100"})
  void aNamedColumnWhoseOrderIsInDoubtChangesNothing(int strays, String date, int dates)
      throws Exception {
    execute("INSERT INTO deeds VALUES ('either', '05/04/2019')");
    execute(
        IntStream.range(0, strays + dates)
            .mapToObj(row -> "('r%d', '%s')".formatted(row, row < strays ? "04/13/2019" : date))
            .collect(Collectors.joining(", ", "INSERT INTO deeds VALUES ", "")));
    Cli.Outcome outcome = syncDeeds("--dates", "dmy", "--date-columns", "owner");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("04/13/2019 in the row 'r0'", "Check the order");
    assertThat(office.records()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"file:%s", "file://%s?mode=ro", "file://localhost%s#top"})
  void followsAUriWithEscapes(String form) throws Exception {
    execute("PRAGMA journal_mode = WAL");
    Path folder = Files.createDirectory(home.resolve("land registry+50%"));
    Files.move(file(), folder.resolve("a#b.db"));
    String uri = form.formatted(home + "/land%20registry+50%/a%23b.db");
    atOffice("sync", "--office", "north", "--database", "jdbc:sqlite:" + uri, "--table", "deeds")
        .succeeded();
    assertThat(office.records()).hasSize(3);
    assertThat(folder).isDirectoryNotContaining("glob:**.db-*");
  }

  @ParameterizedTest
  @ValueSource(strings = {".*/sources", ".*/fencing-tokens", ".*/sources/[^/]+"})
  void aPassThatANewerOneOvertookLeavesNoOldRow(String pausedAt) throws Exception {
    syncDeeds().succeeded();
    execute("INSERT INTO deeds VALUES ('9', 'Gone again')");
    AtomicBoolean listed = new AtomicBoolean();
    AtomicLong overtakenAtMillis = new AtomicLong();
    office.beforeEachCall(
        call -> {
          if (call.endsWith("/digests")) {
            listed.set(true);
          } else if (listed.get() && call.matches(pausedAt)) {
            office.beforeEachCall(_ -> {});
            assertDoesNotThrow(() -> execute("DELETE FROM deeds WHERE id = '9'"));
            assertDoesNotThrow(() -> syncDeeds().succeeded());
            overtakenAtMillis.set(System.currentTimeMillis());
          }
        });
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7", "8");
    // The source's age counts from the second reading.
    assertThat(office.sources.sources().getFirst().readAtMillis())
        .isGreaterThanOrEqualTo(overtakenAtMillis.get());
  }

  @Test
  void ofTwoPassesThatEndTogetherTheSecondToBeNotedStartsAgain() throws Exception {
    syncDeeds().succeeded();
    AtomicBoolean listed = new AtomicBoolean();
    office.beforeEachCall(
        call -> {
          listed.compareAndSet(false, call.endsWith("/digests"));
          if (listed.get() && call.matches(".*/sources/[^/]+")) {
            office.beforeEachCall(_ -> {});
            // The other pass has the older rows, and writes after this one has compared.
            assertDoesNotThrow(() -> execute("INSERT INTO deeds VALUES ('9', 'Gone again')"));
            assertDoesNotThrow(() -> syncDeeds().succeeded());
            assertDoesNotThrow(() -> execute("DELETE FROM deeds WHERE id = '9'"));
          }
        });
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7", "8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/records", "/deletions"})
  void aBrokenReplacingPassForgetsNoDeletion(String brokenAt) throws Exception {
    String old = syncDeeds("--json").succeeded().json().path("source").asText();
    execute("DELETE FROM deeds WHERE id = '8'");
    office.beforeEachCall(
        call -> {
          if (call.endsWith(brokenAt)) {
            throw new NearjoinException(ErrorCode.DISK_FAILED, "The pass breaks off.");
          }
        });
    assertThat(sync("--query", "SELECT * FROM deeds", "--replaces", old).exitCode())
        .isEqualTo(ExitCode.DISK_FAILED);

    office.beforeEachCall(_ -> {});
    execute("DELETE FROM deeds WHERE id = '7'");
    sync("--query", "SELECT * FROM deeds").succeeded();
    assertThat(office.records()).containsOnlyKeys("007");
    assertThat(office.sources.sources()).hasSize(1);
    assertThat(office.sources.problem()).isEmpty();
  }

  @Test
  void aDryRunForgetsNothing() throws Exception {
    String name = syncDeeds("--json").json().path("source").asText();
    assertThat(atOffice("sync", "--office", "north", "--forget", name, "--dry-run").exitCode())
        .isEqualTo(ExitCode.BAD_INPUT);
    assertThat(office.sources.sources()).hasSize(1);
  }

  @Test
  void theOfficeHearsOfAMissingPasswordFile() throws Exception {
    syncDeeds().succeeded();
    assertThat(syncDeeds("--password-file", home.resolve("gone")).exitCode())
        .isEqualTo(ExitCode.NOT_FOUND);
    assertThat(office.sources.problem().orElseThrow()).contains("failing");
  }

  @Test
  void aLockedDatabaseIsWaitedForAndThenWorthAnotherTry() throws Exception {
    try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor();
        Connection writer = connect();
        var statement = writer.createStatement()) {
      statement.execute("BEGIN EXCLUSIVE");
      assertThat(atOffice(syncOf(Path.of(file() + "?busy_timeout=10"))).exitCode())
          .isEqualTo(ExitCode.UNAVAILABLE);

      Future<Cli.Outcome> pass = thread.submit(() -> syncDeeds());
      // Longer than the driver waits by itself.
      Thread.sleep(4_000);
      statement.execute("COMMIT");
      pass.get().succeeded();
    }
  }

  @Test
  void anApplicationsOwnCollationStopsOnlyAQueryThatUsesIt() throws Exception {
    execute(
        "CREATE TABLE plots (id, owner COLLATE NOCASE, town COLLATE RTRIM)",
        "INSERT INTO plots VALUES (1, 'Ann', 'Ely'), (2, 'ann', 'Ely')",
        "CREATE VIEW shown AS SELECT * FROM plots");
    execute(
        "PRAGMA writable_schema = ON",
        "UPDATE sqlite_schema SET sql = replace(replace(sql, 'NOCASE', 'LOCALIZED'), 'RTRIM', '\"de (DE)\"')");
    sync("--query", "SELECT id, owner, town FROM plots").succeeded();
    sync("--table", "shown", "--id-prefix", "v").succeeded();
    assertThat(sync("--query", "SELECT * FROM plots WHERE owner = 'Ann'", "--id-prefix", "a").err())
        .contains("collation LOCALIZED", "COLLATE BINARY");
    sync("--query", "SELECT * FROM plots WHERE owner COLLATE BINARY = 'Ann'", "--id-prefix", "b")
        .succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2", "v1", "v2", "b1");
  }

  @Test
  void aSourceOfRelease040KeepsItsLimitAndTakesItsEqualRecords() throws Exception {
    upgradeFrom("[0, 5]");
    assertThat(syncDeeds().succeeded().err()).contains("keeps 2 records", "--adopt");
    assertThat(office.sources.sources()).singleElement().matches(it -> it.maxAgeSeconds() == 60);

    execute("DELETE FROM deeds WHERE id = '7'");
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "8", "row is gone", "by hand");
  }

  @Test
  void aRecordThatIsTakenOverWhileItsRowIsBadGoesWithTheRow() throws Exception {
    load("id,owner\n7,Ada\n");
    execute("UPDATE deeds SET owner = CAST(x'e8' AS TEXT) WHERE id = '7'");
    assertThat(syncDeeds("--adopt").err()).contains("The row '7' is skipped");
    assertThat(office.records()).containsKey("7");

    execute("DELETE FROM deeds WHERE id = '7'");
    syncDeeds().succeeded();
    assertThat(office.records()).doesNotContainKey("7");
  }

  /** An office with five records, and the source as release 0.4.0 named and stored it. */
  private void upgradeFrom(String owned) throws Exception {
    long hash = Hashing.xxh3_64().hashCharsToLong("[jdbc:sqlite:" + file() + ", deeds, ]");
    String sources =
        """
        {"sources": [{"name": "deeds-%06x", "id_prefix": "", "read_at_millis": 5,
          "max_age_seconds": 60, "failing": false, "owned": %s}], "loads": []}"""
            .formatted(hash >>> 40, owned);
    List<Change> writes =
        Stream.of(
                "{\"id\":\"007\",\"owner\":\"Díaz\"}",
                "{\"id\":\"7\",\"owner\":\"Ada\"}",
                "{\"id\":\"8\"}",
                "{\"id\":\"row is gone\"}",
                "{\"id\":\"by hand\"}")
            .map(json -> Change.put(ValidRecord.parse(json.getBytes(UTF_8))))
            .toList();
    office.close();
    office = new LoneOffice(home, "north", store -> store.write(writes), sources);
  }

  /** Puts another folder at the path, as another container would see it. */
  private void mountDatabase(Path mount, String folder, String... ids) throws Exception {
    Files.deleteIfExists(mount);
    Files.createSymbolicLink(mount, Files.createDirectory(home.resolve(folder)));
    try (Connection database =
            DriverManager.getConnection("jdbc:sqlite:" + mount + "/registry.db");
        var statement = database.createStatement()) {
      statement.execute("CREATE TABLE deeds (id text)");
      statement.execute("INSERT INTO deeds VALUES (" + String.join("), (", ids) + ")");
    }
  }

  private static Object[] syncOf(Path file, Object... more) {
    Stream<Object> usual =
        Stream.of(
            "sync", "--office", "north", "--database", "jdbc:sqlite:" + file, "--table", "deeds");
    return Stream.concat(usual, Stream.of(more)).toArray();
  }

  private Path file() {
    return home.resolve("registry.db");
  }
}
