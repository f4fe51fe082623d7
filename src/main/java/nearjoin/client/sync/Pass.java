package nearjoin.client.sync;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.Columns;
import nearjoin.client.ingest.Findings;
import nearjoin.client.ingest.Uploader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a source with its office. The whole source is read before anything is sent, so
 * a query that breaks off deletes nothing, and the database's transaction never waits for the
 * office.
 */
public final class Pass {
  /** Which plans a pass carries out. */
  public enum Mode {
    DRY_RUN,
    GUARDED,
    FORCED
  }

  /**
   * How a pass ended.
   *
   * @param skipped the rows that give no valid record
   * @param messages why, for the first few
   */
  public record Outcome(long rows, SyncPlan plan, long skipped, List<String> messages) {}

  private final Source source;
  private final OfficeClient office;
  private final Findings badRows = new Findings();
  private final LongAdder listed = new LongAdder();
  private final LongAdder rowsRead = new LongAdder();
  private final LongAdder saved = new LongAdder();

  public Pass(Source source, OfficeClient office) {
    this.source = source;
    this.office = office;
  }

  /** How far the pass has come. Any thread may ask. */
  public record Progress(long listed, long rows, long saved) {}

  public Progress progress() {
    return new Progress(listed.sum(), rowsRead.sum(), saved.sum());
  }

  public Outcome run(Mode mode) throws IOException, InterruptedException {
    try (Differences differences = new Differences()) {
      listOffice(differences);
      readSource(differences);
      SyncPlan plan = differences.plan();
      if (mode == Mode.GUARDED && plan.isDrastic()) {
        throw tooDrastic(plan);
      }
      if (mode != Mode.DRY_RUN) {
        send(differences);
      }
      return new Outcome(rowsRead.sum(), plan, badRows.count(), badRows.lines());
    } catch (SQLException e) {
      throw Differences.failure(e);
    }
  }

  private void listOffice(Differences differences) throws IOException, InterruptedException {
    office.digests(
        (id, digest) -> {
          listed.increment();
          if (id.startsWith(source.idPrefix())) {
            differences.officeHolds(id, digest);
          }
        });
  }

  private void readSource(Differences differences) {
    try (Connection connection = source.database().connect();
        Statement statement = source.database().beginReading(connection);
        ResultSet results =
            statement.executeQuery("SELECT * FROM " + source.relation().toSql(statement))) {
      Rows rows = new Rows(results, source.idColumn());
      for (var row = rows.next(); row != null; row = rows.next()) {
        rowsRead.increment();
        compare(rows.columns(), row, differences);
      }
    } catch (SQLException e) {
      throw new NearjoinException(
          codeOf(e),
          "The database could not be read, so nothing was changed. " + e.getMessage(),
          e);
    }
  }

  private void compare(Columns columns, List<@Nullable Object> row, Differences differences) {
    String id = null;
    ValidRecord record = null;
    try {
      id = source.idPrefix() + columns.id(row, rowsRead.sum());
      record = columns.toRecord(id, row);
    } catch (NearjoinException e) {
      String name = id == null ? "Row " + rowsRead.sum() : "The row '" + id + "'";
      badRows.add(name + " is skipped. " + e.getMessage());
    }
    if (id != null) {
      differences.sourceHas(id, record);
    }
  }

  private void send(Differences differences) throws SQLException, InterruptedException {
    try (Uploader uploader = new Uploader(office, saved::add)) {
      differences.sendTo(uploader);
    } catch (NearjoinException e) {
      throw new NearjoinException(
          e.code(),
          "%s %d changes were saved; the next pass sends the rest."
              .formatted(e.getMessage(), saved.sum()),
          e);
    }
  }

  private static NearjoinException tooDrastic(SyncPlan plan) {
    return new NearjoinException(
        ErrorCode.OVER_LIMIT,
        """
        This would delete %d and replace %d of the office's %d records, so nothing was changed.
        If the office has records from elsewhere, keep them apart with --id-prefix. \
        If the change is meant, add --force."""
            .formatted(plan.deleted(), plan.changed(), plan.held()));
  }

  /** By the class of the standard SQLSTATE, which SQLite's driver leaves out. */
  private static ErrorCode codeOf(SQLException failure) {
    return switch (failure.getSQLState()) {
      case String state when state.matches("08004|28.*|42501") -> ErrorCode.NOT_ALLOWED;
      case String state when state.matches("(08|57).*") -> ErrorCode.UNREACHABLE;
      case null, default -> ErrorCode.BAD_INPUT;
    };
  }
}
