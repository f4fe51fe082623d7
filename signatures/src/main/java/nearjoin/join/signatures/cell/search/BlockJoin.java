package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.RowView;
import nearjoin.records.tokens.Threshold;

/**
 * Joins new rows with each other and with old ones: as {@link BlockPairs} or, where those would be
 * many, as an {@link AnchorJoin}.
 */
public final class BlockJoin {
  /** Joins in one process take turns if together they would need more than one may use. */
  private static final int MEMORY_SHARES = 64;

  private static final Semaphore MEMORY = new Semaphore(MEMORY_SHARES, true);

  /** An {@link AnchorJoin} costs a row about as much as so many searches of two blocks. */
  private static final double SEARCHES_FOR_ANCHORS = 4.5;

  /** Fewer rows would leave most keys of three symbols with only a handful. */
  private static final int LEAST_ROWS_FOR_ANCHORS = 30_000_000;

  /** Tests of more rows than this should see many pairs of blocks. */
  private static final int EAGER_ROWS_FOR_ANCHORS = 8000;

  /** Less work than this is not worth waking another thread. */
  private static final long CALLERS_CHARS = 1 << 14;

  /** Fewer rows are joined sooner than a {@link FrequencyOrder} is made. */
  private static final long REORDERED_CHARS = 1 << 17;

  private final Workspace workspace;
  private final IntIntHashMap offices = new IntIntHashMap();
  private final Sides sides;
  private final LocalOrder order;

  /** Makes a join of the same kind, in the plan's order. */
  private final Function<Sides, BlockJoin> inPlansOrder;

  private final long chars;
  private final boolean reorders;

  /**
   * The view's held side is the new one here.
   *
   * @param within whether new rows meet each other too
   */
  public BlockJoin(
      RowView view, boolean within, Threshold threshold, PairSink sink, Tuning tuning) {
    this(
        Sides.of(view.chunks(), view.held(), view.others(), within), threshold, sink, tuning, true);
  }

  private BlockJoin(
      Sides sides, Threshold threshold, PairSink sink, Tuning tuning, boolean mayMoveLocals) {
    this.sides = sides;
    inPlansOrder = rest -> new BlockJoin(rest, threshold, sink, tuning, false);
    Block fresh = sides.fresh();
    Block old = sides.old();
    numberOffices(fresh);
    numberOffices(old);
    chars = fresh.chars() + old.chars();
    reorders =
        (chars > REORDERED_CHARS || tuning.eager())
            && Stream.concat(fresh.chunks().stream(), old.chunks().stream()).allMatch(Chunk::whole);
    int localRanks = reorders ? 0 : tuning.localRanks();
    // Tests should see both kinds.
    boolean isLarge = tuning.eager() ? sides.rows() % 2 == 0 : sides.rows() >= KeyJoin.LARGE_ROWS;
    order =
        mayMoveLocals && isLarge
            ? LocalOrder.of(sides.chunks(), localRanks)
            : LocalOrder.unchanged(localRanks);
    workspace =
        new Workspace(
            threshold, sink, tuning.withLocals(order.localRanks()), offices.size(), sides.pairs());
  }

  /** Gives the sink every pair in doubt that has a new end and that it has not labelled alike. */
  public void run(DoubleConsumer progress) throws InterruptedException {
    search(progress);
    if (!order.leftOut().isEmpty()) {
      workspace.forgetArrays();
      for (Sides rest : sides.touching(order.leftOut())) {
        inPlansOrder.apply(rest).run(_ -> {});
      }
    }
  }

  private void search(DoubleConsumer progress) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    } else if (offices.size() < 2) {
      return;
    } else if (chars <= CALLERS_CHARS) {
      workspace.workers.runHere(this::joinBlocks);
      return;
    }
    // With its entries, a row takes up to six times its own room.
    long needed = 6 * Character.BYTES * chars * MEMORY_SHARES / Tuning.USUAL_MEMORY_BYTES;
    int shares = Math.clamp(needed, 0, MEMORY_SHARES);
    if (shares > 0) {
      MEMORY.acquire(shares);
    }
    try {
      workspace.workers.run(
          this::joinBlocks,
          () -> progress.accept(Math.min(1, workspace.pairsDone.sum() / sides.pairs())));
    } finally {
      MEMORY.release(shares);
    }
  }

  private void joinBlocks() {
    BlockReader reader = new BlockReader(offices, order, workspace);
    BlockPairs blocks = new BlockPairs(sides, reader);
    if (!triesAnchors(blocks) || !joinsByAnchors()) {
      blocks.run(reorders);
    }
  }

  private boolean joinsByAnchors() {
    BlockReader reader =
        new BlockReader(offices, order, workspace.with(sides.guard(workspace.sink)));
    return new AnchorJoin(sides, reader).run();
  }

  private boolean triesAnchors(BlockPairs blocks) {
    return blocks.searchesOfARow() > SEARCHES_FOR_ANCHORS
        && (workspace.tuning.eager()
            ? sides.rows() < EAGER_ROWS_FOR_ANCHORS
            : sides.rows() >= LEAST_ROWS_FOR_ANCHORS)
        && !reorders
        && KeyJoin.mayRepay(workspace, Double.MAX_VALUE);
  }

  private void numberOffices(Block side) {
    side.chunks().forEach(chunk -> offices.putIfAbsent(chunk.office(), offices.size()));
    if (offices.size() > Character.MAX_VALUE) {
      throw new IllegalStateException("A cell has signatures of over 65,535 offices.");
    }
  }
}
