package nearjoin.join.signatures.slices.head;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.join.signatures.cell.storage.Checkpoint;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.SegmentOrder;

/**
 * What the head does for its segments once a run needs nothing more of it. It works in short steps,
 * so that the next run does not wait. All segments must be joined.
 *
 * <pre>
 * REPAIR    each segment is on two hubs that take segments    MERGE
 * MERGE     at once                                           BALANCE
 * BALANCE   no spare copy is left, and the hubs are even      DONE
 * any       a request fails, or new rows come                 REPAIR
 * DONE      it is time to ask the hubs again                  REPAIR
 * </pre>
 */
final class Upkeep {
  /** An absent hub's copies are made again after this, which lets its process restart. */
  static final int RESTART_TICKS = 30;

  /** About 400 MB. */
  static final long ROWS_PER_STEP = 1 << 24;

  /** After so many, as with a full disk, the rest is left to the next run. */
  private static final int MOST_FAILURES = 12;

  private static final double EVEN_ENOUGH = 1.05;

  /** The rest of a disk is left for the nights' rows, and for repairs. */
  private static final double FULLEST_BY_MOVES = 0.8;

  private static final int ROWS_PER_SMALL_SEGMENT = 500;

  private enum Stage {
    REPAIR,
    MERGE,
    BALANCE,
    DONE
  }

  private final SignatureContext node;
  private final Catalog catalog;
  private final HubPool pool;
  private final HeadRows head;
  private final int segmentRows;

  /** By its number, the hub that is to give up a segment which the last step has copied. */
  private final Map<Long, String> movedFrom = new HashMap<>();

  private Stage stage = Stage.REPAIR;
  private int failures;
  private long mergedInRun;

  Upkeep(SignatureContext node, Catalog catalog, HubPool pool, HeadRows head, int segmentRows) {
    this.node = node;
    this.catalog = catalog;
    this.pool = pool;
    this.head = head;
    this.segmentRows = segmentRows;
  }

  void beginAgain() {
    stage = Stage.REPAIR;
    failures = 0;
  }

  boolean isDone() {
    return stage == Stage.DONE;
  }

  /** Returns whether the catalog has changed. */
  boolean step(long run) throws InterruptedException {
    pool.greet();
    if (!pool.awaitedWithin(node.ticks(RESTART_TICKS)).isEmpty()) {
      return false;
    }
    boolean changed = false;
    if (stage == Stage.REPAIR) {
      copyOrGoOn(SegmentRepair.nextStep(catalog, pool), Stage.MERGE);
    }
    if (stage == Stage.MERGE) {
      stage = Stage.BALANCE;
      changed = catalog.forgetReplacedBefore(run);
      changed |= mergedInRun != run && merge(run);
      mergedInRun = run;
    }
    if (stage == Stage.BALANCE) {
      copyOrGoOn(moves(dropSpareCopies()), Stage.DONE);
    }
    return changed;
  }

  private void copyOrGoOn(List<HubPool.Transfer> transfers, Stage next)
      throws InterruptedException {
    if (transfers.isEmpty()) {
      stage = next;
    } else if (!pool.copy(transfers)) {
      noteFailure();
    }
    if (stage == Stage.DONE
        && failures < MOST_FAILURES
        && !SegmentRepair.nextStep(catalog, pool).isEmpty()) {
      noteFailure();
    }
  }

  private void noteFailure() {
    stage = ++failures < MOST_FAILURES ? Stage.REPAIR : Stage.DONE;
  }

  private boolean merge(long run) throws InterruptedException {
    List<Merges.Merge> merges =
        Merges.choose(catalog.segments(), pool.copiesOf(catalog.segments()), segmentRows);
    // Those with dead rows go a few at a time, since their ids are on the heap meanwhile.
    for (int from = 0, to = 0; from < merges.size(); from = to) {
      List<long[]> dead = new ArrayList<>();
      for (long rows = 0; to < merges.size() && rows < ROWS_PER_STEP; to++) {
        dead.add(deadToDrop(merges.get(to)));
        rows += merges.get(to).rows();
      }
      List<Merges.Merge> some = merges.subList(from, to);
      List<Optional<SegmentOrder.Made>> made =
          HubPool.aFewAtOnce(some.size(), i -> make(some.get(i), dead.get(i)));
      for (int i = 0; i < some.size(); i++) {
        accept(some.get(i), dead.get(i), made.get(i), run);
      }
    }
    return !merges.isEmpty();
  }

  private long[] deadToDrop(Merges.Merge merge) {
    return merge.dropsDead()
        ? head.deadBetween(merge.parts().getFirst().firstId(), merge.parts().getLast().endId())
        : new long[0];
  }

  private Optional<SegmentOrder.Made> make(Merges.Merge merge, long[] dead)
      throws InterruptedException {
    if (dead.length == merge.rows()) {
      return Optional.empty();
    }
    List<Checkpoint> parts = merge.parts().stream().map(it -> it.name().checkpoint()).toList();
    return pool.make(
        merge.parts().getFirst().name().office(),
        new SegmentOrder.Merged(parts, dead),
        merge.hubs());
  }

  private void accept(Merges.Merge merge, long[] dead, Optional<SegmentOrder.Made> made, long run) {
    if (made.map(SegmentOrder.Made::rows).orElse(0) != merge.rows() - dead.length) {
      noteFailure();
      return;
    }
    Listing first = merge.parts().getFirst();
    long endId = merge.parts().getLast().endId();
    catalog.replace(
        merge.parts(),
        made.map(
            it ->
                new Listing(
                    new SegmentName(first.name().office(), it.checkpoint()),
                    first.firstId(),
                    endId,
                    it.rows(),
                    merge.dead() - dead.length,
                    true)),
        run);
    head.forgetDead(dead);
  }

  /** Returns the copies that are left. */
  private Copies dropSpareCopies() throws InterruptedException {
    Copies copies = pool.copiesOf(catalog.segments());
    Map<Long, List<String>> kept = new HashMap<>();
    for (Listing segment : catalog.segments()) {
      if (copies.wanted() > 0 && copies.onTakers(segment).size() >= copies.wanted()) {
        List<String> keepers =
            copies.onTakers(segment).stream()
                .sorted(keepersFirst(segment, copies))
                .limit(copies.wanted())
                .toList();
        copies.of(segment).stream()
            .filter(it -> !keepers.contains(it))
            .forEach(it -> copies.remove(segment, it));
      }
      kept.put(segment.number(), copies.of(segment));
    }
    movedFrom.clear();
    Set<Long> replaced = catalog.replacedNumbers();
    pool.keep(
        (hub, number) ->
            replaced.contains(number) || kept.getOrDefault(number, List.of()).contains(hub));
    return copies;
  }

  /**
   * A small segment, or a night's, stays beside the one before it, with which it may be merged. The
   * others even out the hubs.
   */
  private Comparator<String> keepersFirst(Listing segment, Copies copies) {
    boolean follows =
        segment.rows() < catalog.liveRows() / ROWS_PER_SMALL_SEGMENT
            || copies.of(segment).containsAll(copies.takers());
    List<String> beside =
        catalog
            .before(segment)
            .filter(_ -> follows)
            .map(copies::of)
            .filter(copies.of(segment)::containsAll)
            .orElse(List.of());
    return Comparator.<String, Boolean>comparing(hub -> hub.equals(movedFrom.get(segment.number())))
        .thenComparing(hub -> !beside.contains(hub))
        .thenComparing(copies.emptiestFirst());
  }

  /**
   * Whole segments from the fullest hub to the emptiest, while that narrows the gap. They wait for
   * a later run once this one has passed on as many rows as the cell has, since its bytes are
   * limited.
   */
  private List<HubPool.Transfer> moves(Copies copies) {
    List<HubPool.Transfer> transfers = new ArrayList<>();
    List<Listing> movable = new ArrayList<>(catalog.largestFirst());
    long mostRows = Math.min(ROWS_PER_STEP, catalog.liveRows() - pool.sentRows());
    for (long rows = 0; rows < mostRows && copies.takers().size() > copies.wanted(); ) {
      String from = Collections.max(copies.takers(), copies.emptiestFirst());
      String to =
          copies.takers().stream()
              .filter(it -> copies.hasRoom(it, 1, FULLEST_BY_MOVES))
              .min(copies.emptiestFirst())
              .orElse(from);
      double gapRows =
          (copies.load(from) - copies.load(to))
              / (1.0 / copies.coresOf(from) + 1.0 / copies.coresOf(to));
      Listing segment =
          movable.stream()
              .filter(
                  it ->
                      it.rows() <= gapRows
                          && copies.of(it).contains(from)
                          && !copies.of(it).contains(to)
                          && copies.hasRoom(to, it.rows(), FULLEST_BY_MOVES))
              .findFirst()
              .orElse(null);
      if (segment == null || copies.load(from) <= EVEN_ENOUGH * copies.load(to)) {
        break;
      }
      movable.remove(segment);
      copies.remove(segment, from);
      copies.add(segment, to);
      movedFrom.put(segment.number(), from);
      transfers.add(new HubPool.Transfer(segment, to));
      rows += segment.rows();
    }
    return transfers;
  }
}
