package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import nearjoin.cli.Cli;
import nearjoin.client.ClusterClient;
import nearjoin.common.json.Json;
import nearjoin.lab.local.LocalCluster;
import nearjoin.records.tokens.Fields;

/**
 * Clerks change a table while {@code sync --follow} runs, and while the database, {@code sync} and
 * the node are killed, all real processes. The office is compared with the table after each kill,
 * since the full pass after a later one would hide a loss. The seed fixes the transactions and the
 * kills, but not how they interleave.
 */
final class FollowedHistory implements AutoCloseable {
  private static final String OFFICE = "office-0000";
  private static final int CLERKS = 4;
  private static final int KEYS_OF_A_CLERK = 20_000;

  /** A database that can be killed. */
  interface Server {
    Connection connect() throws SQLException;

    /** The keys of a file of sources that reach it. */
    Map<String, Object> login(Path folder) throws IOException;

    void kill() throws Exception;

    void revive() throws Exception;
  }

  private enum Victim {
    DATABASE,
    SYNC,
    NODE
  }

  private final Server server;
  private final Path home;
  private final Path folder;
  private final Random random;
  private Process sync;
  private volatile boolean working;

  FollowedHistory(Server server, Path home, int seed) {
    this.server = server;
    this.home = home;
    folder = home.resolve("cluster");
    random = new Random(seed);
  }

  void run() throws Exception {
    fill();
    Cli.run("cluster", "up", folder, "--offices", Integer.getInteger("offices", 1)).succeeded();
    Map<String, Object> source = new HashMap<>(server.login(home));
    source.putAll(
        Map.of("table", "parcels", "key", List.of("town", "lot"), "full_pass_every", "7d"));
    Files.write(home.resolve("parcels.json"), Json.bytes(Map.of("sources", List.of(source))));
    startSync();
    assertEqualOnceCaughtUp();
    List<Victim> victims = new ArrayList<>(List.of(Victim.values()));
    Collections.shuffle(victims, random);
    for (Victim victim : victims) {
      long fullPasses = passes(true);
      killDuringWork(victim);
      assertEqualOnceCaughtUp();
      assertThat(passes(true) > fullPasses)
          .as("a full pass after %s: %s", victim, said())
          .isEqualTo(victim == Victim.DATABASE);
    }
    assertThat(Cli.run("status", "--cluster", folder).out()).contains("FOLLOWED LOG", "parcels-");
  }

  private void killDuringWork(Victim victim) throws Exception {
    List<Future<Integer>> clerks = new ArrayList<>();
    working = true;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        for (int clerk = 0; clerk < CLERKS; clerk++) {
          int town = clerk;
          Random own = new Random(random.nextLong());
          clerks.add(threads.submit(() -> work(town, own)));
        }
        Thread.sleep(1_000 + random.nextInt(1_500));
        strike(victim);
        Thread.sleep(random.nextInt(2_000));
      } finally {
        working = false;
      }
    }
    for (Future<Integer> clerk : clerks) {
      assertThat(clerk.get()).as("commits").isPositive();
    }
  }

  /** A pass takes a small part of its second, so the kill aims at the start of the next. */
  private void strike(Victim victim) throws Exception {
    awaitPassesOfChanges(1);
    Thread.sleep(1_000 + random.nextInt(150));
    switch (victim) {
      case DATABASE -> {
        server.kill();
        server.revive();
      }
      case SYNC -> {
        sync.destroyForcibly().waitFor();
        startSync();
      }
      case NODE -> {
        ProcessHandle node =
            ProcessHandle.of(LocalCluster.open(folder).pid(OFFICE).orElseThrow()).orElseThrow();
        node.destroyForcibly();
        var _ = node.onExit().get();
        Cli.run("cluster", "up", folder).succeeded();
      }
    }
  }

  /** Returns its commits. They are too few to look like a refill, however slow the machine. */
  private int work(int town, Random own) throws InterruptedException {
    int commits = 0;
    int failures = 0;
    while ((working || (commits == 0 && failures < 1_000)) && commits < 100) {
      try (Connection connection = server.connect();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        for (int left = own.nextInt(5); left >= 0; left--) {
          statement.execute(change(town, own));
        }
        Thread.sleep(town == 0 ? own.nextInt(3_000) : own.nextInt(100));
        if (own.nextInt(10) == 0) {
          connection.rollback();
        } else {
          connection.commit();
          commits++;
        }
      } catch (SQLException takenKeyOrDeadServer) {
        failures++;
        Thread.sleep(50);
      }
    }
    return commits;
  }

  private static String change(int town, Random own) {
    int lot = own.nextInt(KEYS_OF_A_CLERK);
    String rows = " WHERE town = 'T%d' AND lot BETWEEN %d AND %d".formatted(town, lot, lot + 3);
    return switch (own.nextInt(4)) {
      case 0 ->
          "INSERT INTO parcels VALUES ('T%d', %d, 'New %d')"
              .formatted(town, KEYS_OF_A_CLERK + lot, own.nextInt());
      case 1 -> "DELETE FROM parcels" + rows;
      case 2 -> "UPDATE parcels SET lot = -1 - lot" + rows;
      default -> "UPDATE parcels SET owner = 'Heir " + own.nextInt() + "'" + rows;
    };
  }

  private void fill() throws SQLException {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE parcels (town varchar(9), lot int, owner text, PRIMARY KEY (town, lot))");
      for (int town = 0; town < CLERKS; town++) {
        List<String> rows = new ArrayList<>();
        for (int lot = 0; lot < KEYS_OF_A_CLERK; lot += 2) {
          rows.add("('T" + town + "', " + lot + ", 'Owner " + lot + "')");
        }
        statement.execute("INSERT INTO parcels VALUES " + String.join(", ", rows));
      }
    }
  }

  private void startSync() throws IOException {
    sync =
        Cli.process(
                "sync",
                "--cluster=" + folder,
                "--office=" + OFFICE,
                "--config=" + home.resolve("parcels.json"),
                "--follow",
                "--every=1s",
                "--json")
            .redirectOutput(ProcessBuilder.Redirect.appendTo(home.resolve("passes").toFile()))
            .redirectError(ProcessBuilder.Redirect.appendTo(home.resolve("messages").toFile()))
            .start();
  }

  private void assertEqualOnceCaughtUp() throws Exception {
    // The first may have begun before the last commit.
    awaitPassesOfChanges(2);
    Map<String, Long> rows = new HashMap<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet each = statement.executeQuery("SELECT town, lot, owner FROM parcels")) {
      while (each.next()) {
        String fields = "{\"owner\":\"" + each.getString(3) + "\"}";
        rows.put(each.getString(1) + "/" + each.getInt(2), Fields.digest(fields.getBytes(UTF_8)));
      }
    }
    List<String> wrong = new ArrayList<>();
    try (ClusterClient client = ClusterClient.of(folder)) {
      client
          .office(OFFICE)
          .list(
              0,
              record -> {
                if (!rows.remove(record.id(), record.digest())) {
                  wrong.add(record.id());
                }
              });
    }
    assertThat(wrong).as("records unlike their rows: %s", said()).isEmpty();
    assertThat(rows).as("rows without records: %s", said()).isEmpty();
  }

  private void awaitPassesOfChanges(int more) throws Exception {
    long wanted = passes(false) + more;
    long deadline = System.nanoTime() + Duration.ofMinutes(3).toNanos();
    while (passes(false) < wanted) {
      assertThat(sync.isAlive() && System.nanoTime() < deadline)
          .as("sync goes on: %s", said())
          .isTrue();
      Thread.sleep(10);
    }
  }

  private long passes(boolean full) throws IOException {
    return Files.readString(home.resolve("passes"))
        .lines()
        .filter(line -> line.replace(" ", "").contains("\"full\":" + full))
        .count();
  }

  private String said() throws IOException {
    return Files.readString(home.resolve("messages"));
  }

  @Override
  public void close() {
    if (sync != null) {
      sync.destroyForcibly().onExit().join();
    }
    Cli.run("cluster", "down", folder);
  }
}
