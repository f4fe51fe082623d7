package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowPostgres18Test extends FollowPostgresContract {
  private static PostgresServer server;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws Exception {
    server = PostgresServer.startVersion18OrSkip(folder, "clerk", PASSWORD);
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
  @ValueSource(strings = {"STORED", "VIRTUAL"})
  void aGeneratedColumnInTheIdentityLeavesTheTableWritable(String kind) throws Exception {
    execute(
        "ALTER TABLE deeds REPLICA IDENTITY FULL, ADD letters int GENERATED ALWAYS AS (length(owner)) "
            + kind);
    assertThat(sync().err()).contains("--follow is refused", "'letters'");
    assertThat(value("SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
    assertThat(value("DELETE FROM deeds WHERE id = '1' RETURNING id")).isEqualTo("1");
  }
}
