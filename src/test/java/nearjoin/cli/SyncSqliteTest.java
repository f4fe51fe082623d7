package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  void aMissingFileIsNotCreated() throws Exception {
    Files.delete(file());
    assertThat(syncDeeds().err()).contains("could not be read");
    assertThat(file()).doesNotExist();
  }

  @Test
  void refusesAColumnOfBytes() throws Exception {
    execute("ALTER TABLE deeds ADD scan blob");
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

  private Path file() {
    return home.resolve("registry.db");
  }
}
