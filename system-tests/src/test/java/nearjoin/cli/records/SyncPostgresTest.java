package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SyncPostgresTest extends SyncContract {
  private static final String PASSWORD = "correct horse";
  private static PostgresServer server;
  private String givenPassword = PASSWORD;
  private String givenUser = "clerk";
  private String ownUrl = server.url();
  private String givenUrl = server.url();
  private List<Object> everyPassHas = List.of();

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = PostgresServer.startOrSkip(folder, "clerk", PASSWORD);
  }

  @AfterAll
  static void stopServer() throws Exception {
    if (server != null) {
      server.stop();
    }
  }

  @Override
  Connection connect() throws SQLException {
    return DriverManager.getConnection(ownUrl, "clerk", PASSWORD);
  }

  @Override
  List<Object> databaseOptions() throws IOException {
    Path file = Files.writeString(home.resolve("password"), givenPassword + "\n");
    List<Object> login =
        List.of("--database", givenUrl, "--user", givenUser, "--password-file", file);
    return Stream.concat(login.stream(), everyPassHas.stream()).toList();
  }

  @Override
  String bytes() {
    return "bytea";
  }

  @Override
  String bytesOf(String hex) {
    return "'\\x" + hex + "'";
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          day_first  | DATABASE day_first SET datestyle = 'ISO, DMY'               | ""  | 2005-04-03
          german     | DATABASE german SET datestyle = German                      | ""  | 2005-04-03
          european   | DATABASE european SET datestyle = sql, european             | ""  | 2005-04-03
          by_role    | ROLE clerk IN DATABASE by_role SET datestyle = YMD          | ""  | 2003-04-05
          overridden | DATABASE overridden SET datestyle = DMY | ?options=-c%20datestyle=MDY | 2005-03-04
          iso_by_url | DATABASE iso_by_url SET datestyle = DMY | ?options=-c%20datestyle=ISO | 2005-04-03
          """)
  void textIsReadAsADateInTheDatabasesOrder(String database, String setting, String url, String day)
      throws Exception {
    useNewDatabase(database, "UTF8");
    execute(
        "ALTER " + setting, "CREATE VIEW typed AS SELECT 1 AS id, '03/04/05'::text::date AS filed");
    givenUrl += url;
    sync("--table", "typed").succeeded();
    assertThat(office.records()).containsEntry("1", "{\"filed\":\"" + day + "\"}");
  }

  @Test
  void rowsThatDependOnHowTheDatabaseWritesDatesAreRefused() throws Exception {
    useNewDatabase("slashed", "UTF8");
    execute(
        "ALTER DATABASE slashed SET datestyle = 'SQL, DMY'",
        "CREATE TABLE deeds AS SELECT n AS id, date '2019-01-01' + n AS filed FROM generate_series(1, 200) n");
    sync("--query", "SELECT * FROM deeds WHERE filed < '01/04/2019' AND filed <> '13/01/2018'")
        .succeeded();
    assertThat(office.records()).hasSize(89);

    Object[] asText = {
      "--query", "SELECT id, right(filed::text, 4) FROM deeds", "--id-prefix", "t/"
    };
    assertThat(sync(asText).err()).contains("DateStyle, SQL", "?options=-c%20datestyle=ISO");
    assertThat(office.records()).hasSize(89);
    givenUrl += "?options=-c%20datestyle=ISO";
    sync(asText).succeeded();
  }

  @Test
  void rowsThatDependOnAStyleThatTheUserCannotSeeAreRefused() throws Exception {
    execute("CREATE USER typist PASSWORD '" + PASSWORD + "'");
    givenUser = "typist";
    String days = "SELECT n AS id, date '2019-01-01' + n AS filed FROM generate_series(1, 9) n";
    String some = "SELECT id FROM (" + days + ") days WHERE filed::text LIKE '%.2019'";
    assertThat(sync("--query", some).err()).contains("DateStyle", "cannot see");
    for (String throughText :
        List.of("(filed || ' 10:00')::timestamp", "left(filed::text, 4)::int")) {
      String query =
          "SELECT id, %s AS at FROM (SELECT 1 AS id, date '2020-01-13' AS filed) one"
              .formatted(throughText);
      sync("--query", query, "--id-prefix", "text/", "--dry-run").succeeded();
    }
    sync("--query", days).succeeded();
  }

  @Test
  void rangesOfDatesDoNotDependOnAStyle() throws Exception {
    execute("CREATE USER lessor PASSWORD '" + PASSWORD + "'");
    givenUser = "lessor";
    String terms =
        "SELECT n AS id, daterange(date '2019-04-03' + n, NULL) AS term FROM generate_series(1, 9) n";
    sync("--query", "SELECT *, ARRAY[term] AS terms FROM (" + terms + ") t").succeeded();
    assertThat(office.records().get("1")).contains("[2019-04-04,)");
    String lastAsText = "SELECT id, CASE WHEN id = 9 THEN term::text END FROM (" + terms + ") t";
    assertThat(sync("--query", lastAsText).err()).contains("DateStyle");
  }

  @Test
  void aZoneInTheUrlCounts() throws Exception {
    givenUrl += "?options=-c%20TimeZone=Asia/Tokyo";
    sync("--query", "SELECT 1 AS id, '2021-07-08 15:00Z'::timestamptz AS filed").succeeded();
    assertThat(office.records().get("1")).contains("2021-07-09 00:00:00+09");
  }

  @Test
  void aZoneThatOnlyAFunctionsLiteralDependsOnIsAskedFor() throws Exception {
    useNewDatabase("planned", "UTF8");
    execute("CREATE USER planner PASSWORD '" + PASSWORD + "'");
    execute(
        """
        CREATE FUNCTION opening() RETURNS bigint LANGUAGE plpgsql AS
        $$BEGIN RETURN extract(epoch FROM timestamptz '2019-01-01'); END$$""");
    givenUser = "planner";
    assertThat(sync("--query", "SELECT opening() AS id").err()).contains("--zone");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 200})
  void aWarningChangesNothingUntilItIsSaidToBeHarmless(int row) throws Exception {
    useNewDatabase("warned_" + row, "UTF8");
    execute(
        "ALTER DATABASE warned_" + row + " SET client_min_messages = error",
        """
        CREATE FUNCTION readable(n int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
          RAISE NOTICE 'Reading'; IF n = %d THEN RAISE WARNING 'A row is lost'; END IF; RETURN n <> %1$d; END$$"""
            .formatted(row));
    String query = "SELECT id FROM generate_series(1, 200) id WHERE readable(id)";
    assertThat(sync("--query", query).err()).contains("A row is lost", "--ignore-warning 01000");
    assertThat(office.records()).isEmpty();
    sync("--query", query, "--ignore-warning", "01000").succeeded();
    assertThat(office.records()).hasSize(199);
  }

  @Test
  void anIndexThatMayGivePartOfItsRowsGivesAll() throws Exception {
    useNewDatabase("fuzzy", "UTF8");
    execute(
        "CREATE TABLE deeds AS SELECT generate_series(1, 2000) AS id, '{1}'::int[] AS lots",
        "CREATE INDEX ON deeds USING gin (lots)",
        "ALTER DATABASE fuzzy SET gin_fuzzy_search_limit = 10",
        "ALTER DATABASE fuzzy SET enable_seqscan = off");
    sync("--query", "SELECT id FROM deeds WHERE lots @> '{1}'").succeeded();
    assertThat(office.records()).hasSize(2000);
  }

  @Test
  void aTableMayHaveTheNameOfAType() throws Exception {
    execute(
        "CREATE TABLE point (id serial, source char(4) DEFAULT 'ab')",
        "INSERT INTO point DEFAULT VALUES");
    sync("--table", "point").succeeded();
    assertThat(office.records()).isEqualTo(Map.of("1", "{\"source\":\"ab\"}"));
  }

  @Test
  void aNameThatFitsTwoTablesNeedsItsQuotes() throws Exception {
    execute(
        "CREATE TABLE Äcker_Nord AS SELECT 1 AS id",
        "CREATE TABLE \"Äcker_Nord\" AS SELECT 2 AS id");
    assertThat(sync("--table", "Äcker_Nord").err()).contains("\"Äcker_Nord\" and \"Äcker_nord\"");
    sync("--table", "PUBLIC.\"Äcker_Nord\"").succeeded();
    assertThat(office.records()).containsOnlyKeys("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          point   | (4.5,-50.5)         | POINT(4.5 -50.5)
          lseg    | [(1,2),(3,4)]       | LINESTRING(1 2,3 4)
          path    | ((1,2),(3,4),(5,2)) | LINESTRING(1 2,3 4,5 2,1 2)
          polygon | ((1,2),(3,4),(5,2)) | POLYGON((1 2,3 4,5 2,1 2))
          box     | (3,4),(1,2)         | POLYGON((3 4,1 4,1 2,3 2,3 4))
          circle  | <(1,2),0.5>         | CIRCULARSTRING(0.5 2,1.5 2,0.5 2)
          """)
  void aShapeIsWellKnownText(String type, String value, String text) throws Exception {
    sync("--query", "SELECT 1 AS id, '%s'::%s AS site".formatted(value, type)).succeeded();
    assertThat(office.records()).containsEntry("1", "{\"site\":\"" + text + "\"}");
  }

  @Test
  void valuesAreTheDatabasesOwnText() throws Exception {
    sync(
            "--zone",
            "UTC",
            "--query",
            """
            SELECT 1 AS id, 1250.00::numeric(9, 2) AS price, true AS sold,
              '2019-03-14 12:00+02'::timestamptz AS filed, '{"lot": 1.50}'::jsonb AS more""")
        .succeeded();
    assertThat(office.records().get("1"))
        .isEqualTo(
            """
            {"price":"1250.00","sold":true,"filed":"2019-03-14 10:00:00+00","more":{"lot":1.50}}""");
  }

  @Test
  void arraysAreListsPaddingIsDroppedAndDaysAreTheDatabasesOwn() throws Exception {
    execute("ALTER DATABASE postgres SET timezone = 'Asia/Taipei'");
    String query =
        "SELECT 1 AS id, '{3,NULL,5}'::int[] AS lots, 'deed'::char(9) AS kind,"
            + " '2021-07-08 16:00Z'::timestamptz::date AS filed";
    sync("--query", query).succeeded();
    assertThat(office.records().get("1"))
        .isEqualTo("{\"lots\":[\"3\",null,\"5\"],\"kind\":\"deed\",\"filed\":\"2021-07-09\"}");
  }

  @Test
  void innerArraysAreListsTooAndArraysOfBytesAreRefused() throws Exception {
    String query =
        """
        SELECT 1 AS id, '{{"Ann, Vale",NULL},{"NULL",Bo}}'::text[] AS parties, '{t,f}'::bool[] AS sold,
          ARRAY['{"a": 1}'::jsonb] AS more, '{{1.250}}'::numeric[] AS shares, '{}'::int[] AS none,
          ARRAY['x'::bytea] AS scans""";
    assertThat(sync("--query", query).err()).contains("'scans' holds bytes");
    sync("--query", query, "--exclude", "scans", "--decimal-comma").succeeded();
    assertThat(office.records().get("1"))
        .isEqualTo(
            """
            {"parties":[["Ann, Vale",null],["NULL","Bo"]],"sold":[true,false],"more":[{"a":1}],\
            "shares":[["1.250"]],"none":[]}""");
  }

  @Test
  void aJsonValueInAnIdIsItsTextOrItsDigits() throws Exception {
    String query =
        "SELECT lot::jsonb, 1 AS a, 2 AS a FROM unnest(ARRAY['11', '\"14-B\"', '[1]']) lot";
    assertThat(sync("--query", query, "--id-column", "lot").err())
        .contains("text or a whole number");
    assertThat(office.records())
        .containsOnlyKeys("11", "14-B")
        .containsValue("{\"a\":\"1\",\"a (2)\":\"2\"}");
  }

  @Test
  void anOffsetIsEastOfGreenwich() throws Exception {
    String query = "SELECT 1 AS id, '2019-03-14 00:00+01'::timestamptz AS filed";
    for (String zone : List.of("+01:00", "utc+1", "Etc/GMT-1")) {
      sync("--query", query, "--zone", zone).succeeded();
      assertThat(office.records().get("1")).contains("2019-03-14 00:00:00+01");
    }
    sync("--query", query, "--zone", "-03:30", "--force").succeeded();
    assertThat(office.records().get("1")).contains("2019-03-13 19:30:00-03:30");
    assertThat(sync("--query", query, "--zone", "CET+1").err()).contains("such as +01:00");
  }

  @Test
  void theServersZoneIsFoundOrAskedFor() throws Exception {
    useNewDatabase("zoned", "UTF8");
    execute("ALTER SYSTEM SET timezone = 'Europe/Berlin'", "SELECT pg_reload_conf()");
    execute(
        "CREATE TABLE deeds AS SELECT 1 AS id, '2019-03-14 00:00+01'::timestamptz AS filed",
        "CREATE VIEW days AS SELECT id, filed::date FROM deeds",
        "CREATE USER zoneless PASSWORD '" + PASSWORD + "'",
        "GRANT SELECT ON deeds, days TO zoneless");
    syncDeeds().succeeded();
    assertThat(office.records().get("1")).contains("2019-03-14 00:00:00+01");

    givenUser = "zoneless";
    assertThat(syncDeeds("--id-prefix", "a").err()).contains("--zone");
    assertThat(sync("--table", "days", "--id-prefix", "b").err()).contains("--zone");
    sync("--table", "days", "--id-prefix", "c", "--exclude", "filed").succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "c1");
  }

  @ParameterizedTest
  @CsvSource({
    "SQL_ASCII, \\xe9, \\xc3\\xa9",
    "WIN1252, \\x81, \\xe9",
    "EUC_JP, \\xf5\\xa1, \\x8f\\xab\\xb1",
    "EUC_CN, \\xaa\\xa1, \\xa8\\xa6"
  })
  void aRowOfInvalidTextIsNamedAndSkipped(String encoding, String bad, String good)
      throws Exception {
    useNewDatabase(encoding.toLowerCase(Locale.ROOT), encoding);
    execute(
        "CREATE TABLE deeds (id int, owner text, heirs text[])",
        "INSERT INTO deeds VALUES (1, E'Jos%s', '{Bo}'), (2, E'Jos%s', NULL), (3, NULL, ARRAY[E'%2$s'])"
            .formatted(good, bad));
    Cli.Outcome outcome = syncDeeds();
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err())
        .contains("'2' is skipped. Its 'owner'", "'3' is skipped. Its 'heirs'");
    assertThat(office.records()).isEqualTo(Map.of("1", "{\"owner\":\"José\",\"heirs\":[\"Bo\"]}"));
  }

  @Test
  void anotherServerAtTheSameAddressChangesNothing(@TempDir Path one, @TempDir Path other)
      throws Exception {
    PostgresServer first = PostgresServer.startOrSkip(one, "clerk", PASSWORD);
    ownUrl = givenUrl = first.url();
    try {
      execute("CREATE TABLE deeds AS SELECT generate_series(1, 3) AS id");
      syncDeeds().succeeded();
    } finally {
      first.stop();
    }
    PostgresServer second = PostgresServer.startOrSkip(other, "clerk", PASSWORD, first.port());
    try {
      execute("CREATE TABLE deeds AS SELECT generate_series(1, 2) AS id");
      assertThat(syncDeeds().err()).contains("another machine or database");
    } finally {
      second.stop();
    }
    assertThat(office.records()).containsOnlyKeys("1", "2", "3");
  }

  @Test
  void aWriteBetweenTheTrialsOfZonesIsNoDependenceOnTheZone() throws Exception {
    useNewDatabase("busy", "UTF8");
    execute(
        "CREATE TABLE deeds AS SELECT 1 AS id",
        "CREATE USER beside PASSWORD '" + PASSWORD + "'",
        "GRANT SELECT ON deeds TO beside");
    givenUser = "beside";
    syncBeside(
            "SELECT pg_advisory_lock(1)",
            "INSERT INTO deeds VALUES (2); COMMIT; SELECT pg_advisory_unlock(1)",
            "SELECT id FROM deeds, pg_advisory_xact_lock(1)")
        .succeeded();
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @ParameterizedTest
  @CsvSource({
    "attached, DELETE FROM rest; CREATE TABLE hill AS SELECT 1 AS id; ALTER TABLE deeds ATTACH PARTITION hill FOR VALUES IN (1)",
    "merged, DROP TABLE town; INSERT INTO rest VALUES (2)",
    "renamed, INSERT INTO spare TABLE deeds; ALTER TABLE shown RENAME TO former; ALTER TABLE spare RENAME TO shown",
    "emptied, TRUNCATE town; INSERT INTO town VALUES (2)",
    "redefined, INSERT INTO spare TABLE deeds; CREATE OR REPLACE VIEW shown AS TABLE spare"
  })
  void rowsThatMoveBetweenTablesInOneTransactionAreAllRead(String database, String change)
      throws Exception {
    useNewDatabase(database, "UTF8");
    execute(
        "CREATE TABLE deeds (id int) PARTITION BY LIST (id)",
        "CREATE TABLE town PARTITION OF deeds FOR VALUES IN (2)",
        "CREATE TABLE rest PARTITION OF deeds DEFAULT",
        "INSERT INTO deeds VALUES (1), (2)",
        "CREATE TABLE spare (id int)",
        "CREATE VIEW shown AS TABLE deeds");
    syncBeside(change, "COMMIT", inAFunction("SELECT * FROM shown")).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void rowsThatMoveWithAPartitionsBoundAreNotPrunedAway() throws Exception {
    useNewDatabase("rebounded", "UTF8");
    execute(
        "CREATE TABLE deeds (id int) PARTITION BY RANGE (id)",
        "CREATE TABLE archive PARTITION OF deeds FOR VALUES FROM (0) TO (2)",
        "CREATE TABLE recent PARTITION OF deeds FOR VALUES FROM (2) TO (9)",
        "INSERT INTO deeds VALUES (1), (2)");
    String change =
        """
        ALTER TABLE deeds DETACH PARTITION archive; ALTER TABLE deeds DETACH PARTITION recent;
        DELETE FROM recent; INSERT INTO archive VALUES (2);
        ALTER TABLE deeds ATTACH PARTITION archive FOR VALUES FROM (0) TO (3);
        ALTER TABLE deeds ATTACH PARTITION recent FOR VALUES FROM (3) TO (9)""";
    syncBeside(change, "COMMIT", inAFunction("SELECT * FROM deeds WHERE id <= 2")).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void rowsThatMoveWithAChildTablesConstraintAreNotPrunedAway() throws Exception {
    useNewDatabase("constrained", "UTF8");
    execute(
        "CREATE TABLE deeds AS SELECT 1 AS id",
        "CREATE TABLE recent () INHERITS (deeds)",
        "INSERT INTO recent VALUES (2)");
    String change =
        "DELETE FROM recent; INSERT INTO deeds VALUES (2); ALTER TABLE recent ADD CHECK (id > 2)";
    syncBeside(change, "COMMIT", inAFunction("SELECT * FROM deeds WHERE id <= 2")).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void aColumnThatIsReplacedInOneTransactionNeverLooksEmpty() throws Exception {
    useNewDatabase("migrated", "UTF8");
    execute("CREATE TABLE deeds AS SELECT 1 AS id, 'Ann' AS buyer");
    String change = "ALTER TABLE deeds ADD owner text; UPDATE deeds SET owner = buyer";
    syncBeside(change + "; ALTER TABLE deeds DROP buyer", "COMMIT", "TABLE deeds").succeeded();
    assertThat(office.records()).containsEntry("1", "{\"owner\":\"Ann\"}");
  }

  @ParameterizedTest
  @CsvSource({
    "volatile, DELETE FROM open; INSERT INTO closed VALUES (2); LOCK open",
    "stable, TRUNCATE open; INSERT INTO open VALUES (2)"
  })
  void aFunctionsQueriesAreOfOneState(String kind, String change) throws Exception {
    useNewDatabase(kind + "_function", "UTF8");
    execute(
        "CREATE TABLE closed AS SELECT 1 AS id",
        "CREATE TABLE open AS SELECT 2 AS id",
        """
        CREATE FUNCTION all_deeds() RETURNS SETOF closed LANGUAGE plpgsql %s AS
        'BEGIN RETURN QUERY TABLE closed; RETURN QUERY TABLE open; END'"""
            .formatted(kind));
    syncBeside(change, "COMMIT", "SELECT * FROM all_deeds()").succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  /** The superuser can see the database's zone, and the other user's pass tries several. */
  @ParameterizedTest
  @CsvSource({
    "refilled, clerk, TRUNCATE hill; INSERT INTO hill VALUES (1)",
    "tried, trier, TRUNCATE hill; INSERT INTO hill VALUES (1)",
    "rewritten, clerk, ALTER TABLE hill ADD serial_no bigserial",
    "swapped, clerk, DROP TABLE hill; CREATE TABLE hill AS SELECT 1 AS id"
  })
  void aTableThatIsMadeAnewInOneTransactionNeverLooksEmpty(
      String database, String user, String change) throws Exception {
    useNewDatabase(database, "UTF8");
    execute("CREATE TABLE hill AS SELECT 1 AS id", "CREATE TABLE town AS SELECT 2 AS id");
    if (!user.equals(givenUser)) {
      execute(
          "CREATE USER " + user + " PASSWORD '" + PASSWORD + "'",
          "GRANT SELECT ON hill, town TO " + user);
      givenUser = user;
    }
    syncBeside(change, "COMMIT", inAFunction("SELECT id FROM hill UNION ALL SELECT id FROM town"))
        .succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void aRefreshThatIsUnderWayCostsNoReading() throws Exception {
    useNewDatabase("refreshed", "UTF8");
    execute("CREATE MATERIALIZED VIEW deeds AS SELECT 1 AS id");
    AtomicInteger readings = new AtomicInteger();
    office.beforeEachCall(call -> readings.addAndGet(call.endsWith("/digests") ? 1 : 0));
    syncBeside("REFRESH MATERIALIZED VIEW deeds", "COMMIT", "TABLE deeds").succeeded();
    assertThat(readings).hasValue(1);
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @ParameterizedTest
  @CsvSource({
    "other_schema, TABLE live.hill, ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live",
    "other_function, SELECT hill(), CREATE OR REPLACE FUNCTION hill() RETURNS SETOF int LANGUAGE sql AS 'TABLE next.hill'"
  })
  void aNameThatMovesToATableWhichWasJustFilledNeverLooksEmpty(
      String database, String hill, String move) throws Exception {
    useNewDatabase(database, "UTF8");
    execute(
        "CREATE SCHEMA live",
        "CREATE SCHEMA next",
        "CREATE TABLE live.hill AS SELECT 1 AS id",
        "CREATE TABLE next.hill (id int)",
        "CREATE TABLE town AS SELECT 2 AS id",
        "CREATE FUNCTION hill() RETURNS SETOF int LANGUAGE sql AS 'TABLE live.hill'");
    String change = "LOCK town; INSERT INTO next.hill VALUES (1); " + move;
    syncBeside(change, "COMMIT", inAFunction("TABLE town UNION ALL " + hill)).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  /** The lock on the catalog only puts the second rebuild right after the reading's commit. */
  @Test
  void aTableThatIsMadeAnewBeforeAndAfterItIsReadNeverLooksEmpty() throws Exception {
    useNewDatabase("rebuilt_twice", "UTF8");
    execute("CREATE TABLE hill AS SELECT 1 AS id", "CREATE TABLE town AS SELECT 2 AS id");
    String rebuild = "DROP TABLE hill; CREATE TABLE hill AS SELECT 1 AS id";
    String query = inAFunction("SELECT 0 FROM pg_policy UNION ALL TABLE hill UNION ALL TABLE town");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = connect();
        Connection next = connect();
        Statement first = job.createStatement();
        Statement second = next.createStatement()) {
      first.execute("BEGIN; " + rebuild);
      Future<Cli.Outcome> pass = threads.submit(() -> sync("--query", query));
      awaitWaiters(1, pass);
      Future<Boolean> queued =
          threads.submit(() -> second.execute("BEGIN; LOCK pg_policy; " + rebuild + "; COMMIT"));
      awaitWaiters(2, pass);
      first.execute("COMMIT");
      queued.get();
      pass.get().succeeded();
    }
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void aFunctionThatMovesDuringEachReadingDeletesNothing() throws Exception {
    useNewDatabase("rotated", "UTF8");
    String hill =
        "CREATE OR REPLACE FUNCTION hill() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1 FROM fills WHERE n = %d'";
    execute(
        "CREATE TABLE town AS SELECT 2 AS id",
        "CREATE TABLE fills AS SELECT 0 AS n",
        hill.formatted(0));
    String query = inAFunction("TABLE town UNION ALL SELECT hill()");
    sync("--query", query).succeeded();
    Cli.Outcome outcome =
        syncBesideEachReading(
            round ->
                "LOCK town; INSERT INTO fills VALUES (" + round + "); " + hill.formatted(round),
            query);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(outcome.err()).contains("its function hill", "--trust-functions");
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void aJobThatKeepsReplacingAFunctionStopsNoSourceThatTrustsItsOwn() throws Exception {
    useNewDatabase("generated", "UTF8");
    String stamp = "CREATE OR REPLACE FUNCTION stamp() RETURNS int LANGUAGE sql AS 'SELECT %d'";
    execute("CREATE TABLE town AS SELECT 2 AS id", stamp.formatted(0));
    everyPassHas = List.of("--trust-functions");
    syncBesideEachReading(
            round -> "LOCK town; " + stamp.formatted(round), inAFunction("TABLE town"))
        .succeeded();
    assertThat(office.records()).containsOnlyKeys("2");
  }

  @Test
  void anOverloadThatTakesACallOverIsAChangedFunction() throws Exception {
    useNewDatabase("overloaded", "UTF8");
    String hill = "CREATE FUNCTION hill(%s) RETURNS SETOF int LANGUAGE sql AS '%s'";
    execute(
        "CREATE TABLE town AS SELECT 2 AS id",
        "CREATE TABLE next (id int)",
        hill.formatted("bigint", "SELECT 1"));
    String change =
        "LOCK town; INSERT INTO next VALUES (1); " + hill.formatted("int", "TABLE next");
    syncBeside(change, "COMMIT", inAFunction("TABLE town UNION ALL SELECT hill(0)")).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void aFunctionWhoseNameIsNotUtf8StopsNoPass() throws Exception {
    useNewDatabase("latin_names", "SQL_ASCII");
    execute(
        "CREATE TABLE deeds AS SELECT 1 AS id",
        """
        DO $$BEGIN EXECUTE format('CREATE FUNCTION %I() RETURNS int LANGUAGE sql AS %L',
          convert_from('\\x6772f6', 'SQL_ASCII'), 'SELECT 1'); END$$""");
    sync("--query", "TABLE deeds").succeeded();
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @Test
  void aForeignTableThatIsRefilledInOneTransactionNeverLooksEmpty() throws Exception {
    makeAForeignTable("remote_and_new");
    syncBeside("TRUNCATE hill; INSERT INTO hill VALUES (1)", "COMMIT", inAFunction("TABLE deeds"))
        .succeeded();
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @Test
  void aForeignTableThatIsEmptyIsFollowed() throws Exception {
    makeAForeignTable("remote_and_empty");
    execute("TRUNCATE hill");
    syncDeeds().succeeded();
  }

  @Test
  void aFirstPassNeverSavesPartOfARefilledForeignTableBesideOthers() throws Exception {
    makeAForeignTable("remote_and_local");
    String query = inAFunction("TABLE deeds UNION ALL SELECT 3");
    everyPassHas = List.of();
    Cli.Outcome outcome = syncBeside("TRUNCATE hill; INSERT INTO hill VALUES (1)", "COMMIT", query);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("reads a foreign table", "--remote-tables");
    assertThat(office.records()).isEmpty();
    assertThat(office.sources.problem().orElseThrow()).contains("failing");
  }

  @Test
  void besideDblinkOnlyAPlainTableIsFollowedUnasked() throws Exception {
    useNewDatabase("linked", "UTF8");
    execute(
        "CREATE EXTENSION dblink",
        "CREATE TABLE deeds AS SELECT 1 AS id",
        "CREATE VIEW far AS SELECT * FROM dblink('host=127.0.0.1 port=%d user=clerk password=''%s'' dbname=linked', 'SELECT 2') AS far (id int)"
            .formatted(server.port(), PASSWORD));
    syncDeeds().succeeded();
    assertThat(sync("--table", "far").err()).contains("dblink", "--trust-remote-tables");
    assertThat(sync("--table", "far", "--remote-tables").exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(office.records()).containsOnlyKeys("1");
    sync("--table", "far", "--trust-remote-tables").succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void besideDblinkAForeignTableIsStillFollowedButAViewOfItIsNot() throws Exception {
    makeAForeignTable("remote_and_linked");
    execute("CREATE EXTENSION dblink", "CREATE VIEW seen AS TABLE deeds");
    syncDeeds().succeeded();
    execute("UPDATE hill SET id = 3 WHERE id = 1");
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("2", "3");

    assertThat(sync("--table", "seen", "--id-prefix", "v").err()).contains("--trust-remote-tables");
    assertThat(office.records()).containsOnlyKeys("2", "3");
  }

  @Test
  void aForeignTableThatIsRefilledInOneTransactionLosesOnlyTheRowsThatAreGone() throws Exception {
    String query = followAForeignTable("remote");
    syncBeside("TRUNCATE hill; INSERT INTO hill VALUES (1), (4)", "COMMIT", query).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "3", "4");
  }

  @Test
  void aRowThatAnyReadingOfAForeignTableShowsKeepsItsRecord() throws Exception {
    String query = followAForeignTable("remote_and_busy");
    everyPassHas = List.of("--trust-remote-tables");
    // The first of each two readings meets a refill, and the second only a lock.
    syncBesideEachReading(
            round -> round % 2 == 1 ? "TRUNCATE hill; INSERT INTO hill VALUES (1)" : "LOCK hill",
            query)
        .succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "3");
  }

  @Test
  void aForeignTableThatIsRefilledDuringEachReadingNeverLooksEmpty() throws Exception {
    String query = followAForeignTable("restless");
    everyPassHas = List.of();
    Cli.Outcome outcome =
        syncBesideEachReading(_ -> "TRUNCATE hill; INSERT INTO hill VALUES (1), (2)", query);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("--remote-tables");
    assertThat(office.records()).containsOnlyKeys("1", "2", "3");
  }

  @Test
  void norDoesItUnderRemoteTables() throws Exception {
    String query = followAForeignTable("restless_and_allowed");
    Cli.Outcome outcome =
        syncBesideEachReading(_ -> "TRUNCATE hill; INSERT INTO hill VALUES (1), (2)", query);
    assertThat(office.records()).containsOnlyKeys("1", "2", "3");
    assertThat(outcome.err()).contains("may have been refilled");
  }

  @Test
  void underRemoteTablesAFirstPassHasAllOfARefilledTable() throws Exception {
    makeAForeignTable("remote_and_first");
    String query = inAFunction("TABLE deeds UNION ALL SELECT 3");
    syncBeside("TRUNCATE hill; INSERT INTO hill VALUES (1)", "COMMIT", query).succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "3");
  }

  @Test
  void throughDblinkRefillsDuringEachReadingDeleteNothing() throws Exception {
    String query = makeALinkedTable("linked_and_restless");
    sync("--query", query, "--trust-remote-tables").succeeded();
    Cli.Outcome outcome =
        syncBesideEachReading(_ -> "TRUNCATE hill; INSERT INTO hill VALUES (1), (2)", query);
    assertThat(office.records()).containsOnlyKeys("1", "2", "3");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(outcome.err()).contains("dblink", "--trust-remote-tables");
  }

  @Test
  void throughDblinkAFirstPassHasAllOfARefilledTableOrFails() throws Exception {
    String query = makeALinkedTable("linked_and_first");
    Cli.Outcome outcome =
        syncBesideEachReading(_ -> "TRUNCATE hill; INSERT INTO hill VALUES (1), (2)", query);
    assertThat(office.records()).hasSize(outcome.exitCode() == ExitCode.OK ? 3 : 0);
  }

  @Test
  void aWrapperThatHoldsNoLocksIsFollowedOnlyOnTheOperatorsWord() throws Exception {
    useNewDatabase("filed", "UTF8");
    everyPassHas = List.of("--remote-tables");
    String fill =
        "DO $$BEGIN EXECUTE format('COPY (SELECT generate_series(%d, %d)) TO %%L', current_setting('data_directory') || '/deeds.csv'); END$$";
    execute(
        fill.formatted(1, 2),
        "CREATE EXTENSION file_fdw",
        "CREATE SERVER files FOREIGN DATA WRAPPER file_fdw",
        "CREATE FOREIGN TABLE deeds (id int) SERVER files OPTIONS (filename 'deeds.csv')");
    assertThat(syncDeeds().err()).contains("--trust-remote-tables");
    assertThat(office.records()).isEmpty();
    execute(fill.formatted(1, 3));
    syncDeeds("--trust-remote-tables").succeeded();

    execute(fill.formatted(2, 4));
    assertThat(syncDeeds("--force").err()).contains("--trust-remote-tables");
    assertThat(office.records()).containsOnlyKeys("1", "2", "3");
    syncDeeds("--trust-remote-tables").succeeded();
    assertThat(office.records()).containsOnlyKeys("2", "3", "4");
  }

  @Test
  void aRemoteViewIsFollowedOnlyOnTheOperatorsWord() throws Exception {
    makeAForeignTable("remote_and_slow");
    execute(
        "CREATE VIEW slow AS SELECT 0 AS id FROM pg_sleep(60) UNION ALL TABLE hill",
        "ALTER FOREIGN TABLE deeds OPTIONS (SET table_name 'slow')");
    String query = "SELECT * FROM deeds WHERE id > 0";
    assertThat(sync("--query", query).err()).contains("no plain table", "--trust-remote-tables");
    assertThat(office.records()).isEmpty();
    sync("--query", query, "--trust-remote-tables").succeeded();
    assertThat(office.records()).containsOnlyKeys("1", "2");
  }

  @Test
  void norIsAForeignTableAtTheOtherEnd() throws Exception {
    makeAForeignTable("remote_and_filed");
    execute(
        "DO $$BEGIN EXECUTE format('COPY hill TO %L', current_setting('data_directory') || '/hill.csv'); END$$",
        "CREATE EXTENSION file_fdw",
        "CREATE SERVER files FOREIGN DATA WRAPPER file_fdw",
        "CREATE FOREIGN TABLE filed (id int) SERVER files OPTIONS (filename 'hill.csv')",
        "ALTER FOREIGN TABLE deeds OPTIONS (SET table_name 'filed')");
    assertThat(syncDeeds().err()).contains("no plain table", "--trust-remote-tables");
    assertThat(office.records()).isEmpty();
  }

  /** A query of the rows 1 and 2 of hill, which it locks only after its snapshot, and a local 3. */
  private String makeALinkedTable(String database) throws SQLException {
    everyPassHas = List.of("--remote-tables");
    useNewDatabase(database, "UTF8");
    execute("CREATE TABLE hill AS SELECT generate_series(1, 2) AS id", "CREATE EXTENSION dblink");
    execute(
        "ALTER DATABASE " + database + " SET default_transaction_isolation = 'repeatable read'");
    return "SELECT * FROM dblink('host=127.0.0.1 port=%d user=clerk password=''%s'' dbname=%s', 'TABLE hill') AS far (id int) UNION ALL SELECT 3"
        .formatted(server.port(), PASSWORD, database);
  }

  /** Makes a first pass of the rows 1 and 2 of the remote table hill, and a local 3. */
  private String followAForeignTable(String database) throws Exception {
    makeAForeignTable(database);
    String query = inAFunction("TABLE deeds UNION ALL SELECT 3");
    sync("--query", query).succeeded();
    return query;
  }

  private void makeAForeignTable(String database) throws SQLException {
    everyPassHas = List.of("--remote-tables");
    useNewDatabase(database, "UTF8");
    execute(
        "CREATE TABLE hill AS SELECT generate_series(1, 2) AS id",
        "CREATE EXTENSION postgres_fdw",
        "CREATE SERVER other FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname '%s')"
            .formatted(URI.create(ownUrl.substring("jdbc:".length())).getPort(), database),
        "CREATE USER MAPPING FOR clerk SERVER other OPTIONS (user 'clerk', password '"
            + PASSWORD
            + "')",
        "CREATE FOREIGN TABLE deeds (id int) SERVER other OPTIONS (table_name 'hill')");
  }

  /** A pass then meets the query's locks only after its snapshot. */
  private String inAFunction(String query) throws SQLException {
    execute(
        "CREATE FUNCTION ids() RETURNS TABLE (id int) LANGUAGE plpgsql AS $$BEGIN RETURN QUERY EXECUTE '%s'; END$$"
            .formatted(query));
    return "SELECT * FROM ids()";
  }

  /** A pass beside a transaction, which goes on once the pass waits for one of its locks. */
  private Cli.Outcome syncBeside(String first, String then, String query) throws Exception {
    try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor();
        Connection clerk = connect();
        Statement statement = clerk.createStatement()) {
      statement.execute("BEGIN; " + first);
      Future<Cli.Outcome> pass = thread.submit(() -> sync("--query", query));
      awaitWaiters(1, pass);
      statement.execute(then);
      return pass.get();
    }
  }

  /**
   * A pass of which each reading waits for a transaction, counted from 1. The next one queues for
   * its lock behind the reading, and so has it before the next reading can.
   */
  private Cli.Outcome syncBesideEachReading(IntFunction<String> change, String query)
      throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection odd = connect();
        Connection even = connect();
        Statement first = odd.createStatement();
        Statement second = even.createStatement()) {
      first.execute("BEGIN; " + change.apply(1));
      Future<Cli.Outcome> pass = threads.submit(() -> sync("--query", query));
      for (int round = 1; !pass.isDone(); round++) {
        Statement next = round % 2 == 1 ? second : first;
        String sql = "BEGIN; " + change.apply(round + 1);
        awaitWaiters(1, pass);
        Future<Boolean> queued = threads.submit(() -> next.execute(sql));
        awaitWaiters(2, pass);
        (round % 2 == 1 ? first : second).execute("COMMIT");
        queued.get();
      }
      return pass.get();
    }
  }

  private void awaitWaiters(int count, Future<?> unlessDone) throws Exception {
    String waiters = "SELECT FROM pg_locks WHERE NOT granted OFFSET " + (count - 1);
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      while (!unlessDone.isDone() && !statement.executeQuery(waiters).next()) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aServerThatHidesItsIdentifierAndItsFunctionsIsFollowed() throws Exception {
    useNewDatabase("discreet", "UTF8");
    execute(
        "CREATE TABLE deeds AS SELECT 1 AS id",
        "REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC",
        "REVOKE SELECT ON pg_proc FROM PUBLIC",
        "CREATE USER outsider PASSWORD '" + PASSWORD + "'",
        "GRANT SELECT ON deeds TO outsider");
    givenUser = "outsider";
    syncDeeds().succeeded();
    assertThat(sync("--query", "SELECT 2 AS id").err()).contains("pg_proc", "--trust-functions");
    assertThat(office.records()).containsOnlyKeys("1");
    sync("--query", "SELECT 2 AS id", "--trust-functions").succeeded();
  }

  @Test
  void aColumnThatIsLeftOutIsNeverRead() throws Exception {
    execute("CREATE USER few PASSWORD '" + PASSWORD + "'", "GRANT SELECT (id) ON deeds TO few");
    givenUser = "few";
    syncDeeds("--exclude", "owner").succeeded();
    assertThat(office.records()).hasSize(3);
  }

  @Test
  void aServerWithNoFreeConnectionIsWorthAnotherTry() throws Exception {
    execute("CREATE USER crowded CONNECTION LIMIT 0 PASSWORD '" + PASSWORD + "'");
    givenUser = "crowded";
    assertThat(syncDeeds().exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
  }

  private void useNewDatabase(String name, String encoding) throws SQLException {
    execute("CREATE DATABASE %s TEMPLATE template0 ENCODING '%s'".formatted(name, encoding));
    ownUrl = server.url().replaceFirst("postgres$", name);
    givenUrl = ownUrl;
  }

  @Test
  void rowsThatAPolicyHidesAreNotTakenForDeleted() throws Exception {
    execute("CREATE USER reader PASSWORD '" + PASSWORD + "'", "GRANT SELECT ON deeds TO reader");
    givenUser = "reader";
    syncDeeds().succeeded();
    execute(
        "ALTER TABLE deeds ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY few ON deeds USING (id <> '8')");

    assertThat(syncDeeds().err()).contains("--row-security");
    assertThat(office.records()).hasSize(3);
    syncDeeds("--row-security").succeeded();
    assertThat(office.records()).hasSize(2);
  }

  @Test
  void aTableStaysOneSourceWhenItsUrlGainsAnOption() throws Exception {
    String name = syncDeeds("--json").json().path("source").asText();
    givenUrl += "?socketTimeout=1800&options=-c%20statement_timeout=1h";
    execute("DELETE FROM deeds WHERE id = '8'");
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7");
    assertThat(office.sources.readAtMillis()).containsOnlyKeys(name);
  }

  @Test
  void tablesOfOneNameInOtherSchemasAreOtherSources() throws Exception {
    syncDeeds().succeeded();
    for (String schema : List.of("east", "west", "south")) {
      execute(
          "CREATE USER %s PASSWORD '%s'".formatted(schema, PASSWORD),
          "CREATE SCHEMA AUTHORIZATION %s CREATE TABLE deeds (id text)".formatted(schema),
          "INSERT INTO %s.deeds VALUES ('%1$s')".formatted(schema));
    }
    givenUrl = server.url() + "?currentSchema=west";
    syncDeeds().succeeded();
    givenUrl = server.url() + "?options=-c%20search_path=south";
    syncDeeds().succeeded();
    givenUrl = server.url();
    givenUser = "east";
    syncDeeds().succeeded();
    assertThat(office.records()).containsOnlyKeys("007", "7", "8", "east", "west", "south");
  }

  @Test
  void aServerThatIsNotNamedAsLoopbackMustUseTls() throws Exception {
    // The same server, under a spelling that only the resolver knows for this machine.
    givenUrl = server.url().replace("127.0.0.1", "127.1");
    assertThat(syncDeeds().err()).contains("does not support SSL");
    String remote = givenUrl;
    givenUrl = remote + "?sslMode=verify-full";
    assertThat(syncDeeds().err()).contains("would ignore 'sslMode'");
    givenUrl = remote + "?sslmode=disable";
    syncDeeds().succeeded();
  }

  @Test
  void rowsAreStreamed() throws Exception {
    givenUrl += "?preferQueryMode=simple";
    // A driver that read ahead to the end would meet the division by zero before the repeated id.
    String query = "SELECT 1 AS id, 1 / (5000 - n) AS x FROM generate_series(1, 5000) n";
    assertThat(sync("--query", query).err()).contains("Two rows have the id");
  }

  @Test
  void aQueryThatBreaksOffDeletesNothing() throws Exception {
    sync("--query", "SELECT n AS id FROM generate_series(1, 1010) n").succeeded();
    String failing = "SELECT n AS id FROM generate_series(1, 1010) n WHERE 1 / (1005 - n) >= 0";
    assertThat(sync("--query", failing).err()).contains("division by zero");
    assertThat(office.records()).hasSize(1_010);
  }

  @Test
  void theTransactionIsReadOnly() throws Exception {
    assertThat(sync("--query", "SELECT * FROM deeds FOR UPDATE").err()).contains("read-only");
  }

  @Test
  void noPasswordIsShownOrTakenAsAnArgument() throws Exception {
    givenPassword = "wrong horse";
    Cli.Outcome refused = syncDeeds();
    assertThat(refused.exitCode()).isEqualTo(ExitCode.NOT_ALLOWED);
    assertThat(refused.err()).doesNotContain("horse");

    String url = server.url() + "?password=horse";
    assertThat(Cli.run("sync", "--office", "north", "--table", "deeds", "--database", url).err())
        .contains("--password-file")
        .doesNotContain("horse");
  }
}
