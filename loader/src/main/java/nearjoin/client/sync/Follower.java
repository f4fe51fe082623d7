package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.guards.Findings;
import nearjoin.client.sync.jdbc.ChangeLog;
import nearjoin.records.sources.Checkpoint;
import nearjoin.records.sources.FollowedLog;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the scope of a pass that follows a database's log: the rows that may have changed since
 * the source's checkpoint or, on any doubt, the whole table.
 */
final class Follower {
  private static final Duration USUAL_INTERVAL = Duration.ofDays(7);
  private static final Duration UNSURE_INTERVAL = Duration.ofMinutes(20);
  private static final int FULL_PASSES_IN_MAX_AGE = 3;

  /** A full pass lists all of the office's records, and with so many takes a few seconds. */
  private static final int CHEAP_RECORDS = 100_000;

  private final SourceTable source;
  private final OfficeClient office;
  private final SourceClient register;
  private final Ownership ownership;
  private final FollowedLog saved;

  /** Make it after noting the office's position, so that no later rollback goes unseen. */
  Follower(SourceTable source, OfficeClient office, SourceClient register, Ownership ownership)
      throws InterruptedException {
    this.source = source;
    this.office = office;
    this.register = register;
    this.ownership = ownership;
    saved = register.log(source.name());
  }

  /** {@code doubt} is the pass's own reason to read the whole table, if it has one. */
  Scope scope(@Nullable String doubt) throws IOException, InterruptedException {
    Checkpoint last = saved.checkpoint();
    // Counted first, so that the backlog has each write that lowered the count.
    long records = last == null ? 0 : records(last.owner());
    Backlog backlog = readBacklog();
    String reason = backlog.loss() == null ? doubt : backlog.loss();
    if (last == null || reason != null) {
      return new WholeTable(backlog, Objects.requireNonNull(reason));
    }
    // A clock that was wrong must not put the schedule off.
    long since = Math.abs(System.currentTimeMillis() - last.fullPassMillis());
    return since >= fullPassEvery(backlog.log()).toMillis()
        ? new LogCheck(backlog)
        : new ChangedRows(this, backlog, last, records);
  }

  /** Where the log may lack changes, only full passes keep the source from falling overdue. */
  private Duration fullPassEvery(ChangeLog log) throws InterruptedException {
    if (!log.mayLackChanges()) {
      return statedInterval().orElse(USUAL_INTERVAL);
    }
    Duration wanted =
        statedInterval()
            .orElse(office.size().records() <= CHEAP_RECORDS ? Duration.ZERO : UNSURE_INTERVAL);
    return ownership
        .maxAge()
        .map(limit -> limit.dividedBy(FULL_PASSES_IN_MAX_AGE))
        .filter(share -> share.compareTo(wanted) < 0)
        .orElse(wanted);
  }

  private Optional<Duration> statedInterval() {
    return Optional.ofNullable(source.following()).map(SourceTable.Following::fullPassEvery);
  }

  /** From the saved checkpoint until now. */
  Backlog readBacklog() throws IOException, InterruptedException {
    return Backlog.read(source, saved, ownership, office, register);
  }

  long records(String owner) throws InterruptedException {
    return register.records(owner);
  }

  /** A scope whose pass moves the checkpoint to the end of a backlog. */
  abstract static class Logged implements Scope {
    final Follower follower;
    final Backlog backlog;
    final Paddings paddings;
    private final long fullPassMillis;
    long unlogged;

    Logged(Follower follower, Backlog backlog, Paddings paddings, long fullPassMillis) {
      this.follower = follower;
      this.backlog = backlog;
      this.paddings = paddings;
      this.fullPassMillis = fullPassMillis;
    }

    @Override
    public boolean holdsFor(Statement reading, String owner) throws SQLException {
      return backlog.log().isOfServer(reading);
    }

    /** For {@link Checkpoint#records}. */
    abstract long recordsAfter(Differences sent) throws SQLException;

    /** If anybody else wrote meanwhile, the next pass looks at all writes since this one began. */
    @Override
    public @Nullable Checkpoint checkpoint(Differences sent, OfficeClient.Size seen, long versions)
        throws SQLException, InterruptedException {
      String position = backlog.position();
      if (position == null) {
        return null;
      }
      OfficeClient.Size now = follower.office.size();
      return new Checkpoint(
          position,
          sent.clashes().count() > 0 ? Backlog.AFTER_CLASHES : follower.source.optionsDigest(),
          sent.self(),
          now.mark(),
          now.sequence() == seen.sequence() + versions ? now.sequence() : seen.sequence(),
          recordsAfter(sent),
          paddings.toList(),
          fullPassMillis,
          unlogged);
    }
  }

  private class WholeTable extends Logged {
    private final String reason;

    WholeTable(Backlog backlog, String reason) {
      super(Follower.this, backlog, backlog.newPaddings(), System.currentTimeMillis());
      this.reason = reason;
    }

    @Override
    long recordsAfter(Differences sent) throws SQLException {
      return sent.recordsAfterwards();
    }

    @Override
    public void see(String id, Rows row) {
      paddings.learnFrom(row.key());
    }

    @Override
    public List<String> notes(Differences differences)
        throws SQLException, IOException, InterruptedException {
      return List.of("This was a full pass of %s, since %s.".formatted(source.name(), reason));
    }
  }

  /** A full pass that puts an unbroken log to the test. */
  private final class LogCheck extends WholeTable {
    LogCheck(Backlog backlog) {
      super(backlog, "one was due");
    }

    /** The rows are newer than the backlog, so what explains a difference is read again. */
    @Override
    public List<String> notes(Differences differences)
        throws SQLException, IOException, InterruptedException {
      // These come every few minutes, so only a finding is worth a note.
      boolean routine = backlog.log().mayLackChanges() && statedInterval().isEmpty();
      List<String> notes = new ArrayList<>(super.notes(differences));
      Backlog later = readBacklog();
      if (later.loss() != null) {
        return routine ? List.of() : notes;
      }
      Set<String> explained = later.traces().keySet();
      Findings others = new Findings();
      differences.forEachId(
          id -> {
            if (!explained.contains(id)) {
              others.add("'" + id + "'");
            }
          });
      unlogged = others.count();
      if (routine && unlogged == 0) {
        return List.of();
      }
      notes.add(
          unlogged == 0
              ? "It found no difference that the log lacks."
              : "It found %d differences that the log lacks: %s"
                  .formatted(unlogged, String.join(", ", others.lines())));
      return notes;
    }
  }
}
