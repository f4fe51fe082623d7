package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import nearjoin.common.json.Json;
import nearjoin.history.RunFacts;

/**
 * An office that {@code sync} keeps equal to a table. Its sequence numbers cannot be foretold, so
 * it stays out of the recorded history: its records match nothing, and each pass keeps their
 * number.
 */
final class SyncedOffice {
  static final String NAME = "ledger";
  static final String USER = "registry";
  static final String PASSWORD = "secret";
  private static final int ROWS = 50;

  private final String database;
  private final Path passwordFile;
  private final Map<String, String> rows = new HashMap<>();
  private final NavigableSet<Long> endsOfPasses = new ConcurrentSkipListSet<>();
  private final HttpService service;
  private int next;

  SyncedOffice(String url, Path passwordFile, HttpService service)
      throws SQLException, IOException {
    this.service = service;
    database = url;
    this.passwordFile = Files.writeString(passwordFile, PASSWORD);
    execute("CREATE TABLE deeds (id TEXT PRIMARY KEY, text TEXT)");
    while (next < ROWS) {
      put(next++);
    }
  }

  void changeAndSync(Launcher client, Path secret)
      throws SQLException, IOException, InterruptedException {
    changeAndSync(client, secret, Map.of());
  }

  /** Adds one row, corrects one and deletes one. Returns the report of the pass that follows. */
  String changeAndSync(Launcher client, Path secret, Map<String, Object> options)
      throws SQLException, IOException, InterruptedException {
    String oldest = id(next - ROWS);
    execute("DELETE FROM deeds WHERE id = '" + oldest + "'");
    rows.remove(oldest);
    put(next++);
    put(next - 2);
    Map<String, Object> config = new HashMap<>(options);
    config.putAll(
        Map.of("database", database, "user", USER, "password_file", passwordFile.toString()));
    config.put("sources", List.of(Map.of("table", "deeds")));
    Path file =
        Files.write(
            passwordFile.resolveSibling("sync.json"), Json.MAPPER.writeValueAsBytes(config));
    String report =
        client.run(
            "sync",
            "--office=" + NAME,
            "--config=" + file,
            "--credential-file=" + secret,
            "--json");
    long end = service.sequence(NAME);
    // After a restore, the numbers of lost passes are given out again.
    endsOfPasses.tailSet(end, false).clear();
    endsOfPasses.add(end);
    return report;
  }

  void requireEqualToItsTable() throws IOException, InterruptedException {
    Map<String, String> texts = new HashMap<>();
    for (Map.Entry<String, String> record : service.records(NAME).entrySet()) {
      texts.put(record.getKey(), Json.MAPPER.readTree(record.getValue()).path("text").asText());
    }
    assertThat(texts).isEqualTo(rows);
  }

  RunFacts leftOutOf(RunFacts run) {
    Map<String, Long> cutoffs = new HashMap<>(run.cutoffs());
    Long cutoff = cutoffs.remove(NAME);
    // A pass saves its two rows first, and then deletes one.
    boolean beforeDeletion = cutoff != null && cutoff - endsOfPasses.floor(cutoff) == 2;
    long own = beforeDeletion ? ROWS + 1 : ROWS;
    return new RunFacts(
        run.run(), run.failure(), run.threshold(), cutoffs, run.records() - own, run.pairs());
  }

  private void put(int row) throws SQLException {
    String text = "folio%d revision%d".formatted(row, next);
    execute(
        "INSERT INTO deeds VALUES ('%s', '%s') ON CONFLICT (id) DO UPDATE SET text = excluded.text"
            .formatted(id(row), text));
    rows.put(id(row), text);
  }

  private static String id(int row) {
    return "row-" + row;
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(database, USER, PASSWORD);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
