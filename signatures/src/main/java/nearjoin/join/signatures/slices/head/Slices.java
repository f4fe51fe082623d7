package nearjoin.join.signatures.slices.head;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.SliceReport;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.SegmentOrder;

/**
 * A cell's step-0 signatures on the hubs of its site. For one thread, which must not hold the
 * node's work room: the head is one of the hubs. After a failure, go on from the manifest.
 */
public final class Slices implements AutoCloseable {
  /** A hub with a segment's last copy is awaited for a tick for so many rows of the cell, */
  private static final long ROWS_PER_TICK = 100_000;

  /** but no longer than its machine needs to start. */
  private static final int MOST_WAIT_TICKS = 300;

  /** About the least that a coded signature takes. It only steers where a batch goes. */
  private static final int CODED_ROW_BYTES = 12;

  private static final int BATCHES_PER_CORE = 2;

  /**
   * Coded signatures of one batch, at least one.
   *
   * @param isOpen false if the base run had them
   */
  public record Born(byte[] coded, boolean isOpen) {}

  /** An office's next batches, whose rows take the ids from this one on. */
  public record Arrival(String office, long firstId, List<Born> batches) {}

  /** Rows of one office, by ascending ids, that have met all other joined rows. */
  public record Joined(String office, long[] ids, SignatureList signatures) {}

  private final SignatureContext node;
  private final Catalog catalog;
  private final HeadRows head;
  private final Consumer<Map<String, String>> onWait;
  private final HubPool pool;
  private final Upkeep upkeep;
  private final AtomicLong openRows = new AtomicLong();
  private SegmentPlacer placer = new SegmentPlacer();
  private int width;
  private long run;
  private long settledRows;

  /**
   * Call {@link #beginRun} next.
   *
   * @param onWait is told the hubs without which the work cannot go on, with the reasons
   */
  public Slices(
      SignatureContext node,
      Greeting greeting,
      Catalog catalog,
      HeadRows head,
      int segmentRows,
      Consumer<Map<String, String>> onWait) {
    this.node = node;
    this.catalog = catalog;
    this.head = head;
    this.onWait = onWait;
    pool = new HubPool(node, greeting);
    upkeep = new Upkeep(node, catalog, pool, head, segmentRows);
  }

  /**
   * Asks every hub what it holds, and deletes what the catalog does not name: all that an earlier
   * head, or an earlier life of this one, has added since its manifest.
   *
   * @param baseRows about how many rows the cell had in the base run, or 0 if there is none
   */
  public void beginRun(long newRun, Greeting greeting, Slicing slicing, long baseRows)
      throws InterruptedException {
    run = newRun;
    settledRows = baseRows;
    openRows.set(catalog.newRows());
    placer = new SegmentPlacer();
    upkeep.beginAgain();
    pool.follow(greeting, slicing);
    pool.greet();
    Set<Long> named = new HashSet<>(catalog.replacedNumbers());
    catalog.segments().forEach(it -> named.add(it.number()));
    pool.keep((_, number) -> named.contains(number));
  }

  /** See {@link Slicing#width}. */
  public void setWidth(int hubs) {
    width = hubs;
  }

  /** Returns the number of rows in each batch of each arrival, once they are on the hubs' disks. */
  public List<List<Integer>> add(List<Arrival> arrivals) throws InterruptedException {
    upkeep.beginAgain();
    List<List<Listing>> made =
        Stream.<List<Listing>>generate(ArrayList::new).limit(arrivals.size()).toList();
    List<Boolean> done;
    do {
      Copies hubs = awaitTakers();
      int atOnce = BATCHES_PER_CORE * hubs.takers().stream().mapToInt(hubs::coresOf).sum();
      done =
          HubPool.atOnce(
              atOnce,
              arrivals.size(),
              i -> place(arrivals.get(i), made.get(i), hubs.takersWithRoom()));
    } while (done.contains(false));
    made.forEach(segments -> segments.forEach(catalog::add));
    return made.stream().map(segments -> segments.stream().map(Listing::rows).toList()).toList();
  }

  /** Takes over rows from a cell that was whole. */
  public void addJoined(List<Joined> pieces) throws InterruptedException {
    List<Joined> left = pieces;
    while (!left.isEmpty()) {
      List<Joined> tried = left;
      List<String> hubs = awaitTakers().takersWithRoom();
      List<Optional<Listing>> made =
          HubPool.aFewAtOnce(tried.size(), i -> place(tried.get(i), hubs));
      made.forEach(it -> it.ifPresent(catalog::add));
      left =
          IntStream.range(0, tried.size())
              .filter(i -> made.get(i).isEmpty())
              .mapToObj(tried::get)
              .toList();
    }
  }

  /**
   * Waits until every segment is on a present hub, or no hub is worth waiting for. Returns the
   * sources of the segments that are then on none. The caller removes them, and their offices send
   * their signatures again.
   */
  public Set<Integer> lostSources() throws InterruptedException {
    Duration grace =
        node.ticks(
            Math.clamp(catalog.liveRows() / ROWS_PER_TICK, Upkeep.RESTART_TICKS, MOST_WAIT_TICKS));
    while (true) {
      pool.greet();
      Copies copies = pool.copiesOf(catalog.segments());
      Set<Integer> lost =
          catalog.segments().stream()
              .filter(it -> copies.of(it).isEmpty())
              .map(Listing::source)
              .collect(Collectors.toSet());
      Map<String, String> awaited = pool.awaitedWithin(grace);
      if (lost.isEmpty() || awaited.isEmpty()) {
        return lost;
      }
      onWait.accept(awaited);
      Thread.sleep(node.timing().pause());
    }
  }

  /**
   * Gives the head every row that has a partner in a pair with a new end and an open end, as {@code
   * SignatureTable.joinNew} does at a crowd limit of 1. Returns false if some {@link #lostSources
   * sources are lost}. The rows are then still new.
   *
   * @param progress is told the share that is done, by one thread at a time
   */
  public boolean joinNew(LongPredicate isOpen, DoubleConsumer progress)
      throws InterruptedException {
    upkeep.beginAgain();
    Wave wave = new Wave(catalog.owedJoin(isOpen), catalog, pool, head, progress);
    while (!wave.isDone()) {
      if (!lostSources().isEmpty()) {
        return false;
      }
      wave.runRound();
    }
    catalog.markJoined(isOpen, wave.met());
    return true;
  }

  public SliceReport report() {
    return pool.report();
  }

  /** Has the upkeep ask the hubs again, so that it notices a loss between runs. */
  public void checkAgain() {
    pool.doubt();
    upkeep.beginAgain();
  }

  public boolean needsUpkeep() {
    return !upkeep.isDone();
  }

  /** One short step of it, when no row is new. Returns whether the manifest is to be written. */
  public boolean keepUp() throws InterruptedException {
    return upkeep.step(run);
  }

  @Override
  public void close() {
    pool.close();
  }

  /** Throws if no hub answers, since the head's own slice is then broken too, or none has room. */
  private Copies awaitTakers() throws InterruptedException {
    pool.greet();
    Copies hubs = pool.copiesOf(List.of());
    if (hubs.takers().isEmpty()) {
      throw new NearjoinException(ErrorCode.NOT_READY, pool.firstReason());
    } else if (hubs.takersWithRoom().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "The disks of its site's hubs are nearly full. Make room on them, or add a hub.");
    }
    return hubs;
  }

  /**
   * Goes on after the batches that are made, in order, since each one's ids follow from the count
   * of the one before. Returns false as soon as the hubs have changed.
   */
  private boolean place(Arrival arrival, List<Listing> made, List<String> hubs)
      throws InterruptedException {
    for (Born batch : arrival.batches().subList(made.size(), arrival.batches().size())) {
      if (!hubs.stream().allMatch(hub -> pool.link(hub).isPresent())) {
        return false;
      }
      long firstId = made.isEmpty() ? arrival.firstId() : made.getLast().endId();
      List<String> group =
          placer.choose(
              arrival.office(), batch.coded().length, reachOf(batch, hubs.size()), hubs, width);
      SegmentOrder.Made segment =
          pool.make(arrival.office(), new SegmentOrder.Coded(firstId, batch.coded()), group)
              .orElse(null);
      if (segment == null) {
        return false;
      }
      SegmentName name = new SegmentName(arrival.office(), segment.checkpoint());
      made.add(new Listing(name, firstId, firstId + segment.rows(), segment.rows(), 0, false));
    }
    return true;
  }

  private Optional<Listing> place(Joined piece, List<String> hubs) throws InterruptedException {
    long[] ids = piece.ids();
    List<String> pair =
        placer.choose(
            piece.office(),
            (long) CODED_ROW_BYTES * ids.length,
            hubs.getFirst().equals(node.transport().self())
                ? SegmentPlacer.Reach.HEAD_AND_ANOTHER
                : SegmentPlacer.Reach.PAIR,
            hubs,
            width);
    return pool.make(piece.office(), new SegmentOrder.Plain(ids, piece.signatures()), pair)
        .map(
            it ->
                new Listing(
                    new SegmentName(piece.office(), it.checkpoint()),
                    ids[0],
                    ids[ids.length - 1] + 1,
                    it.rows(),
                    0,
                    true));
  }

  /** New rows go to every hub while that costs no more than passing all old rows on once. */
  private SegmentPlacer.Reach reachOf(Born batch, int hubs) {
    if (!batch.isOpen()) {
      return SegmentPlacer.Reach.PAIR;
    }
    long rows = openRows.addAndGet(Math.ceilDiv(batch.coded().length, CODED_ROW_BYTES));
    return rows * hubs <= settledRows ? SegmentPlacer.Reach.EVERY_HUB : SegmentPlacer.Reach.QUORUM;
  }
}
