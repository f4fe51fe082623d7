package nearjoin.client.sync;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import nearjoin.client.OfficeClient;
import nearjoin.client.sync.jdbc.ChangedKeys.Trace;
import nearjoin.client.sync.jdbc.From;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.Checkpoint;

/**
 * The scope of a pass that looks up only a backlog's keys. A key's text does not always find its
 * row, so finding none proves nothing. The reading counts only if the log explains each missing
 * row, and if each record that the source has lost to other writers is accounted for.
 */
final class ChangedRows extends Follower.Logged {
  private final Checkpoint last;
  private final long recordsBefore;
  private final Map<String, Trace> traces;
  private final List<List<String>> keys;

  /** The ids whose records are the source's own. */
  private final Set<String> owned = new HashSet<>();

  private final Set<String> found = new HashSet<>();

  /** Whether the database found a row under a key that gives another id, as in another case. */
  private boolean strayRow;

  ChangedRows(Follower follower, Backlog backlog, Checkpoint last, long recordsBefore) {
    super(follower, backlog, backlog.paddings(), last.fullPassMillis());
    this.last = last;
    this.recordsBefore = recordsBefore;
    unlogged = last.unlogged();
    traces = backlog.traces();
    keys = backlog.keys();
  }

  @Override
  public boolean isFull() {
    return false;
  }

  @Override
  public boolean isVerified() {
    return !backlog.log().mayLackChanges();
  }

  @Override
  public void list(OfficeClient office, Consumer<OfficeClient.Listed> consumer)
      throws InterruptedException {
    office.list(traces.keySet(), consumer);
  }

  /** The guards on dates and on drastic changes can judge only the whole table. */
  @Override
  public boolean read(SourceReader reader, Differences differences, boolean again)
      throws IOException, InterruptedException {
    differences.rowsAreOf(last.owner());
    traces.keySet().stream().filter(differences::wouldDelete).forEach(owned::add);
    try {
      boolean sound = keys.isEmpty() || reader.read(again);
      var _ = reader.finish();
      return sound && !strayRow && !mayBeDrastic(differences.plan()) && agreesWithLog();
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
    return backlog.lookUps(whole, keys);
  }

  @Override
  public void see(String id, Rows row) {
    if (traces.containsKey(id)) {
      found.add(id);
    } else {
      strayRow = true;
    }
  }

  @Override
  public SyncPlan plan(Differences differences) {
    return differences.plan().among(recordsBefore);
  }

  /** A record that another writer took during this pass is still in the count from before it. */
  @Override
  long recordsAfter(Differences sent) throws SQLException {
    Set<String> gained = new HashSet<>();
    sent.forEachId(gained::add);
    gained.removeAll(owned);
    gained.removeIf(id -> hadRow(id, traces) && !backlog.wasWrittenAtOffice(id));
    return recordsBefore + gained.size() - sent.plan().deleted();
  }

  /** Counts anew, since others may have deleted the rest of the source's records meanwhile. */
  private boolean mayBeDrastic(SyncPlan plan) throws InterruptedException {
    return plan.isDrastic() && plan.among(follower.records(last.owner())).isDrastic();
  }

  /** The rows are newer than the backlog, so what explains them may be further on in the log. */
  private boolean agreesWithLog() throws IOException, InterruptedException {
    if (agreesWith(traces)) {
      return true;
    }
    Backlog later = follower.readBacklog();
    return later.loss() == null && agreesWith(later.traces());
  }

  private boolean agreesWith(Map<String, Trace> log) {
    long takenByOthers =
        traces.keySet().stream()
            .filter(id -> backlog.wasWrittenAtOffice(id) && !owned.contains(id) && hadRow(id, log))
            .count();
    return recordsBefore + takenByOthers >= last.records()
        && traces.keySet().stream().allMatch(id -> found.contains(id) || mayLackRow(id, log));
  }

  private boolean hadRow(String id, Map<String, Trace> log) {
    return log.getOrDefault(id, Trace.NONE).gain() < (found.contains(id) ? 1 : 0);
  }

  private boolean mayLackRow(String id, Map<String, Trace> log) {
    Trace trace = log.getOrDefault(id, Trace.NONE);
    return !trace.lives() && (trace.gain() < 0 || !owned.contains(id));
  }
}
