package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import nearjoin.client.ClusterClient;
import nearjoin.common.json.Json;

/**
 * Changes a table and its office in a seeded order, and checks after each followed pass that a full
 * pass would change nothing. Rows are named by a number, since a key's literal may not find its
 * row.
 */
final class RandomChanges {
  private static final int PASSES = 8;

  /** A column's type, and values that give different ids. */
  record KeyType(String sql, List<String> literals) {
    static KeyType of(String sql, String... literals) {
      return new KeyType(sql, List.of(literals));
    }
  }

  private final FollowContract test;
  private final Random random;
  private final KeyType type;
  private final String table;
  private final List<Integer> used = new ArrayList<>();
  private final List<Integer> free = new ArrayList<>();

  RandomChanges(FollowContract test, Random random, KeyType type, String table) {
    this.test = test;
    this.random = random;
    this.type = type;
    this.table = table;
  }

  void run() throws Exception {
    boolean composite = random.nextBoolean();
    test.source.putAll(
        Map.of(
            "table",
            table,
            "id_prefix",
            table + "/",
            "key",
            composite ? List.of("town", "lot") : List.of("lot"),
            "strip_zeros",
            random.nextBoolean() ? "lot" : "town"));
    test.execute(creation(table));
    type.literals.forEach(_ -> free.add(free.size()));
    while (free.size() > 1) {
      test.execute(test.lenientMode(), insertion());
    }
    test.fullPass("no position");
    for (int pass = 0; pass < PASSES; pass++) {
      for (int steps = random.nextInt(3); steps >= 0; steps--) {
        step();
      }
      passAndCompare();
    }
    assertThat(test.passOfChanges()).as(type.sql).isZero();
    test.sync("--forget", test.office.sources.sources().getFirst().name()).succeeded();
  }

  private void step() throws Exception {
    switch (random.nextInt(12)) {
      case 0 ->
          test.execute(
              test.lenientMode(),
              creation("fresh"),
              "INSERT INTO fresh SELECT * FROM " + table,
              "DROP TABLE " + table,
              "ALTER TABLE fresh RENAME TO " + table);
      case 1, 2 -> changeDuringAPass();
      case 3, 4 -> writeAtOffice();
      default -> test.execute(test.lenientMode(), change());
    }
  }

  private void changeDuringAPass() throws Exception {
    try (Connection slow = test.connect();
        Statement statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute(test.lenientMode());
      statement.execute(change());
      passAndCompare();
      slow.commit();
    }
  }

  private void writeAtOffice() throws Exception {
    List<String> ids =
        test.office.records().keySet().stream().filter(id -> id.startsWith(table + "/")).toList();
    if (ids.isEmpty()) {
      return;
    }
    String id = ids.get(random.nextInt(ids.size()));
    try (ClusterClient client = test.office.client()) {
      if (random.nextBoolean()) {
        client.office("north").delete(List.of(id));
      } else {
        client.office("north").put(id, Json.bytes(Map.of("owner", "Other")));
      }
    }
  }

  private void passAndCompare() throws Exception {
    test.sync("--force").succeeded();
    test.assertNoDifference();
  }

  private String change() {
    int kind = random.nextInt(4);
    if (used.isEmpty() || (kind == 0 && !free.isEmpty())) {
      return insertion();
    }
    int row = move(used, free);
    if (kind == 1) {
      return "DELETE FROM %s WHERE place = %d".formatted(table, row);
    }
    int next = move(free, used);
    return "UPDATE %s SET lot = %s, place = %d, owner = 'Heir %d' WHERE place = %d"
        .formatted(table, type.literals.get(next), next, random.nextInt(), row);
  }

  private String insertion() {
    int row = move(free, used);
    return "INSERT INTO %s VALUES ('Ely', %s, %d, 'Ada')"
        .formatted(table, type.literals.get(row), row);
  }

  private int move(List<Integer> from, List<Integer> to) {
    Collections.shuffle(from, random);
    to.add(from.removeLast());
    return to.getLast();
  }

  private String creation(String name) {
    return "CREATE TABLE %s (town varchar(9), lot %s, place int, owner text, PRIMARY KEY (lot, town))"
        .formatted(name, type.sql);
  }
}
