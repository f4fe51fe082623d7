package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowPostgresTest extends FollowPostgresContract {
  private static PostgresServer server;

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
  PostgresServer server() {
    return server;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void worksBehindAPoolThatSharesSessionsAndLeavesNothingInThem(boolean follow) throws Exception {
    try (PgBouncer pool = PgBouncer.startOrSkip(server, "clerk", PASSWORD)) {
      source.putAll(Map.of("database", pool.url(), "follow", follow));
      execute("INSERT INTO deeds SELECT 'Ada', generate_series(100, 399)");
      assertNothingIsPreparedIn(pool);
      sync().succeeded();
      for (int round = 1; round <= 3; round++) {
        execute(
            "DELETE FROM deeds WHERE id = '" + round + "'",
            "UPDATE deeds SET owner = 'Bo " + round + "' WHERE id LIKE '10_'",
            "INSERT INTO deeds SELECT 'Cy', '%d-' || generate_series(1, 150)".formatted(round));
        assertThat(sync().succeeded().err()).doesNotContain("full pass");
        assertNoDifference();
        assertNothingIsPreparedIn(pool);
      }
    }
  }

  /** Also makes the pool have three sessions. */
  private static void assertNothingIsPreparedIn(PgBouncer pool) throws SQLException {
    String url = pool.url() + "?prepareThreshold=0";
    try (Connection first = DriverManager.getConnection(url, "clerk", PASSWORD);
        Connection second = DriverManager.getConnection(url, "clerk", PASSWORD);
        Connection third = DriverManager.getConnection(url, "clerk", PASSWORD)) {
      List<Connection> all = List.of(first, second, third);
      for (Connection connection : all) {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
          assertThat(statement.executeQuery("TABLE pg_prepared_statements").next()).isFalse();
        }
      }
      for (Connection connection : all) {
        connection.commit();
      }
    }
  }
}
