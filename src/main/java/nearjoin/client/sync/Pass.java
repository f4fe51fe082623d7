package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.Uploader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.GoodPass;

/**
 * One comparison of a source with its office. The whole source is read before anything is sent, so
 * a query that breaks off deletes nothing, and the database's transaction never waits for the
 * office.
 */
public final class Pass {
  private static final int MAX_READINGS = 3;

  /**
   * What a pass may do.
   *
   * @param force whether it may delete or replace most of its records
   * @param adopt whether all records under its prefix become its own
   */
  public record Mode(boolean dryRun, boolean force, boolean adopt) {}

  /**
   * How a pass ended.
   *
   * @param skipped the rows that give no valid record
   * @param messages why, for the first few, and other things that the user may not have meant
   */
  public record Outcome(
      String source, long rows, SyncPlan plan, long skipped, List<String> messages) {}

  /** How far the pass has come. */
  public record Progress(long listed, long rows, long saved) {}

  private final SourceTable source;
  private final OfficeClient office;
  private final SourceClient register;
  private final long startNanos = System.nanoTime();
  private final LongAdder listed = new LongAdder();
  private final LongAdder rowsRead = new LongAdder();
  private final LongAdder saved = new LongAdder();
  private long lastListed;

  public Pass(SourceTable source, OfficeClient office, SourceClient register) {
    this.source = source;
    this.office = office;
    this.register = register;
  }

  /** Any thread may ask. */
  public Progress progress() {
    return new Progress(listed.sum(), rowsRead.sum(), saved.sum());
  }

  public Outcome run(Mode mode) throws IOException, InterruptedException {
    Ownership ownership = new Ownership(source, register.list());
    try {
      return readAndSend(ownership, mode);
    } catch (NearjoinException e) {
      if (ownership.isKnown() && !mode.dryRun) {
        reportFailure(e);
      }
      throw e;
    }
  }

  private Outcome readAndSend(Ownership ownership, Mode mode)
      throws IOException, InterruptedException {
    for (int reading = 0; reading < MAX_READINGS; reading++) {
      lastListed = 0;
      rowsRead.reset();
      try (Differences differences = new Differences(source.name())) {
        listOffice(differences, ownership);
        SourceReader reader = new SourceReader(source, differences, rowsRead);
        if (reader.read()) {
          SyncPlan plan = carryOut(differences, ownership, mode);
          List<String> messages = reader.messages();
          plan.note().ifPresent(messages::add);
          return new Outcome(source.name(), rowsRead.sum(), plan, reader.skipped(), messages);
        }
      } catch (SQLException e) {
        throw Differences.failure(e);
      }
    }
    throw new NearjoinException(
        ErrorCode.NOT_READY,
        """
        The database's file changed each time that it was read, so nothing was changed. \
        Have its application keep a connection open, or sync at a quieter time.""");
  }

  private SyncPlan carryOut(Differences differences, Ownership ownership, Mode mode)
      throws SQLException, IOException, InterruptedException {
    List<String> replaced = ownership.takeOver(differences, mode);
    SyncPlan plan = differences.plan();
    if (mode.dryRun) {
      return plan;
    }
    if (plan.isDrastic() && !mode.force) {
      throw plan.tooDrastic();
    }
    send(differences);
    // The sequence numbers of what was just written.
    listOffice(differences, ownership);
    Duration maxAge = source.maxAge();
    register.passed(
        source.name(),
        new GoodPass(
            source.idPrefix(),
            Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
            maxAge == null ? null : maxAge.toSeconds(),
            differences.owned(),
            replaced));
    return plan;
  }

  private void listOffice(Differences differences, Ownership ownership)
      throws IOException, InterruptedException {
    office.list(
        lastListed,
        record -> {
          listed.increment();
          lastListed = record.sequence();
          if (record.id().startsWith(source.idPrefix())) {
            differences.officeHolds(record, ownership.ownerOf(record.id(), record.sequence()));
          }
        });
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

  private void reportFailure(NearjoinException failure) throws InterruptedException {
    try {
      register.failed(source.name());
    } catch (NearjoinException e) {
      failure.addSuppressed(e);
    }
  }
}
