package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Handles;
import nearjoin.join.postings.filters.MixedLevelFilter;
import nearjoin.join.postings.filters.PostingList;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.filters.WideSketch;
import nearjoin.join.postings.messages.RefinementStep;
import nearjoin.join.postings.messages.TaskHeap;

/**
 * Takes the open lists up the {@link RefinementLevels}, a {@link RefinementStep} a round. A posting
 * leaves the refinement once all its partners are refuted, and those still in doubt at the end are
 * the shard's candidates.
 */
final class CandidateRefiner {
  /** In a longer list, chance alone brings pairs that look like matches. */
  private static final int SHORT_LIST = 16;

  /** Survivors are counted after one list for so many bytes of heap. They take 48 of them. */
  private static final int HEAP_BYTES_PER_UNCOUNTED_LIST = 1024;

  private final ShardRpcClient conversation;
  private final Rows rows;
  private final Bounds bounds;
  private final TaskHeap heap;
  private final MixedLevelFilter filter;
  private final Survivors survivors;

  /** The survivors that more bits of their own could refute. None, once their list has stopped. */
  private final Survivors lagging;

  /** The lowest level among each list's survivors. */
  private final byte[] levels;

  private final IntLongHashMap names = new IntLongHashMap();
  private int[] refining;

  CandidateRefiner(ShardRpcClient conversation, Rows rows, Bounds bounds, TaskHeap heap) {
    this.conversation = conversation;
    this.rows = rows;
    this.bounds = bounds;
    this.heap = heap;
    this.filter = new MixedLevelFilter(bounds, rows, rows::level);
    this.survivors = new Survivors(rows);
    this.lagging = new Survivors(rows);
    this.levels = new byte[rows.lists()];
    this.refining = Handles.range(0, rows.lists());
  }

  /** Goes on from the first round. */
  void run(Round first, RoundPlanner pricing, ComputePool cores) throws InterruptedException {
    Round round = first;
    long laggards =
        cores.compute(() -> compare(list -> Handles.range(rows.start(list), rows.end(list))));
    while (refining.length > 0) {
      round = refine(round, pricing.next(laggards), cores);
      laggards = cores.compute(() -> compare(survivors::of));
    }
  }

  Rows rows() {
    return rows;
  }

  /** The lists that still have rows in doubt. */
  IntStream listsInDoubt() {
    return IntStream.range(0, rows.lists()).filter(survivors::anyIn);
  }

  IntStream rowsInDoubt() {
    return listsInDoubt().flatMap(list -> Arrays.stream(survivors.of(list)));
  }

  int[] survivors(int list) {
    return survivors.of(list);
  }

  /** The highest that all the list's survivors have reached. */
  int level(int list) {
    return levels[list];
  }

  /** By row, the names that came with the last round. */
  IntLongHashMap names() {
    return names;
  }

  /** The question for more of the {@link #names}: those of some rows in doubt. */
  VersionIdLookup naming(IntPredicate wanted) {
    heap.hold(TaskHeap.Part.NAMES, names.size() + rowsInDoubt().filter(wanted).count());
    return new VersionIdLookup(conversation, rows, rowsInDoubt().filter(wanted));
  }

  void keepOnly(int list, int[] doubted) {
    survivors.set(list, doubted);
  }

  private Round refine(Round before, RefinementStep step, ComputePool cores)
      throws InterruptedException {
    boolean isLast = step.equals(RefinementStep.TO_THE_TOP);
    // This round should be the last, so nobody waits in it, and it brings the names too.
    Round round = cores.compute(() -> select(before, isLast));
    VersionIdLookup naming =
        cores.compute(
            () ->
                isLast
                    ? naming(this::isWorthNaming)
                    : new VersionIdLookup(conversation, rows, IntStream.empty()));
    List<RangeDecoder> named = round.exchange(step, naming.ranks());
    cores.run(
        () -> {
          round.absorb(rows, bounds);
          naming.read(named, names::put);
        });
    return round;
  }

  private Round select(Round before, boolean isLast) {
    Round round = before.next();
    for (int list : refining) {
      int[] asked = isLast ? worthAsking(survivors.of(list), survivors.of(list)) : lagging.of(list);
      for (int row : asked) {
        round.ask(rows.office(row), row);
      }
    }
    round.select(before, rows);
    return round;
  }

  /** Drops what is refuted, and returns how many rows lag in the lists that go on. */
  private long compare(IntFunction<int[]> rowsOf) {
    int atOnce = Math.clamp(heap.spareBytes() / HEAP_BYTES_PER_UNCOUNTED_LIST, 1, 1 << 30);
    long laggards = 0;
    for (int from = 0; from < refining.length; from += atOnce) {
      laggards +=
          Arrays.stream(refining, from, Math.min(refining.length, from + atOnce))
              .parallel()
              .mapToLong(list -> refute(list, rowsOf.apply(list)))
              .sum();
      heap.hold(TaskHeap.Part.SURVIVOR_BYTES, survivors.heapBytes() + lagging.heapBytes());
    }
    refining = Handles.where(refining, lagging::anyIn);
    return laggards;
  }

  private int refute(int list, int[] before) {
    MixedLevelFilter.Doubts doubts = filter.sift(before);
    int[] doubted = doubts.all();
    survivors.set(list, doubted);
    levels[list] = (byte) doubts.level();
    boolean hasStopped = doubts.level() == RefinementLevels.TOP || areLikelyMatches(doubted, list);
    int[] laggards = hasStopped ? new int[0] : worthAsking(doubts.lagging(), doubted);
    lagging.set(list, laggards);
    return laggards.length;
  }

  /**
   * Pairs of long records are left to {@link LongRecords}, which refutes them in fewer bits. So
   * sketches are asked for only where a record in doubt is known to be short.
   */
  private int[] worthAsking(int[] wanted, int[] doubted) {
    int enough = hasShortRecord(doubted) ? RefinementLevels.TOP : RefinementLevels.SIZE;
    return Handles.where(wanted, row -> rows.level(row) < enough);
  }

  private boolean hasShortRecord(int[] doubted) {
    for (int row : doubted) {
      if (isShort(row)) {
        return true;
      }
    }
    return false;
  }

  private boolean isShort(int row) {
    return rows.level(row) >= RefinementLevels.SIZE
        && WideSketch.width(bounds, rows.size(row)) == 0;
  }

  private boolean isWorthNaming(int row) {
    return (rows.level(row) < RefinementLevels.SIZE || isShort(row)) && !names.containsKey(row);
  }

  private boolean areLikelyMatches(int[] doubted, int list) {
    return doubted.length > 0
        && rows.end(list) - rows.start(list) <= SHORT_LIST
        && PostingList.canTellLikelyMatches(levels[list])
        && new PostingList(bounds, levels[list], rows, doubted).holdsOnlyLikelyMatches();
  }
}
