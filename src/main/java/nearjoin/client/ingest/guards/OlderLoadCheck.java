package nearjoin.client.ingest.guards;

import java.util.List;
import nearjoin.client.OfficeClient.OlderLoads;
import nearjoin.client.OfficeClient.Size;
import nearjoin.client.ingest.guards.ReplacementCheck.Change;
import nearjoin.client.ingest.guards.ReplacementCheck.Change.Kind;
import nearjoin.client.ingest.rows.RowOptions;
import nearjoin.records.sources.RecordHistory;

/**
 * Picks the changes by which a file would undo later ones if release 0.4.0 had loaded it, and looks
 * for a sign that it did not. That release saved every row of a file but its footers, and noted
 * only where the load ended, so a version from before that end may still be a correction that was
 * made meanwhile.
 */
public final class OlderLoadCheck implements ReplacementCheck.Filter {
  private final OlderLoads loads;
  private final LaterDeletions deleted;
  private final long mostDeletions;
  private boolean compacted;
  private boolean changesOriginal;
  private long neverHeld;
  private long additions;
  private long possibleFooters;

  /** Of the versions that have stood since the first load, those that the file really changes. */
  private long oldVersionsChanged;

  private long oldestVersionChanged = Long.MAX_VALUE;

  public OlderLoadCheck(OlderLoads loads, LaterDeletions deleted, Size now) {
    this.loads = loads;
    this.deleted = deleted;
    mostDeletions = (now.sequence() - now.records()) / 2;
  }

  @Override
  public List<Change> select(List<Change> changes, RecordHistory history) {
    compacted |= history.compacted();
    neverHeld += history.neverHeld();
    changes.forEach(change -> note(change, history));
    return changes.stream().filter(change -> mayUndo(change, history)).toList();
  }

  /** Once all its rows have been compared. An old deletion may name an id that was never held. */
  public boolean showsNewDeletions(long rows) {
    return changesOriginal || (compacted && changesVersionFromBeforeTheLoad(rows));
  }

  /** That release stripped no zeros from an id, so a stripped one that is absent shows nothing. */
  public boolean showsNewRecords(long rows, RowOptions options) {
    long leftOut = Math.min(possibleFooters, Novelty.MAX_FOOTERS);
    boolean hasNewIds = neverHeld > leftOut || additions > mostDeletions + leftOut;
    return showsNewDeletions(rows)
        || (hasNewIds && !options.stripsIds())
        || (compacted && needsMoreWritesThanTheLoadEndedAt(rows));
  }

  /** Each of the first load's rows had a write, and each correction meanwhile took another. */
  private boolean needsMoreWritesThanTheLoadEndedAt(long rows) {
    return oldVersionsChanged > 0 && rows + oldVersionsChanged > loads.first();
  }

  /** This holds unless others made more writes during the first load than its file has rows. */
  private boolean changesVersionFromBeforeTheLoad(long rows) {
    return oldestVersionChanged < loads.first() - 2 * rows;
  }

  private void note(Change change, RecordHistory history) {
    if (change.kind() == Kind.ADDITION) {
      additions++;
      possibleFooters += change.beyondOptions() ? 0 : 1;
    } else if (change.beyondOptions()) {
      long version = history.sequenceOf(change.id());
      boolean old = version <= loads.first();
      // An old deletion may have come before its record.
      changesOriginal |=
          history.originals().contains(change.id()) && (old || change.kind() != Kind.DELETION);
      if (old) {
        oldVersionsChanged++;
        oldestVersionChanged = Math.min(oldestVersionChanged, version);
      }
    }
  }

  private boolean mayUndo(Change change, RecordHistory history) {
    if (change.kind() != Kind.REPLACEMENT) {
      return deleted.mayInclude(change.id());
    }
    return !history.originals().contains(change.id())
        && (change.beyondOptions() || history.sequenceOf(change.id()) > loads.first());
  }
}
