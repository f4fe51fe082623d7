package nearjoin.client.sync.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import nearjoin.client.sync.jdbc.Dialect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteDialectTest {
  @Test
  void aCheckpointSpoilsOnlyTheFirstReading(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("registry.db");
    save(url, "PRAGMA journal_mode = WAL");
    save(url, "CREATE TABLE visits (text)");
    for (boolean again : new boolean[] {false, true}) {
      Dialect.Session session = new SqliteDialect(url).connect(new Properties(), again);
      try (session) {
        save(url, "INSERT INTO visits VALUES (zeroblob(50000))");
        assertThat(session.unchanged()).isEqualTo(again);
      }
    }
  }

  /** Any user gets this reading. Only another process meets its lock. */
  @Test
  void anApplicationThatConnectsForEachSaveSpoilsNoReading(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("registry.db");
    save(url, "PRAGMA journal_mode = WAL");
    save(url, "CREATE TABLE visits (text)");

    for (int saves = 0; saves < 2; saves++) {
      try (Dialect.Session session = new SqliteDialect(url).connect(new Properties(), false);
          Statement statement = session.connection().createStatement();
          ResultSet count = statement.executeQuery("SELECT count(*) FROM visits")) {
        assertThat(count.getInt(1)).isEqualTo(saves);
        saveInAnotherProcess(url, "INSERT INTO visits VALUES (zeroblob(50000))");
        assertThat(session.unchanged()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportSpoilsAReadingOnlyIfItIsWrittenOverItsFile(boolean renamed, @TempDir Path folder)
      throws Exception {
    Path live = folder.resolve("live.db");
    Path next = folder.resolve("next.db");
    save("jdbc:sqlite:" + live, "CREATE TABLE visits (text)");
    save("jdbc:sqlite:" + next, "CREATE TABLE visits AS SELECT zeroblob(50000) AS text");

    try (var session = new SqliteDialect("jdbc:sqlite:" + live).connect(new Properties(), false)) {
      if (renamed) {
        Files.move(next, live, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.write(live, Files.readAllBytes(next));
      }
      assertThat(session.unchanged()).isEqualTo(renamed);
    }
  }

  @Test
  void withoutWalASaveWaitsForAReadingAndCannotSpoilIt(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("registry.db");
    save(url, "CREATE TABLE visits (text)");

    try (Dialect.Session session = new SqliteDialect(url).connect(new Properties(), false)) {
      assertThatThrownBy(() -> save(url + "?busy_timeout=0", "INSERT INTO visits VALUES (1)"))
          .hasMessageContaining("SQLITE_BUSY");
      assertThat(session.unchanged()).isTrue();
    }
  }

  static void main(String[] arguments) throws SQLException {
    save(arguments[0], arguments[1]);
  }

  private static void saveInAnotherProcess(String url, String sql) throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    Process application =
        new ProcessBuilder(java, "-cp", classes, SqliteDialectTest.class.getName(), url, sql)
            .redirectErrorStream(true)
            .start();
    String output = new String(application.getInputStream().readAllBytes(), UTF_8);
    assertThat(application.waitFor()).as(output).isZero();
  }

  private static void save(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
