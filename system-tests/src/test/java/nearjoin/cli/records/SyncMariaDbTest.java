package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A database whose driver the operator supplies: Debian's MariaDB, with Debian's driver. */
class SyncMariaDbTest extends SyncContract {
  private static BinlogServer server;
  private final String url = server.url();
  private String givenUrl = url;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = BinlogServer.mariaDbOrSkip(folder);
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.kill();
    }
  }

  @Override
  Connection connect() throws SQLException {
    return server.connect();
  }

  @Override
  List<Object> databaseOptions() throws IOException {
    Path file = Files.writeString(home.resolve("password"), BinlogServer.PASSWORD);
    return List.of(
        "--database",
        givenUrl,
        "--driver",
        server.jar,
        "--user",
        BinlogServer.USER,
        "--password-file",
        file);
  }

  @Override
  String longText() {
    return "mediumtext";
  }

  @Override
  String bytes() {
    return "binary(4)";
  }

  @Test
  void theFirstSessionUnderANamedZoneMayRunAQuery() throws Exception {
    execute(
        "INSERT INTO mysql.time_zone VALUES (9001, 'N')",
        "INSERT INTO mysql.time_zone_name VALUES ('America/Lima', 9001)",
        "INSERT INTO mysql.time_zone_transition_type VALUES (9001, 0, -18000, 0, 'PET')");
    givenUrl = url + "?sessionVariables=time_zone='America/Lima'";
    sync("--query", "SELECT 1 AS id, @@time_zone AS zone").succeeded();
    assertThat(office.records().get("1")).contains("America/Lima");
  }

  @Test
  void aListIsWholeWhateverTheServersLimit() throws Exception {
    givenUrl = url + "?sessionVariables=group_concat_max_len=1024";
    sync("--query", "SELECT 1 AS id, GROUP_CONCAT('Heir', seq, ' Vale') AS heirs FROM seq_1_to_100")
        .succeeded();
    assertThat(office.records().get("1")).contains("Heir1 Vale", "Heir100 Vale");
  }

  @Test
  void aRecursionThatTheServerEndsEarlyDeletesNothing() throws Exception {
    String chain =
        "WITH RECURSIVE c AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM c WHERE id < 50) SELECT * FROM c";
    sync("--query", chain).succeeded();
    givenUrl = url + "?sessionVariables=max_recursive_iterations=40,max_error_count=0";
    Cli.Outcome cut = sync("--query", chain);
    assertThat(cut.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(cut.err()).contains("Warning 1931", "max_recursive_iterations");
    assertThat(office.records()).hasSize(50);
  }

  @Test
  void aRecursionThatIsCutWithinAFunctionDeletesNothing() throws Exception {
    execute(
        """
        CREATE FUNCTION depth() RETURNS int DETERMINISTIC BEGIN DECLARE n int;
          WITH RECURSIVE c AS (SELECT 1 AS i UNION ALL SELECT i + 1 FROM c WHERE i < 50)
          SELECT max(i) INTO n FROM c; RETURN n; END""",
        "CREATE VIEW linked AS SELECT seq AS id FROM seq_1_to_50 WHERE seq <= (SELECT depth())",
        "CREATE VIEW shown AS SELECT * FROM linked");
    sync("--table", "shown", "--trust-functions").succeeded();
    givenUrl = url + "?sessionVariables=max_recursive_iterations=40";
    Cli.Outcome cut = sync("--table", "shown");
    assertThat(cut.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(cut.err()).contains("stored function", "--trust-functions");
    assertThat(sync("--table", "shown", "--trust-functions").err()).contains("ended early");
    execute(
        "CREATE USER guest IDENTIFIED BY '" + BinlogServer.PASSWORD + "'",
        "GRANT SELECT, EXECUTE ON * TO guest",
        "SET GLOBAL init_connect = 'DO registry.depth()'");
    try {
      givenUrl += "&user=guest";
      assertThat(sync("--table", "shown").err()).contains("init_connect");
    } finally {
      givenUrl = givenUrl.replace("&user=guest", "");
      execute("SET GLOBAL init_connect = ''");
    }
    assertThat(office.records()).hasSize(50);

    sync("--query", "SELECT id, CONCAT(owner, '\\'?') AS depth FROM deeds", "--id-prefix", "d")
        .succeeded();
    givenUrl = url + "?sessionVariables=max_recursive_iterations=4294967295";
    sync("--table", "shown").succeeded();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1301     | SELECT seq AS id, REPEAT('x', seq * @@max_allowed_packet + 1) AS text FROM seq_1_to_2
          1264     | SELECT seq AS id, CAST(seq * 1000 AS decimal(3, 1)) AS sum FROM seq_1_to_2
          1977     | SELECT id, CONVERT(owner USING ascii) AS owner FROM deeds
          unlisted | SELECT seq AS id FROM seq_1_to_70000 WHERE seq / 0 > 0 OR seq = 1
          """)
  void aWarningChangesNothingUntilItIsSaidToBeHarmless(String code, String query) throws Exception {
    assertThat(sync("--query", query).err()).contains("Warning " + code, "nothing was changed");
    assertThat(office.records()).isEmpty();
    sync("--query", query, "--ignore-warning", code).succeeded();
    assertThat(office.records()).isNotEmpty();
  }

  @Test
  void aWarningOfWhatTheQueryAsksForIsOnlyPassedOn() throws Exception {
    String query = "SELECT seq AS id, seq / 0 AS share FROM seq_1_to_100";
    assertThat(sync("--query", query).succeeded().err()).containsOnlyOnce("Division by 0");
    assertThat(office.records()).hasSize(100);
  }

  @Test
  void aShapeIsWellKnownText() throws Exception {
    sync("--query", "SELECT 1 AS id, POINT(4.5, 50.5) AS site").succeeded();
    assertThat(office.records()).containsEntry("1", "{\"site\":\"POINT(4.5 50.5)\"}");
  }

  @Test
  void needsItsDriverNamed() {
    assertThat(atOffice("sync", "--office", "north", "--database", url, "--table", "deeds").err())
        .contains("--driver JAR");
  }

  @Test
  void valuesAreTheDatabasesOwnText() throws Exception {
    execute(
        "CREATE TABLE typed (id year, day date, at datetime, sum decimal(20, 10), sold bool, `b``t` bit(8))",
        "INSERT INTO typed VALUES (2019, '1950-06-00', '1582-10-10 02:30:00', 0, 2, 129)");
    sync("--table", "typed").succeeded();
    assertThat(office.records().get("2019"))
        .isEqualTo(
            """
            {"day":"1950-06-00","at":"1582-10-10 02:30:00","sum":"0.0000000000","sold":"2","b`t":"129"}""");
  }

  @Test
  void theServersLimitOnResultsHidesNoRow() throws Exception {
    givenUrl = url + "?sessionVariables=sql_select_limit=2";
    syncDeeds().succeeded();
    assertThat(office.records()).hasSize(3);
  }

  @Test
  void theServersLevelOfIsolationShowsNoHalfOfATransaction() throws Exception {
    givenUrl = url + "?sessionVariables=tx_isolation='READ-UNCOMMITTED'";
    try (Connection clerk = connect();
        Statement refill = clerk.createStatement()) {
      clerk.setAutoCommit(false);
      refill.execute("DELETE FROM deeds WHERE id = '7'");
      syncDeeds().succeeded();
      clerk.rollback();
    }
    assertThat(office.records()).hasSize(3);
  }

  @Test
  void skipsARowWhoseTextIsNotUtf8() throws Exception {
    execute("INSERT INTO deeds VALUES ('1', _utf8mb3 x'EDA080'), ('2', _utf8mb3 x'EFBFBD')");
    assertThat(syncDeeds().err()).contains("The row '1' is skipped", "not UTF-8");
    assertThat(office.records()).containsKey("2").doesNotContainKey("1");
  }

  @Test
  void aColumnThatIsLeftOutIsNeverRead() throws Exception {
    String query = "SELECT id, (SELECT id FROM deeds d WHERE d.id >= deeds.id) AS fails FROM deeds";
    sync("--query", query, "--exclude", "fails").succeeded();
  }

  @Test
  void aConnectionThatBreaksAmongTheFirstRowsFailsOnlyThePass() throws Exception {
    givenUrl = url + "?socketTimeout=1000";
    String query =
        "SELECT seq AS id, REPEAT('x', 20000) AS text, SLEEP(IF(seq = 9, 60, 0)) AS z FROM seq_1_to_9";
    assertThat(sync("--query", query).exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(office.sources.problem().orElseThrow()).contains("failing");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sslMode=verify-full", "sslmode=VERIFY_IDENTITY", "sslMode=trust", "ssl=true"})
  void aUrlThatAsksForTlsGetsItUnderAnySpelling(String option) throws Exception {
    givenUrl = url + "?" + option;
    assertThat(syncDeeds().err()).containsIgnoringCase("ssl not enabled");
    assertThat(office.records()).isEmpty();
  }

  @Test
  void theTransactionIsReadOnly() throws Exception {
    assertThat(sync("--query", "SELECT * FROM deeds FOR UPDATE").err()).contains("READ ONLY");
  }

  @Test
  void aServerThatIsNotNamedAsLoopbackMustUseTls() throws Exception {
    givenUrl = url.replace("127.0.0.1", "127.1");
    assertThat(syncDeeds().err()).containsIgnoringCase("ssl");
    assertThat(office.records()).isEmpty();
  }
}
