package nearjoin.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import nearjoin.cli.Cli;
import nearjoin.cli.records.PostgresServer;
import nearjoin.history.Edit;
import nearjoin.history.TableService;

/**
 * A table in PostgreSQL, and a process of {@code sync --follow} that lasts through all faults.
 * After some commits, that process or the database is killed.
 */
final class FollowedTable implements TableService, AutoCloseable {
  private static final String USER = "clerk";
  private static final String PASSWORD = "correct horse";
  private static final Duration PATIENCE = ProcessFaultsTest.TIMING.pace().patience();

  private final PostgresServer server;
  private final Path folder;
  private final Path cluster;
  private final String office;
  private final Nemesis nemesis;
  private final Random random;
  private Process sync;

  /** Skips the test without PostgreSQL. */
  FollowedTable(Path folder, Path cluster, String office, Nemesis nemesis, long seed)
      throws Exception {
    this.folder = folder;
    this.cluster = cluster;
    this.office = office;
    this.nemesis = nemesis;
    random = new Random(seed);
    server = PostgresServer.startOrSkip(folder, USER, PASSWORD);
    try (Connection database = connect();
        Statement statement = database.createStatement()) {
      statement.execute(
          "CREATE TABLE deeds (id text PRIMARY KEY, %s text)"
              .formatted(String.join(" text, ", Edit.COLUMNS)));
    }
    sync = startSync();
  }

  @Override
  public String office() {
    return office;
  }

  @Override
  public void commitAndAwaitPass(List<Edit> edits) throws InterruptedException {
    try {
      commit(edits);
      Thread.sleep(random.nextInt(1_200));
      int victim = random.nextInt(4);
      if (victim == 0) {
        nemesis.note("sync is killed");
        sync.destroyForcibly().waitFor();
        sync = startSync();
      } else if (victim == 1) {
        nemesis.note("the database is killed");
        server.stop();
        server.start();
      }
      // The first may have begun before the commit.
      awaitPasses(goodPasses() + 2);
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new AssertionError("The database failed.", e);
    }
  }

  @Override
  public void close() {
    sync.destroyForcibly().onExit().join();
    try {
      server.stop();
    } catch (Exception e) {
      throw new AssertionError("The database does not stop.", e);
    }
  }

  private void commit(List<Edit> edits) throws SQLException {
    try (Connection database = connect();
        PreparedStatement delete = database.prepareStatement("DELETE FROM deeds WHERE id = ?");
        PreparedStatement insert =
            database.prepareStatement("INSERT INTO deeds VALUES (?, ?, ?, ?, ?)")) {
      database.setAutoCommit(false);
      for (Edit edit : edits) {
        delete.setString(1, edit.id());
        delete.execute();
        if (!edit.deletes()) {
          List<String> cells = edit.cells();
          for (int at = 0; at < cells.size(); at++) {
            insert.setString(at + 1, cells.get(at));
          }
          insert.execute();
        }
      }
      database.commit();
    }
  }

  private void awaitPasses(long wanted) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (goodPasses() < wanted) {
      if (!sync.isAlive() || System.nanoTime() - endNanos > 0) {
        throw new AssertionError("sync is stuck: " + Files.readString(folder.resolve("messages")));
      }
      Thread.sleep(50);
    }
    nemesis.note("sync has caught up");
  }

  private long goodPasses() throws IOException {
    return Files.readString(folder.resolve("passes"))
        .lines()
        .filter(it -> it.contains("\"full\""))
        .count();
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(server.url(), USER, PASSWORD);
  }

  private Process startSync() throws IOException {
    return Cli.process(
            "sync",
            "--cluster=" + cluster,
            "--office=" + office,
            "--database=" + server.url(),
            "--user=" + USER,
            "--password-file=" + folder.resolve("password"),
            "--table=deeds",
            "--id-column=id",
            "--follow",
            "--every=1s",
            "--json")
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("passes").toFile()))
        .redirectError(ProcessBuilder.Redirect.appendTo(folder.resolve("messages").toFile()))
        .start();
  }
}
