package nearjoin.records.store;

import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.cursors.LongLongCursor;
import java.time.Duration;
import java.util.List;

/**
 * What can be done in place of the {@link Fence} for a client that takes no token: a write does not
 * land on one that began to arrive after it. It cannot keep only what open writes need, since the
 * store hears of a write only once its request has been read. Not thread-safe.
 */
final class ArrivalOrder {
  /** At least so many of the last ids are remembered, in two tables of 1 MB. */
  static final int REMEMBERED_IDS = 32_000;

  /** So many more are kept from being pushed out by a write that arrived before them. */
  private static final int KEPT_LATER_IDS = 16_000;

  /** A load soon fills the tables, and must not keep out the writes that are merely beside it. */
  static final Duration SUSPECT_AGE = Duration.ofSeconds(10);

  /** Times are kept from here, and so can be compared. */
  private final long startNanos = System.nanoTime();

  /** By the hash of an id, the latest arrival among its writes. */
  private LongLongHashMap recent = new LongLongHashMap();

  private LongLongHashMap older = new LongLongHashMap();
  private long latestForgotten = Long.MIN_VALUE;

  /**
   * Whether the write must be refused. A long one is not refused for what came after its head, or
   * it would never get through beside busy clerks, unless it has stalled.
   */
  boolean isOvertaken(Arrival arrival, List<Change> changes) {
    long time = arrival.nanos() - startNanos;
    boolean whole = arrival.part() == Arrival.Part.WHOLE;
    long until = whole ? Long.MAX_VALUE : arrival.headNanos() - startNanos;
    long stalled =
        arrival.stalledNanos().stream().map(at -> at - startNanos).findAny().orElse(Long.MAX_VALUE);
    boolean suspect = System.nanoTime() - arrival.nanos() > SUSPECT_AGE.toNanos();
    boolean mayHaveForgotten =
        whole ? suspect && latestForgotten > time : latestForgotten > stalled;
    // The lines of a body with a length are left out instead.
    long from = arrival.part() == Arrival.Part.OF_STREAM ? stalled : Long.MAX_VALUE;
    return mayHaveForgotten
        || changes.stream()
            .mapToLong(change -> latestOf(change.idHash()))
            .anyMatch(latest -> (latest > time && latest <= until) || latest > from);
  }

  /** Whether a line is older than its record's last write, and so counts as replaced by that. */
  boolean isOutdated(Arrival arrival, Change change) {
    return arrival.part() == Arrival.Part.OF_FIXED_BODY
        && latestOf(change.idHash()) > arrival.headNanos() - startNanos;
  }

  /** Only for changes that are saved, since others are left out for their sake. */
  void note(long arrivalNanos, List<Change> changes) {
    long time = arrivalNanos - startNanos;
    for (Change change : changes) {
      long id = change.idHash();
      recent.put(id, Math.max(latestOf(id), time));
      if (recent.size() == REMEMBERED_IDS + KEPT_LATER_IDS) {
        forgetOlderTable(time);
      }
    }
  }

  /** A long write must not make the store forget those that its remaining lines would undo. */
  private void forgetOlderTable(long writersArrival) {
    LongLongHashMap kept = new LongLongHashMap();
    for (LongLongCursor write : older) {
      if (write.value > writersArrival && kept.size() < KEPT_LATER_IDS) {
        kept.put(write.key, latestOf(write.key));
      } else {
        latestForgotten = Math.max(latestForgotten, write.value);
      }
    }
    older = recent;
    recent = kept;
  }

  private long latestOf(long id) {
    return recent.getOrDefault(id, older.getOrDefault(id, Long.MIN_VALUE));
  }
}
