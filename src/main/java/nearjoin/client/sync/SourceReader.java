package nearjoin.client.sync;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.ingest.CellRules;
import nearjoin.client.ingest.DateColumns;
import nearjoin.client.ingest.DateOrderCheck;
import nearjoin.client.ingest.Findings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.SourceTag;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Reads all rows of a source once, in one transaction, and compares each with the office's. */
final class SourceReader {
  private final SourceTable source;
  private final Differences differences;
  private final LongAdder rowsRead;
  private final DateColumns dates;

  /**
   * In place of the other check where the columns are named, so that a typing error stops nothing.
   */
  private final @Nullable DateOrderCheck namedDates;

  private final Watchdog watchdog = new Watchdog(Duration.ofSeconds(Dialect.SILENCE_SECONDS));
  private final Findings badRows = new Findings();
  private final List<String> notes = new ArrayList<>();

  SourceReader(SourceTable source, Differences differences, LongAdder rowsRead) {
    this.source = source;
    this.differences = differences;
    this.rowsRead = rowsRead;
    CellRules rules = source.rows().cells();
    dates = new DateColumns(rules, "row");
    namedDates =
        rules.dates() == null || rules.dateColumns().isEmpty()
            ? null
            : new DateOrderCheck(rules.dates());
  }

  /**
   * False if the database changed under the reading, which is then worthless.
   *
   * @param again whether that happened to the last reading
   */
  boolean read(boolean again) throws InterruptedException {
    try {
      return source.database().dialect().timesOut()
          ? connectAndRead(again)
          : watchdog.watch(() -> connectAndRead(again), rowsRead::sum);
    } catch (SQLException e) {
      throw DatabaseFailure.of(e);
    } catch (NearjoinException e) {
      throw e;
    } catch (RuntimeException | LinkageError | ServiceConfigurationError e) {
      throw DatabaseFailure.ofDriver(e);
    }
  }

  long skipped() {
    return badRows.count();
  }

  List<String> messages() {
    List<String> all = new ArrayList<>(notes);
    all.addAll(badRows.lines());
    return all;
  }

  private boolean connectAndRead(boolean again) throws SQLException, InterruptedException {
    try (Dialect.Session session = source.database().connect(again)) {
      watchdog.guard(session.connection());
      try {
        return readRows(session.connection()) && session.unchanged().getAsBoolean();
      } catch (SQLException | NearjoinException e) {
        if (session.unchanged().getAsBoolean()) {
          throw e;
        }
        return false;
      }
    }
  }

  private boolean readRows(Connection connection) throws SQLException {
    try (Statement statement = source.database().beginReading(connection)) {
      source.database().dialect().awaitTables(statement, source.relation());
      differences.rowsAreOf(SourceTag.text(source.name(), source.database().origin(statement)));
      try (Rows rows = new Rows(statement, source)) {
        notes.addAll(rows.notes());
        while (rows.next()) {
          rowsRead.increment();
          compare(rows);
        }
      }
      if (!source.database().dialect().readOneState(statement)) {
        return false;
      }
    }
    if (namedDates != null) {
      notes.addAll(namedDates.finish());
    }
    return true;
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
    }
    if (id != null) {
      differences.sourceHas(id, record);
    }
  }

  private void checkDates(Rows rows, ValidRecord record) {
    if (namedDates != null) {
      rows.forEachDateCell((field, cell) -> namedDates.add(record.id(), field, cell));
      return;
    }
    Optional<String> doubt = dates.add(record, rowsRead.sum()).findFirst();
    if (doubt.isPresent()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, doubt.get() + " Nothing was changed.");
    }
  }
}
