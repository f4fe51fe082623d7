package nearjoin.client.sync;

import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.ingest.guards.DateColumns;
import nearjoin.client.ingest.guards.DateOrderCheck;
import nearjoin.client.ingest.guards.Findings;
import nearjoin.client.ingest.guards.NumberColumns;
import nearjoin.client.sync.jdbc.DatabaseFailure;
import nearjoin.client.sync.jdbc.Dialect;
import nearjoin.client.sync.jdbc.From;
import nearjoin.client.sync.postgres.PostgresOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.LayoutReport;
import nearjoin.records.sources.SourceTag;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a scope in one transaction, and compares each with the office's. */
final class SourceReader {
  private final SourceTable source;
  private final Scope scope;
  private final Differences differences;
  private final LongAdder rowsRead;
  private final boolean distrustsRemote;
  private final DateColumns dates;
  private final NumberColumns numbers;
  private final @Nullable DateOrderCheck namedDates;

  private final Watchdog watchdog = new Watchdog(Duration.ofSeconds(Dialect.SILENCE_SECONDS));
  private final Findings badRows = new Findings();
  private List<String> notes = List.of();
  private List<String> fieldNames = List.of();
  private String flaw = Dialect.Reading.CHANGED;
  private long digest;
  private boolean remote;
  private Set<String> foreignTables = Set.of();
  private boolean doubtful;
  private boolean confirming;

  SourceReader(SourceTable source, Scope scope, Differences differences, LongAdder rowsRead) {
    PostgresOptions postgres = source.database().options().postgres();
    distrustsRemote = postgres.remoteTables() && !postgres.trustRemoteTables();
    this.source = source;
    this.scope = scope;
    this.differences = differences;
    this.rowsRead = rowsRead;
    CellRules rules = source.rows().cells();
    dates = new DateColumns(rules);
    numbers = new NumberColumns(rules);
    namedDates =
        rules.dates() == null || rules.dateColumns().isEmpty()
            ? null
            : new DateOrderCheck(rules, scope.isFull());
  }

  /**
   * False if the database changed under the reading, which is then worthless.
   *
   * @param again whether that happened to the last reading
   */
  boolean read(boolean again) throws InterruptedException {
    if (distrustsRemote && !confirming) {
      return DatabaseFailure.explained(() -> readUnderRemoteLocks(again));
    }
    return DatabaseFailure.explained(
        () ->
            source.database().dialect().timesOut()
                ? connectAndRead(again)
                : watchdog.watch(() -> connectAndRead(again), rowsRead::sum));
  }

  /**
   * Where the operator's word stands in for {@link RemoteLocks}, only another reading can show a
   * refill. The rows that it finds for records that would be deleted then count, and if the first
   * found no row at all, any row spoils it. False as for {@link #read}.
   */
  boolean confirm() throws InterruptedException {
    confirming = remote && (differences.plan().deleted() > 0 || rowsRead.sum() == 0);
    return !confirming || read(false);
  }

  /** Why the reading was worthless, in words for a pass whose readings all were. */
  String flaw() {
    return flaw;
  }

  /** Whether the second reading found rows that the first lacked, as it may in a busy view. */
  boolean isDoubtful() {
    return doubtful;
  }

  LayoutReport layout() {
    return LayoutReport.begun(source.name(), fieldNames, source.rows());
  }

  long skipped() {
    return badRows.count();
  }

  /** Judges the dates and numbers of all rows, and returns what the user should know. */
  List<String> finish() {
    Optional<String> doubt = dates.doubt().or(numbers::doubt);
    if (doubt.isPresent()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, doubt.get() + " Nothing was changed.");
    }
    List<String> all = new ArrayList<>(notes);
    if (namedDates != null) {
      all.addAll(namedDates.finish());
    }
    all.addAll(badRows.lines());
    return all;
  }

  private boolean readUnderRemoteLocks(boolean again) throws SQLException, InterruptedException {
    try (RemoteLocks locks = new RemoteLocks(source)) {
      locks.take(rowsRead::sum);
      if (!connectAndRead(again)) {
        return false;
      } else if (remote && !locks.wereKeptOn(foreignTables)) {
        flaw = RemoteLocks.NOT_KEPT;
        return false;
      }
      return true;
    }
  }

  private boolean connectAndRead(boolean again) throws SQLException, InterruptedException {
    try (Dialect.Session session = source.database().connect(again)) {
      watchdog.guard(session.connection());
      try {
        return readRows(session) && session.unchanged();
      } catch (SQLException | NearjoinException e) {
        if (session.unchanged()) {
          throw e;
        }
        return false;
      }
    }
  }

  private boolean readRows(Dialect.Session session) throws SQLException {
    try (Statement statement = source.database().beginReading(session.connection())) {
      From from = source.from(statement);
      source.database().dialect().awaitTables(statement, from);
      session.beforeRows(statement, from);
      String owner = SourceTag.text(source.name(), source.database().origin(statement));
      if (confirming && !owner.equals(differences.self())) {
        return false;
      } else if (!scope.holdsFor(statement, owner)) {
        flaw = "The rows keep coming from another server than the log. Name one server in the URL.";
        return false;
      }
      differences.rowsAreOf(owner);
      for (From part : scope.parts(from)) {
        if (!readPart(statement, part)) {
          return false;
        }
      }
      if (!session.afterRows(statement, () -> digestOf(statement, from) == digest)) {
        return false;
      }
      Dialect.Reading reading = source.database().dialect().judge(statement, from);
      remote = reading.remote();
      foreignTables = reading.foreignTables();
      flaw = Objects.requireNonNullElse(reading.flaw(), flaw);
      return reading.flaw() == null;
    }
  }

  private boolean readPart(Statement statement, From part) throws SQLException {
    try (Rows rows = new Rows(statement, source, part)) {
      while (rows.next()) {
        if (confirming && rowsRead.sum() == 0) {
          return false;
        }
        if (!confirming || wasMissed(rows)) {
          doubtful |= confirming;
          rowsRead.increment();
          compare(rows);
        }
      }
      notes = rows.notes();
      fieldNames = rows.fieldNames();
      digest = rows.digest();
      return true;
    }
  }

  private long digestOf(Statement statement, From from) throws SQLException {
    try (Rows rows = new Rows(statement, source, from)) {
      while (rows.next()) {}
      return rows.digest();
    }
  }

  private boolean wasMissed(Rows rows) {
    String id;
    try {
      id = rows.id();
    } catch (NearjoinException namedByTheFirstReading) {
      return false;
    }
    return differences.wouldDelete(id);
  }

  private void compare(Rows rows) {
    String id = null;
    ValidRecord record = null;
    try {
      id = rows.id();
      record = rows.record(id);
    } catch (NearjoinException e) {
      String name = id == null ? "Row " + rowsRead.sum() : "The row '" + id + "'";
      badRows.add(name + " is skipped. " + e.getMessage());
    }
    if (record != null) {
      checkDates(rows, record);
      numbers.add(record);
    }
    if (id != null) {
      scope.see(id, rows);
      differences.sourceHas(id, record);
    }
  }

  private void checkDates(Rows rows, ValidRecord record) {
    if (namedDates != null) {
      rows.forEachDateCell((field, cell) -> namedDates.add(record.id(), field, cell));
    }
    dates.add(record);
  }
}
