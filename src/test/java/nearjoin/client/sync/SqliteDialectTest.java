package nearjoin.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteDialectTest {
  @Test
  void aSaveSpoilsOnlyTheFirstReading(@TempDir Path folder) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve("registry.db");
    save(url, "PRAGMA journal_mode = WAL");
    save(url, "CREATE TABLE visits (text)");
    for (boolean again : new boolean[] {false, true}) {
      Dialect.Session session = new SqliteDialect(url).connect(new Properties(), again);
      try (var _ = session.connection()) {
        save(url, "INSERT INTO visits VALUES (zeroblob(50000))");
        assertThat(session.unchanged().getAsBoolean()).isEqualTo(again);
      }
    }
  }

  private static void save(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
