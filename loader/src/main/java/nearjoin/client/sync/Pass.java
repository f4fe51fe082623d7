package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.Uploader;
import nearjoin.client.ingest.guards.Findings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.GoodPass;
import nearjoin.records.sources.PassUnderWay;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of a source with its office. All rows of its {@link Scope} are read before
 * anything is sent, so a query that breaks off deletes nothing, and the database's transaction
 * never waits for the office.
 */
public final class Pass {
  private static final int MAX_READINGS = 3;

  /** Which records of no source a pass may take, besides those that equal its rows. */
  public enum Consent {
    NONE,
    /** Those for which it has a row. */
    TAKE_OVER,
    /** All under its prefix, and those of other sources with that prefix. */
    ADOPT
  }

  /**
   * What a pass may do.
   *
   * @param force whether it may delete or replace most of its records
   * @param followed the names of all the sources that this command follows
   */
  public record Mode(
      boolean dryRun, boolean force, Consent consent, List<String> followed, CloneGuard clones) {
    boolean adopts() {
      return consent == Consent.ADOPT;
    }
  }

  /**
   * How a pass ended.
   *
   * @param full whether it read the whole source, or only the rows that had changed
   * @param skipped the rows that give no valid record, or whose ids are others'
   * @param messages why, for the first few, and other things that the user may not have meant
   */
  public record Outcome(
      String source, boolean full, long rows, SyncPlan plan, long skipped, List<String> messages) {}

  /** How far the pass has come. */
  public record Progress(long listed, long rows, long saved) {}

  /**
   * What the office made of a pass's writes.
   *
   * @param versions they took at least so many sequence numbers
   * @param spared how many deletions it left out
   */
  private record Sent(long versions, long spared) {}

  private final SourceTable source;
  private final OfficeClient office;
  private final SourceClient register;
  private final LongAdder listed = new LongAdder();
  private final LongAdder rowsRead = new LongAdder();
  private final LongAdder saved = new LongAdder();
  private final List<String> messages = new ArrayList<>();

  /** Of the latest reading, on which the office's records then rest. */
  private long startNanos;

  public Pass(SourceTable source, OfficeClient office, SourceClient register) {
    this.source = source;
    this.office = office;
    this.register = register;
  }

  /** Any thread may ask. */
  public Progress progress() {
    return new Progress(listed.sum(), rowsRead.sum(), saved.sum());
  }

  /** The office hears of the pass before the database does, so even one that hangs shows. */
  public Outcome run(Mode mode) throws InterruptedException {
    if (mode.dryRun) {
      return readAndSend(mode);
    }
    announce(false, List.of());
    try {
      return readAndSend(mode);
    } catch (NearjoinException e) {
      reportFailure(e);
      throw e;
    }
  }

  private Outcome readAndSend(Mode mode) throws InterruptedException {
    if (!mode.adopts()) {
      mode.clones.check(source, register);
    }
    boolean follows = source.following() != null && !mode.dryRun;
    String flaw = null;
    String doubt = mode.consent == Consent.NONE ? null : "it takes over others' records";
    for (int reading = 1; reading <= MAX_READINGS; reading++) {
      startNanos = System.nanoTime();
      rowsRead.reset();
      messages.clear();
      try (Differences differences = new Differences()) {
        Ownership ownership = new Ownership(source, register.list());
        OfficeClient.Size seen = office.size();
        Scope scope =
            follows
                ? new Follower(source, office, register, ownership).scope(doubt)
                : Scope.EVERYTHING;
        scope.list(office, record -> noteHeld(record, ownership, differences));
        SourceReader reader = new SourceReader(source, scope, differences, rowsRead);
        if (!scope.read(reader, differences, flaw != null)) {
          flaw = reader.flaw();
          doubt = "the changed rows alone leave a doubt";
          continue;
        }
        List<String> replaced = ownership.takeOver(differences, mode.consent);
        // A doubt can arise at every reading of a sound source, so it must not fail the pass.
        if (!reader.confirm() || (reader.isDoubtful() && reading < MAX_READINGS)) {
          flaw = reader.flaw();
          continue;
        }
        flaw = null;
        messages.addAll(scope.notes(differences));
        messages.addAll(reader.finish());
        noteOtherWriters(differences);
        Optional<SyncPlan> plan =
            carryOut(scope, reader, differences, ownership, replaced, seen, mode);
        if (plan.isPresent()) {
          plan.get().note().ifPresent(messages::add);
          ownership.note(mode.followed).ifPresent(messages::add);
          if (scope.isFull()) {
            messages.addAll(ownership.notesOnLeftBehind());
          }
          return new Outcome(
              source.name(),
              scope.isFull(),
              rowsRead.sum(),
              plan.get(),
              reader.skipped() + differences.clashes().count(),
              messages);
        }
      } catch (SQLException e) {
        throw Differences.failure(e);
      } catch (IOException e) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            "The list of the office's records broke off. " + e.getMessage(),
            e);
      }
    }
    throw new NearjoinException(
        ErrorCode.NOT_READY,
        flaw != null
            ? flaw
            : "Other passes of this source keep ending during this one. Run only one at a time.");
  }

  private void noteOtherWriters(Differences differences) throws SQLException {
    Findings clashes = differences.clashes();
    if (clashes.count() > 0) {
      messages.addAll(clashes.lines());
      messages.add(
          """
          Keep the table apart from others' records with --id-prefix. If those are of no source, and \
          its rows should replace them, as they should its own older export, add --take-over once.""");
    }
    Findings undone = differences.undoneEdits();
    if (undone.count() > 0) {
      messages.add(
          "Rows replace %d records that were edited by hand, so correct those in the database: %s"
              .formatted(undone.count(), String.join(", ", undone.lines())));
    }
  }

  private void noteHeld(OfficeClient.Listed record, Ownership ownership, Differences differences) {
    listed.increment();
    if (record.id().startsWith(source.idPrefix())) {
      differences.officeHolds(record, ownership.ownerOf(record));
    } else {
      ownership.seeOutsidePrefix(record);
    }
  }

  /**
   * Empty if another pass of the source has ended meanwhile. Either may have had the newer rows, so
   * the one that ends last starts again.
   */
  private Optional<SyncPlan> carryOut(
      Scope scope,
      SourceReader reader,
      Differences differences,
      Ownership ownership,
      List<String> replaced,
      OfficeClient.Size seen,
      Mode mode)
      throws SQLException, InterruptedException {
    SyncPlan plan = scope.plan(differences);
    if (mode.dryRun) {
      return Optional.of(plan);
    } else if (ownership.hasPassedSince(register.list())) {
      return Optional.empty();
    }
    if (plan.isDrastic() && !mode.force) {
      throw plan.tooDrastic();
    }
    mode.clones.claim(source, register, mode.adopts());
    Guard guard = Guard.forSource(differences.self(), seen);
    if (scope.isFull()) {
      office.note(reader.layout());
    }
    Sent sent = send(differences, guard, replaced);
    if (scope.isFull()) {
      long unsaved = reader.skipped() + differences.clashes().count() + guard.left();
      office.note(reader.layout().saved(rowsRead.sum() - unsaved, replaced));
    }
    SyncPlan done = plan.sparing(sent.spared);
    if (guard.left() > 0) {
      messages.add(
          "%d records were written by others during the pass, and are left as they are, such as '%s'."
              .formatted(guard.left(), guard.leftIds().getFirst()));
    }
    long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    List<String> mistakes = ownership.mistakes(mode.followed);
    GoodPass pass =
        new GoodPass(
            source.idPrefix(),
            millis,
            maxAgeSeconds(),
            mistakes,
            guard.mark(),
            ownership.lastPassMillis(),
            scope.checkpoint(differences, seen, sent.versions),
            differences.clashes().count(),
            !scope.isVerified());
    return register.passed(source.name(), pass) ? Optional.of(done) : Optional.empty();
  }

  /** Deletions go last, so that a record whose id changed is never absent. */
  private Sent send(Differences differences, Guard guard, List<String> replaced)
      throws SQLException, InterruptedException {
    try (Uploader uploader = new Uploader(office.under(guard), saved::add)) {
      announce(true, replaced);
      differences.sendRows(uploader, office);
      long rowsLeft = guard.left();
      differences.sendDeletions(uploader);
      Uploader.Totals totals = uploader.acknowledged();
      return new Sent(totals.written() + totals.deleted(), guard.left() - rowsLeft);
    } catch (NearjoinException e) {
      throw new NearjoinException(
          e.code(),
          "%s %d changes were saved; the next pass sends the rest."
              .formatted(e.getMessage(), saved.sum()),
          e);
    }
  }

  private void announce(boolean writing, List<String> replaced) throws InterruptedException {
    String formerName = source.formerName().orElse(null);
    register.underWay(
        source.name(),
        new PassUnderWay(source.idPrefix(), maxAgeSeconds(), formerName, writing, replaced));
  }

  private @Nullable Long maxAgeSeconds() {
    Duration maxAge = source.maxAge();
    return maxAge == null ? null : maxAge.toSeconds();
  }

  private void reportFailure(NearjoinException failure) throws InterruptedException {
    try {
      register.failed(source.name());
    } catch (NearjoinException e) {
      failure.addSuppressed(e);
    }
  }
}
