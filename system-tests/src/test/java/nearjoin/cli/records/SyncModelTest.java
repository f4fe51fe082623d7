package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.cli.Cli;
import nearjoin.cli.command.ExitCode;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.LoneOffice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three tables, two of which share some ids, are followed through broken passes, rollbacks,
 * compactions and writes by hand. The office must always equal a map of records and their owners.
 */
class SyncModelTest {
  private static final int STEPS = 150;
  private static final String BY_HAND = "";

  /** Its rows have the ids {@code first} to {@code first + 7}. */
  private record Table(String name, String prefix, int first, Map<String, String> rows) {}

  /** {@code owner} has the id, and {@code edited} says that the text is not its own. */
  private record Held(String fields, String owner, boolean edited) {}

  private record Backup(Path folder, Map<String, Held> records) {}

  private final List<Table> tables =
      List.of(
          new Table("deeds", "", 0, new TreeMap<>()),
          new Table("leases", "", 7, new TreeMap<>()),
          new Table("parcels", "p/", 0, new TreeMap<>()));
  private final Map<String, Held> model = new TreeMap<>();
  private final List<Backup> backups = new ArrayList<>();
  private final Set<String> writtenDuringPass = new HashSet<>();
  private final Set<String> haveWritten = new HashSet<>();
  private Random random;
  private LoneOffice office;
  private String url;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSourceDeletesAllOfItsOwnAndNothingElse(long seed, @TempDir Path home) throws Exception {
    random = new Random(seed);
    url = "jdbc:sqlite:" + home.resolve("registry.db");
    try (LoneOffice north = new LoneOffice(home, "north")) {
      office = north;
      for (Table table : tables) {
        execute("CREATE TABLE " + table.name + " (id TEXT PRIMARY KEY, text)");
      }
      backUp();
      for (int step = 0; step < STEPS; step++) {
        Table table = tables.get(random.nextInt(tables.size()));
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> edit(table);
          case 4 -> writeByHand();
          case 5 -> backUp();
          case 6 -> office.store().retainFrom(office.store().position());
          case 7 -> restore(backups.size() - 1 - random.nextInt(Math.min(3, backups.size())));
          default -> pass(table);
        }
        Map<String, String> expected = new TreeMap<>();
        model.forEach((id, held) -> expected.put(id, held.fields));
        assertThat(office.records()).as("step %d", step).isEqualTo(expected);
      }
    }
  }

  private void edit(Table table) throws SQLException {
    for (int edits = 0; edits < 3; edits++) {
      int id = table.first + random.nextInt(8);
      if (random.nextInt(5) < 2) {
        execute("DELETE FROM %s WHERE id = '%d'".formatted(table.name, id));
        table.rows.remove(table.prefix + id);
      } else {
        String text = text();
        execute("REPLACE INTO %s VALUES ('%d', '%s')".formatted(table.name, id, text));
        table.rows.put(table.prefix + id, fields(text));
      }
    }
  }

  private void writeByHand() {
    for (int writes = 0; writes < 3; writes++) {
      String id = (random.nextBoolean() ? "" : "p/") + random.nextInt(15);
      String fields = fields(text());
      office.store().write(List.of(Change.put(ValidRecord.parse(id, fields.getBytes(UTF_8)))));
      String owner = model.containsKey(id) ? model.get(id).owner : BY_HAND;
      model.put(id, new Held(fields, owner, true));
      writtenDuringPass.add(id);
    }
  }

  private void backUp() throws IOException {
    backups.add(new Backup(office.snapshot(), Map.copyOf(model)));
  }

  private void restore(int number) {
    try {
      office.rollBackTo(backups.get(number).folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    model.clear();
    model.putAll(backups.get(number).records);
  }

  private void pass(Table table) throws IOException {
    boolean refused =
        !haveWritten.contains(table.name)
            && table.rows.keySet().stream()
                .filter(model::containsKey)
                .anyMatch(id -> !Set.of(BY_HAND, table.name).contains(model.get(id).owner));
    backUp();
    ModelPass expected = new ModelPass(table);
    office.beforeEachCall(expected::before);
    List<Object> command =
        List.of(
            "sync",
            "--office",
            "north",
            "--database",
            url,
            "--table",
            table.name,
            "--force",
            "--id-prefix",
            table.prefix);
    Cli.Outcome outcome =
        Cli.run(Stream.concat(command.stream(), office.options().stream()).toArray());
    assertThat(outcome.exitCode())
        .as(outcome.err())
        .isEqualTo(refused ? ExitCode.OVER_LIMIT : expected.exitCode());
    if (refused) {
      return;
    }
    haveWritten.add(table.name);
    if (expected.exitCode == ExitCode.OK) {
      assertThat(expected.puts).isEmpty();
      assertThat(expected.deletions).isEmpty();
    }
  }

  /** What a pass has to do, done to the model as the real pass makes its calls. */
  private final class ModelPass {
    private final Map<String, Held> puts = new TreeMap<>();
    private final Set<String> deletions = new HashSet<>();
    private final boolean skips;
    private final long firstSequence = office.sequence();
    private int exitCode = ExitCode.OK;

    ModelPass(Table table) {
      writtenDuringPass.clear();
      table.rows.forEach((id, fields) -> puts.put(id, new Held(fields, table.name, false)));
      puts.entrySet().removeAll(model.entrySet());
      skips = puts.entrySet().removeIf(put -> !mayTake(model.get(put.getKey()), put.getValue()));
      model.keySet().stream()
          .filter(id -> model.get(id).owner.equals(table.name) && !table.rows.containsKey(id))
          .filter(id -> !model.get(id).edited)
          .forEach(deletions::add);
    }

    private static boolean mayTake(@Nullable Held held, Held row) {
      return held == null
          || held.owner.equals(row.owner)
          || (held.owner.equals(BY_HAND) && held.fields.equals(row.fields));
    }

    int exitCode() {
      return exitCode == ExitCode.OK && skips ? ExitCode.BAD_INPUT : exitCode;
    }

    void before(String call) {
      if (call.matches("POST .*/fencing-tokens|PUT .*")) {
        interfere();
      } else if (call.endsWith("/records") && exitCode == ExitCode.OK) {
        puts.keySet().removeAll(writtenDuringPass);
        model.putAll(puts);
        puts.clear();
      } else if (call.endsWith("/deletions") && exitCode == ExitCode.OK) {
        deletions.removeAll(writtenDuringPass);
        model.keySet().removeAll(deletions);
        deletions.clear();
      }
    }

    private void interfere() {
      int fault = random.nextInt(8);
      if (fault == 0) {
        exitCode = ExitCode.DISK_FAILED;
        throw new NearjoinException(ErrorCode.DISK_FAILED, "The pass breaks off.");
      } else if (fault == 1 && writtenDuringPass.isEmpty() && office.sequence() > firstSequence) {
        exitCode = ExitCode.DATA_AT_RISK;
        restore(backups.size() - 1);
      } else if (fault <= 4) {
        writeByHand();
      }
    }
  }

  /** Few texts, so that rows often equal records from elsewhere. */
  private String text() {
    return "text " + random.nextInt(3);
  }

  private static String fields(String text) {
    return "{\"text\":\"" + text + "\"}";
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url + "?synchronous=OFF");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
