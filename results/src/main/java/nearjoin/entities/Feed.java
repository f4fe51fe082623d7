package nearjoin.entities;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The changes of the runs up to a table's, in their order.
 *
 * @param sees by office, whose records the reader may see. A change of no such record is left out
 */
public record Feed(EntityTable table, FileOpener files, Predicate<String> sees) {
  /** A page ends early once its changes have this many bytes of names, */
  private static final long ENOUGH_BYTES = 4 << 20;

  /** each with so many besides its id, */
  private static final int BYTES_PER_NAME = 40;

  /** or once this many changes have been looked at. */
  private static final int ENOUGH_LOOKS = 1_000_000;

  /**
   * Some changes.
   *
   * @param cursor where to go on
   * @param more false once the cursor is the table's own
   */
  public record Page(Serial cursor, boolean more, List<EntityChange> items) {}

  /** A segment's changes from one on, and up to but not with another. */
  private record Stretch(EntitySegment segment, int from, int to) {}

  /** The place before the changes of the table's own run. */
  public Serial startOfRun() {
    return new Serial(table.cursor().issuer(), table.cursor().run(), 0);
  }

  /** The place after a run's changes, or for 0, before all. Throws if the feed lacks that run. */
  public Serial endOfRun(long run) {
    RunHistory history = table.manifest().history();
    if (run == 0 && history.feedAfter() == 0) {
      RunHistory.Run first = history.runs().getFirst();
      return new Serial(first.issuer(), first.run(), 0);
    }
    return history
        .find(run)
        .map(RunHistory.Run::end)
        .orElseThrow(() -> expired("run " + run + ": it had no entities, or"));
  }

  /** Throws {@code CURSOR_EXPIRED} unless every change after the cursor is kept. */
  public Page after(Serial cursor, long limit) throws InterruptedException {
    RunHistory history = table.manifest().history();
    RunHistory.Run first = history.runOf(cursor).orElseThrow(() -> expired(cursor));
    if (cursor.count() > first.changes()
        || first.run() < history.feedAfter()
        || (first.run() == history.feedAfter() && !cursor.equals(first.end()))) {
      throw expired(cursor);
    }
    List<EntityChange> items = new ArrayList<>();
    Serial reached = cursor;
    long bytes = 0;
    int looks = 0;
    for (RunHistory.Run run : history.runs()) {
      if (run.run() < cursor.run() || cursor.equals(run.end())) {
        continue;
      }
      int passed = 0;
      int start = run.run() == cursor.run() ? cursor.count() : 0;
      for (Stretch stretch : stretchesOf(run, cursor)) {
        EntitySegment segment = stretch.segment();
        for (int at = stretch.from() + Math.max(0, start - passed); at < stretch.to(); at++) {
          if (items.size() >= limit || bytes >= ENOUGH_BYTES || looks++ >= ENOUGH_LOOKS) {
            return new Page(reached, true, items);
          }
          reached = new Serial(run.issuer(), run.run(), passed + at - stretch.from() + 1);
          int[] seen = seen(segment, Arrays.stream(segment.change(at).names())).toArray();
          if (seen.length > 0) {
            items.add(change(segment, at, seen, reached));
            bytes += seen.length * (BYTES_PER_NAME + segment.idBytes() / segment.nameCount());
          }
        }
        passed += stretch.to() - stretch.from();
      }
    }
    return new Page(table.cursor(), false, items);
  }

  /** Whether a change that is still kept shows the reader a record of an entity. */
  public boolean tellsOf(Serial id) throws InterruptedException {
    for (RunHistory.Run run : table.manifest().history().runs().reversed()) {
      for (String file : run.files()) {
        EntitySegment segment = files.open(file).map(EntitySegment::new).orElse(null);
        if (segment != null
            && segment
                .changesOf(Serial.number(id.run(), id.count()))
                .anyMatch(it -> seen(segment, Arrays.stream(it.names())).findAny().isPresent())) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * An erased id that is written again must leave one entity before it joins another. Nothing leads
   * from the new record to the blank id, so the two may be in any of the run's files.
   */
  private List<Stretch> stretchesOf(RunHistory.Run run, Serial cursor) throws InterruptedException {
    List<Stretch> first = new ArrayList<>();
    List<Stretch> last = new ArrayList<>();
    for (String file : run.files()) {
      EntitySegment segment =
          new EntitySegment(files.open(file).orElseThrow(() -> expired(cursor)));
      int cut =
          table.manifest().history().hasDeparturesFirst(run)
              ? segment.departureCount()
              : segment.changeCount();
      first.add(new Stretch(segment, 0, cut));
      last.add(new Stretch(segment, cut, segment.changeCount()));
    }
    return Stream.concat(first.stream(), last.stream()).toList();
  }

  private EntityChange change(EntitySegment segment, int at, int[] names, Serial cursor) {
    EntitySegment.StoredChange stored = segment.change(at);
    List<RecordName> records = segment.named(Arrays.stream(names));
    List<RecordName> remaining = null;
    if (records.size() < names.length
        && (stored.kind() == EntityChange.Kind.LEFT || stored.kind() == EntityChange.Kind.SPLIT)) {
      remaining = segment.named(seen(segment, segment.namesAfter(at)));
    }
    RunHistory history = table.manifest().history();
    Serial into = stored.into() == 0 ? null : history.id(stored.into());
    return new EntityChange(
        cursor, cursor.run(), stored.kind(), history.id(stored.entity()), into, records, remaining);
  }

  private IntStream seen(EntitySegment segment, IntStream names) {
    return names.filter(name -> sees.test(segment.office(name)));
  }

  private static NearjoinException expired(Serial cursor) {
    return expired(cursor + ":");
  }

  private static NearjoinException expired(String place) {
    return new NearjoinException(
        ErrorCode.CURSOR_EXPIRED,
        "The feed does not go on from %s those changes are no longer kept, or the voters were restored from an older backup. Start again from `nearjoin export entities`."
            .formatted(place));
  }
}
