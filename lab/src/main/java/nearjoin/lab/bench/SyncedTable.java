package nearjoin.lab.bench;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import nearjoin.client.OfficeClient;
import nearjoin.client.sync.CloneGuard;
import nearjoin.client.sync.Database;
import nearjoin.client.sync.Pass;
import nearjoin.client.sync.SourceClient;
import nearjoin.client.sync.SourceTable;
import nearjoin.client.sync.postgres.PostgresOptions;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.SyntheticRecord.Field;
import nearjoin.lab.workload.Workload;
import nearjoin.records.rows.RowOptions;
import org.sqlite.SQLiteConfig;

/**
 * An office's own database, which {@code sync} follows. It holds only the records that have changed
 * since day 0, as rows that stay the same cost nothing between nodes.
 */
final class SyncedTable {
  /** At the service's default pause of 30 minutes: in 24 hours, and in the eight working hours. */
  private static final int PASSES = 48;

  private static final int WORKING_PASSES = 16;

  private final Workload workload;
  private final String office;
  private final OfficeClient node;
  private final String url;

  SyncedTable(Workload workload, String office, OfficeClient node, Path folder) {
    this.workload = workload;
    this.office = office;
    this.node = node;
    url = "jdbc:sqlite:" + folder.resolve(office + ".db");
  }

  /** The passes of the idle hours follow at once. Returns how many changes were saved. */
  long follow(int day, Duration workingHours) throws SQLException, InterruptedException {
    List<SyntheticRecord> writes = workload.writes(workload.numberOf(office), day).toList();
    List<String> deletes = workload.deletes(workload.numberOf(office), day).toList();
    // A source deletes only what it has written, so the first pass has a row for each of these.
    List<Field> withdrawn = List.of(new Field("kind", "withdrawn"));
    change(deletes.stream().map(id -> new SyntheticRecord(id, withdrawn)).toList(), List.of());
    long startNanos = System.nanoTime();
    long saved = 0;
    for (int pass = 0; pass < PASSES; pass++) {
      if (pass < WORKING_PASSES) {
        change(
            part(writes, pass, WORKING_PASSES),
            pass == 0 ? List.of() : part(deletes, pass - 1, WORKING_PASSES - 1));
        long dueNanos = startNanos + workingHours.toNanos() / WORKING_PASSES * (pass + 1);
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      }
      saved += runPass();
    }
    return saved;
  }

  private long runPass() throws InterruptedException {
    var postgres = PostgresOptions.NONE;
    var database =
        new Database(
            url, null, null, new Database.Options(List.of(), null, List.of(), false, postgres));
    var source =
        new SourceTable(
            database,
            new SourceTable.Table("records"),
            RowOptions.DEFAULT,
            null,
            null,
            List.of(),
            false);
    var pass = new Pass(source, node, new SourceClient(office, node.connection()));
    // Without the rows that stay the same, every pass looks drastic.
    pass.run(
        new Pass.Mode(
            false,
            true,
            Pass.Consent.NONE,
            List.of(source.name()),
            new CloneGuard(List.of(), _ -> true)));
    return pass.progress().saved();
  }

  private void change(List<SyntheticRecord> writes, List<String> deletes) throws SQLException {
    try (Connection database = new SQLiteConfig().createConnection(url)) {
      database.setAutoCommit(false);
      execute(database, "CREATE TABLE IF NOT EXISTS records (id TEXT PRIMARY KEY)", List.of());
      for (String name :
          writes.stream()
              .flatMap(it -> it.fields().stream())
              .map(Field::name)
              .distinct()
              .toList()) {
        addColumn(database, name);
      }
      for (SyntheticRecord record : writes) {
        put(database, record);
      }
      for (String id : deletes) {
        execute(database, "DELETE FROM records WHERE id = ?", List.of(id));
      }
      database.commit();
    }
  }

  private static void addColumn(Connection database, String name) throws SQLException {
    String known = "SELECT 1 FROM pragma_table_info('records') WHERE name = ?";
    if (!execute(database, known, List.of(name))) {
      execute(database, "ALTER TABLE records ADD COLUMN [" + name + "] TEXT", List.of());
    }
  }

  private static void put(Connection database, SyntheticRecord record) throws SQLException {
    List<String> names = new ArrayList<>(List.of("id"));
    List<String> values = new ArrayList<>(List.of(record.id()));
    for (Field field : record.fields()) {
      names.add("[" + field.name() + "]");
      values.add(field.value());
    }
    String places = String.join(", ", Collections.nCopies(values.size(), "?"));
    execute(
        database,
        "REPLACE INTO records (" + String.join(", ", names) + ") VALUES (" + places + ")",
        values);
  }

  /** Returns whether it gave a row. */
  private static boolean execute(Connection database, String sql, List<String> values)
      throws SQLException {
    try (PreparedStatement statement = database.prepareStatement(sql)) {
      for (int at = 0; at < values.size(); at++) {
        statement.setString(at + 1, values.get(at));
      }
      return statement.execute() && statement.getResultSet().next();
    }
  }

  private static <T> List<T> part(List<T> all, int part, int parts) {
    return all.subList(all.size() * part / parts, all.size() * (part + 1) / parts);
  }
}
