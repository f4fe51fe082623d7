package nearjoin.client.sync;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import nearjoin.client.OfficeClient;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.client.sync.jdbc.ChangedKeys;
import nearjoin.client.sync.jdbc.ChangedKeys.Trace;
import nearjoin.client.sync.jdbc.Column;
import nearjoin.client.sync.jdbc.DatabaseFailure;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.sources.Checkpoint;
import nearjoin.records.sources.FollowedLog;
import nearjoin.records.sources.LogReport;
import org.jspecify.annotations.Nullable;

/**
 * The keys at which a table and its office may have come to differ since a checkpoint: those in the
 * database's log, and those of the records that others have written or deleted.
 */
final class Backlog {
  /** More could make MySQL's planner give up on the index. */
  private static final int KEYS_IN_A_QUERY = 500;

  /** Stands for a checkpoint's options, since the log will not name the skipped rows again. */
  static final String AFTER_CLASHES = "clashes";

  private final SourceTable source;
  private final List<Column> all;
  private final Columns columns;
  private final ChangeLog log;
  private final ChangedKeys changes = new ChangedKeys();
  private final Set<String> writtenAtOffice = new HashSet<>();
  private final Paddings paddings;
  private @Nullable String position;

  private Backlog(SourceTable source, String office, Statement statement) throws SQLException {
    this.source = source;
    Database database = source.database();
    From table = source.from(statement);
    if (table.isQuery()) {
      throw ChangeLog.refusal("the log names a table's rows, and not those of a query");
    }
    all = database.dialect().describe(statement, table);
    columns = new Columns(all.stream().map(Column::name).toList(), source.rows());
    paddings = newPaddings();
    // Slots are known by this name, so the way to make it never changes.
    String subscriber =
        "nearjoin_%016x".formatted(Hashing.xxh3_64().hashCharsToLong(office + "/" + source.name()));
    List<Column> key = columns.key().stream().map(all::get).toList();
    List<Column> read =
        IntStream.range(0, all.size()).filter(columns::uses).mapToObj(all::get).toList();
    log =
        database
            .dialect()
            .changeLog(
                statement,
                new ChangeLog.Table(database::login, table.sql(), key, read, subscriber));
  }

  static Backlog read(
      SourceTable source,
      FollowedLog saved,
      Ownership ownership,
      OfficeClient office,
      SourceClient register)
      throws IOException, InterruptedException {
    Backlog backlog =
        DatabaseFailure.explained(
            () -> {
              try (Dialect.Session session = source.database().connect(false);
                  Statement statement = session.connection().createStatement()) {
                statement.setMaxRows(0);
                Backlog opened = new Backlog(source, register.office(), statement);
                opened.readLog(saved, register);
                return opened;
              }
            });
    Checkpoint last = saved.checkpoint();
    if (last != null && backlog.loss() == null) {
      backlog.complete(last, ownership, office);
    }
    return backlog;
  }

  /** Why any row may differ, or null if only those with {@link #keys} can. */
  @Nullable String loss() {
    return changes.loss();
  }

  /** Where it ends in the log, or null if that cannot be followed yet. */
  @Nullable String position() {
    return position;
  }

  /** Its connection is closed. */
  ChangeLog log() {
    return log;
  }

  /** Those that a row can have. */
  List<List<String>> keys() {
    return changes.keys().stream().filter(log::canHold).toList();
  }

  List<From> lookUps(From table, List<List<String>> keys) {
    return keys.stream()
        .gather(Gatherers.windowFixed(KEYS_IN_A_QUERY))
        .map(some -> table.only(columns.key(), log.sqlFor(some)))
        .toList();
  }

  /** The ids of all its keys, each with what the log says of it. */
  Map<String, Trace> traces() {
    Map<String, Trace> traces = new LinkedHashMap<>();
    changes.forEach((key, trace) -> idOf(key).ifPresent(id -> traces.merge(id, trace, Trace::and)));
    return traces;
  }

  boolean wasWrittenAtOffice(String id) {
    return writtenAtOffice.contains(id);
  }

  /** The checkpoint's, and those of the keys in the log. */
  Paddings paddings() {
    return paddings;
  }

  Paddings newPaddings() {
    List<String> stripped = source.rows().cells().zerosStripped();
    return new Paddings(
        columns.key().stream().map(at -> Columns.isAmong(all.get(at).name(), stripped)).toList());
  }

  /**
   * The office hears of a slot before it is made, so that no crash leaves one that nobody knows.
   */
  private void readLog(FollowedLog saved, SourceClient register)
      throws SQLException, InterruptedException {
    Checkpoint last = saved.checkpoint();
    boolean announced = !Objects.equals(log.slot(), saved.slot());
    if (announced) {
      register.noteLog(source.name(), new LogReport(log.slot(), 0));
    }
    if (last != null && !last.options().equals(source.optionsDigest())) {
      changes.lost(
          last.options().equals(AFTER_CLASHES)
              ? "the last one skipped rows for others' records"
              : "the options or the release have changed");
    }
    Optional<ChangeLog.End> end;
    try {
      end = log.read(last == null || changes.isLost() ? null : last.position(), changes);
    } finally {
      if (announced && log.slot() == null) {
        register.noteLog(source.name(), new LogReport(null, 0));
      }
    }
    if (last == null) {
      changes.lost("the office has no position in the log, as at first or after a restore");
    }
    if (end.isPresent()) {
      position = end.get().position();
      if (last == null || end.get().bytes() != saved.bytes()) {
        register.noteLog(source.name(), new LogReport(log.slot(), end.get().bytes()));
      }
    }
  }

  private void complete(Checkpoint last, Ownership ownership, OfficeClient office)
      throws IOException, InterruptedException {
    if (!changes.keys().stream().allMatch(log::canHold)) {
      changes.lost("the log has a key that cannot be looked up");
    }
    Objects.requireNonNullElse(last.paddings(), List.<List<String>>of()).forEach(paddings::add);
    changes.keys().forEach(paddings::learnFrom);
    addWritesAtOffice(last.sequence(), ownership, office);
    List<List<String>> named = changes.keys();
    if (last.paddings() == null || paddings.areTooMany()) {
      changes.lost("its keys are padded with spaces or zeros in too many ways to look them up");
    }
    named.forEach(key -> paddings.variants(key).forEach(changes::add));
  }

  private void addWritesAtOffice(long after, Ownership ownership, OfficeClient office)
      throws IOException, InterruptedException {
    Consumer<String> add =
        id -> {
          Optional<List<String>> key = source.rows().id().parts(id, columns.key().size());
          if (key.isPresent() && !changes.isLost()) {
            changes.add(key.get());
            writtenAtOffice.add(id);
          }
        };
    office.list(
        after,
        record -> {
          // If it has taken an id of this one's, the count of this one's records shows that.
          if (!ownership.isOfAnotherSource(record)) {
            add.accept(record.id());
          }
        });
    if (!office.listDeleted(after, add)) {
      changes.lost("the office has erased a record, or no longer knows all that was deleted");
    }
  }

  private Optional<String> idOf(List<String> key) {
    List<@Nullable Object> row = Arrays.asList(new @Nullable Object[all.size()]);
    for (int at = 0; at < key.size(); at++) {
      row.set(columns.key().get(at), key.get(at));
    }
    try {
      return Optional.of(columns.id(row, 0));
    } catch (NearjoinException givesNoId) {
      return Optional.empty();
    }
  }
}
