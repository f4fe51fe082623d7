package nearjoin.join.signatures.slices.head;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.JoinAnswer;
import nearjoin.join.signatures.slices.Meetings;
import nearjoin.join.signatures.slices.PlainRows;
import nearjoin.join.signatures.slices.RowsRequest;
import nearjoin.join.signatures.slices.SliceRoutes;

/**
 * One join on the slices. A tile counts once its hub has reported just the meetings that it holds,
 * and the head has its crowded rows. Any other tile is dealt again.
 */
final class Wave {
  /** Of one side of a tile, so that the answer fits a message even if every row is crowded. */
  private static final long MOST_IDS = 1 << 27;

  private static final int IDS_PER_REQUEST = 1 << 13;

  private final Catalog catalog;
  private final HubPool pool;
  private final HeadRows head;
  private final DoubleConsumer progress;
  private final double allPairs;
  private final ReentrantLock lock = new ReentrantLock();
  private final List<Tile> open = new ArrayList<>();
  private Meetings met = Meetings.NONE;
  private double donePairs;

  Wave(Tile join, Catalog catalog, HubPool pool, HeadRows head, DoubleConsumer progress) {
    this.catalog = catalog;
    this.pool = pool;
    this.head = head;
    this.progress = progress;
    allPairs = join.pairs();
    if (!join.held().isEmpty()) {
      open.add(join);
    }
  }

  boolean isDone() {
    return open.isEmpty();
  }

  /** Without the repeats that were planned. */
  Meetings met() {
    return met;
  }

  /** Tries all that is open, once. Every segment must be on a present hub. */
  void runRound() throws InterruptedException {
    Copies copies = pool.copiesOf(catalog.segments());
    List<HubPool.Transfer> missing = new ArrayList<>();
    open.forEach(tile -> missing.addAll(JoinPlan.missingCopies(tile, copies)));
    if (!pool.copy(missing)) {
      return;
    }
    Map<String, List<Tile>> dealt = new TreeMap<>();
    BiConsumer<String, Tile> give =
        (hub, tile) ->
            dealt.computeIfAbsent(hub, _ -> new ArrayList<>()).addAll(tile.cutTo(MOST_IDS));
    open.forEach(tile -> deal(tile, copies, give));
    open.clear();
    List<Map.Entry<String, List<Tile>>> hubs = List.copyOf(dealt.entrySet());
    List<List<Tile>> failed =
        Parallel.map(
            hubs.size(),
            i ->
                Parallel.onPlatformThread(
                    () -> runAll(pool.link(hubs.get(i).getKey()), hubs.get(i).getValue())));
    failed.forEach(open::addAll);
  }

  private void deal(Tile tile, Copies copies, BiConsumer<String, Tile> give) {
    Optional<QuorumJoin> first = QuorumJoin.of(tile, copies);
    if (first.isPresent()) {
      first.get().tiles().forEach(give);
      met = met.minus(first.get().repeats());
    }
    Tile rest = new Tile(tile.held(), tile.others(), tile.within() && first.isEmpty());
    JoinPlan.of(rest, copies).forEach((hub, own) -> own.forEach(it -> give.accept(hub, it)));
  }

  /** Returns those that have failed. */
  private List<Tile> runAll(HubLink hub, List<Tile> tiles) throws InterruptedException {
    List<Tile> failed = new ArrayList<>();
    for (Tile tile : tiles) {
      if (!run(hub, tile)) {
        failed.add(tile);
      }
    }
    return failed;
  }

  private boolean run(HubLink hub, Tile tile) throws InterruptedException {
    JoinAnswer answer =
        hub.call(SliceRoutes.JOIN, tile.task()::write).map(JoinAnswer::decode).orElse(null);
    if (answer == null) {
      return false;
    } else if (!answer.met().equals(tile.meetings())) {
      hub.fail(
          new NearjoinException(
              ErrorCode.LEDGER_MISMATCH, "It has joined other rows than it was asked to."));
      return false;
    }
    for (PrimitiveIterator.OfLong ids = answer.crowded().ascending(); ids.hasNext(); ) {
      LongArrayList some = new LongArrayList();
      while (ids.hasNext() && some.size() < IDS_PER_REQUEST) {
        some.add(ids.nextLong());
      }
      if (!fetch(hub, locked(() -> head.unknownAmong(some.toArray())))) {
        return false;
      }
    }
    return locked(
        () -> {
          met = met.plus(answer.met());
          donePairs += tile.pairs();
          progress.accept(donePairs / allPairs);
          return true;
        });
  }

  /** Brings newly crowded rows to the head. Returns whether all have come. */
  private boolean fetch(HubLink hub, long[] ids) throws InterruptedException {
    for (int done = 0; done < ids.length; ) {
      long[] left = Arrays.copyOfRange(ids, done, ids.length);
      Optional<byte[]> answer = hub.call(SliceRoutes.ROWS, requestFor(left)::write);
      if (answer.isEmpty()) {
        return false;
      }
      SignatureList rows = PlainRows.read(new ByteReader(answer.get()));
      if (rows.count() == 0 || rows.count() > left.length) {
        throw ByteReader.malformed(rows.count() + " signatures for " + left.length + " ids");
      }
      done += locked(() -> adopt(Arrays.copyOf(left, rows.count()), rows));
    }
    return true;
  }

  /** Another hub may have brought some of them meanwhile. Returns how many were offered. */
  private int adopt(long[] ids, SignatureList rows) {
    long[] unknown = head.unknownAmong(ids);
    SignatureList theirs = new SignatureList();
    Arrays.stream(unknown).forEach(id -> theirs.add(rows, Arrays.binarySearch(ids, id)));
    if (unknown.length > 0) {
      head.addCrowded(unknown, theirs);
    }
    return ids.length;
  }

  private RowsRequest requestFor(long[] ids) {
    List<RowsRequest.Wanted> wanted = new ArrayList<>();
    for (int from = 0, to = 0; from < ids.length; from = to) {
      Listing segment = catalog.withId(ids[from]);
      while (to < ids.length && ids[to] < segment.endId()) {
        to++;
      }
      wanted.add(new RowsRequest.Wanted(segment.name(), Arrays.copyOfRange(ids, from, to)));
    }
    return new RowsRequest(wanted);
  }

  private <T> T locked(Supplier<T> action) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }
}
