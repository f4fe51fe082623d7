package nearjoin.client.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.sync.postgres.PostgresOptions;
import nearjoin.records.rows.RowOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** In WAL mode, a checkpoint and a copy both write to the file that is being read. */
class SqliteOverwriteTest {
  private static final int ROWS = 2_000;

  @TempDir Path folder;

  @Test
  void anExportThatIsCopiedOverTheFileSpoilsTheReading() throws Exception {
    export("next.db", ROWS / 4).close();
    try (Connection _ = export("live.db", 0)) {
      assertThat(readBeside(this::copyExport)).isFalse();
      assertThat(readBeside(() -> {})).isTrue();
    }
  }

  @Test
  void aCheckpointSpoilsNothing() throws Exception {
    try (Connection application = export("live.db", 0);
        Statement statement = application.createStatement()) {
      statement.execute("UPDATE deeds SET owner = upper(owner)");
      byte[] before = Files.readAllBytes(folder.resolve("live.db"));
      assertThat(
              readBeside(
                  () -> {
                    statement.execute("DELETE FROM deeds");
                    statement.execute("PRAGMA wal_checkpoint");
                  }))
          .isTrue();
      assertThat(Files.readAllBytes(folder.resolve("live.db"))).isNotEqualTo(before);
    }
  }

  private void copyExport() throws IOException {
    Files.write(folder.resolve("live.db"), Files.readAllBytes(folder.resolve("next.db")));
  }

  /** Exports have the same pages, and the same ids in another order. */
  private Connection export(String file, int shift) throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve(file));
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      statement.execute(
          """
          CREATE TABLE deeds AS WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT %d)
          SELECT printf('%%05d', n + %d) AS id, printf('%%.200c', 'a') AS owner FROM numbers"""
              .formatted(ROWS, shift));
      statement.execute("PRAGMA wal_checkpoint(TRUNCATE)");
    }
    return connection;
  }

  /** Whether a reading counts if this happens halfway through it. */
  private boolean readBeside(Executable event) throws Exception {
    var options = new Database.Options(List.of(), null, List.of(), false, PostgresOptions.NONE);
    Database database =
        new Database("jdbc:sqlite:" + folder.resolve("live.db"), null, null, options);
    var source =
        new SourceTable(
            database,
            new SourceTable.Table("deeds"),
            RowOptions.DEFAULT,
            null,
            null,
            List.of(),
            false);
    LongAdder rowsRead =
        new LongAdder() {
          @Override
          public void increment() {
            super.increment();
            if (sum() == ROWS / 2) {
              assertDoesNotThrow(event);
            }
          }
        };
    try (Differences differences = new Differences()) {
      return new SourceReader(source, Scope.EVERYTHING, differences, rowsRead).read(false);
    }
  }
}
