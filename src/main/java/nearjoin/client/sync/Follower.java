package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import nearjoin.client.OfficeClient;
import nearjoin.client.ingest.guards.Findings;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.Checkpoint;
import nearjoin.records.sources.FollowedLog;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the scope of a pass that follows a database's log: the rows that may have changed since
 * the source's checkpoint or, on any doubt, the whole table.
 */
final class Follower {
  /** More could make MySQL's planner give up on the index. */
  private static final int KEYS_IN_A_QUERY = 500;

  private final SourceTable source;
  private final OfficeClient office;
  private final SourceClient register;

  Follower(SourceTable source, OfficeClient office, SourceClient register) {
    this.source = source;
    this.office = office;
    this.register = register;
  }

  /**
   * Call it after noting the office's position, so that no later rollback goes unseen.
   *
   * @param doubt the pass's own reason to read the whole table, if it has one
   */
  Scope scope(Ownership ownership, @Nullable String doubt)
      throws IOException, InterruptedException {
    FollowedLog saved = register.log(source.name());
    Backlog backlog = Backlog.read(source, saved, ownership, office, register);
    Checkpoint last = saved.checkpoint();
    String reason = backlog.loss() == null ? doubt : backlog.loss();
    if (last == null || reason != null) {
      return new WholeTable(backlog, Objects.requireNonNull(reason));
    }
    // A clock that was wrong must not put the schedule off.
    long since = Math.abs(System.currentTimeMillis() - last.fullPassMillis());
    return since >= Objects.requireNonNull(source.fullPassEvery()).toMillis()
        ? new ScheduledCheck(backlog, saved, ownership)
        : new ChangedRows(backlog, last);
  }

  /** A scope whose pass moves the checkpoint to the end of a backlog. */
  private abstract class Logged implements Scope {
    final Backlog backlog;
    final Paddings paddings;
    private final long fullPassMillis;
    long unlogged;

    Logged(Backlog backlog, Paddings paddings, long fullPassMillis) {
      this.backlog = backlog;
      this.paddings = paddings;
      this.fullPassMillis = fullPassMillis;
    }

    @Override
    public boolean holdsFor(Statement reading, String owner) throws SQLException {
      return backlog.log().isOfServer(reading);
    }

    /** If anybody else wrote meanwhile, the next pass looks at all writes since this one began. */
    @Override
    public @Nullable Checkpoint checkpoint(
        String owner, SyncPlan done, OfficeClient.Size seen, long versions)
        throws InterruptedException {
      String position = backlog.position();
      if (position == null) {
        return null;
      }
      OfficeClient.Size now = office.size();
      return new Checkpoint(
          position,
          source.optionsDigest(),
          owner,
          now.mark(),
          now.sequence() == seen.sequence() + versions ? now.sequence() : seen.sequence(),
          Math.min(now.records(), done.held() + done.added() - done.deleted()),
          paddings.toList(),
          fullPassMillis,
          unlogged);
    }
  }

  private class WholeTable extends Logged {
    private final String reason;

    WholeTable(Backlog backlog, String reason) {
      super(backlog, backlog.newPaddings(), System.currentTimeMillis());
      this.reason = reason;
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

  /** A full pass that nothing but the schedule calls for, and that so puts the log to the test. */
  private final class ScheduledCheck extends WholeTable {
    private final FollowedLog saved;
    private final Ownership ownership;

    ScheduledCheck(Backlog backlog, FollowedLog saved, Ownership ownership) {
      super(backlog, "one was due");
      this.saved = saved;
      this.ownership = ownership;
    }

    /** The rows are newer than the backlog, so what explains a difference is read again. */
    @Override
    public List<String> notes(Differences differences)
        throws SQLException, IOException, InterruptedException {
      List<String> notes = new ArrayList<>(super.notes(differences));
      Backlog later = Backlog.read(source, saved, ownership, office, register);
      if (later.loss() != null) {
        return notes;
      }
      Set<String> explained = later.ids();
      Findings others = new Findings();
      differences.forEachId(
          id -> {
            if (!explained.contains(id)) {
              others.add("'" + id + "'");
            }
          });
      unlogged = others.count();
      notes.add(
          unlogged == 0
              ? "It found no difference that the log lacks."
              : "It found %d differences that the log lacks: %s"
                  .formatted(unlogged, String.join(", ", others.lines())));
      return notes;
    }
  }

  private final class ChangedRows extends Logged {
    private final Checkpoint last;
    private final Set<String> ids;
    private final List<List<String>> keys;

    /** Whether the database found a row under a key that gives another id, as in another case. */
    private boolean strayRow;

    ChangedRows(Backlog backlog, Checkpoint last) {
      super(backlog, backlog.paddings(), last.fullPassMillis());
      this.last = last;
      unlogged = last.unlogged();
      ids = backlog.ids();
      keys = backlog.keys();
    }

    @Override
    public boolean isFull() {
      return false;
    }

    @Override
    public void list(OfficeClient office, Consumer<OfficeClient.Listed> consumer)
        throws InterruptedException {
      office.list(ids, consumer);
    }

    /** The guards on dates and on drastic changes can judge only the whole table. */
    @Override
    public boolean read(SourceReader reader, Differences differences, boolean again)
        throws InterruptedException {
      differences.rowsAreOf(last.owner());
      try {
        boolean sound = keys.isEmpty() || reader.read(again);
        var _ = reader.finish();
        return sound && !strayRow && !plan(differences).isDrastic();
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.BAD_INPUT) {
          throw e;
        }
        return false;
      }
    }

    @Override
    public boolean holdsFor(Statement reading, String owner) throws SQLException {
      return owner.equals(last.owner()) && super.holdsFor(reading, owner);
    }

    @Override
    public List<From> parts(From whole) {
      return keys.stream()
          .gather(Gatherers.windowFixed(KEYS_IN_A_QUERY))
          .map(some -> whole.only(backlog.keyPlaces(), backlog.log().sqlFor(some)))
          .toList();
    }

    @Override
    public void see(String id, Rows row) {
      strayRow |= !ids.contains(id);
    }

    @Override
    public SyncPlan plan(Differences differences) {
      return differences.plan().among(last.records());
    }
  }
}
