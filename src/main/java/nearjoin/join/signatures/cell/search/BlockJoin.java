package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleConsumer;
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

  /** Or this many, if there are old rows too. */
  private static final double SEARCHES_FOR_TWO_SIDES = 6.5;

  /** Fewer rows would leave most keys of three symbols with only a handful. */
  private static final int LEAST_ROWS_FOR_ANCHORS = 30_000_000;

  /** Less work than this is not worth waking another thread. */
  private static final long CALLERS_CHARS = 1 << 14;

  /** Fewer rows are joined sooner than a {@link FrequencyOrder} is made. */
  private static final long REORDERED_CHARS = 1 << 17;

  private final boolean within;
  private final Workspace workspace;
  private final IntIntHashMap offices = new IntIntHashMap();
  private final RowView view;
  private final Block fresh;
  private final Block old;
  private final long chars;
  private final double pairs;
  private final boolean reorders;

  /**
   * The view's held side is the new one here.
   *
   * @param within whether new rows meet each other too
   */
  public BlockJoin(
      RowView view, boolean within, Threshold threshold, PairSink sink, Tuning tuning) {
    this.within = within;
    this.view = view;
    fresh = Block.of(view.chunks(), view.held());
    old = Block.of(view.chunks(), view.others());
    numberOffices(fresh);
    numberOffices(old);
    chars = fresh.chars() + old.chars();
    pairs = fresh.rows() * ((within ? fresh.rows() / 2.0 : 0) + old.rows());
    reorders =
        (chars > REORDERED_CHARS || tuning.eager())
            && Stream.concat(fresh.chunks().stream(), old.chunks().stream()).allMatch(Chunk::whole);
    workspace =
        new Workspace(
            threshold, sink, reorders ? tuning.withoutLocals() : tuning, offices.size(), pairs);
  }

  /** Gives the sink every pair in doubt that has a new end and that it has not labelled alike. */
  public void run(DoubleConsumer progress) throws InterruptedException {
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
          this::joinBlocks, () -> progress.accept(Math.min(1, workspace.pairsDone.sum() / pairs)));
    } finally {
      MEMORY.release(shares);
    }
  }

  private void joinBlocks() {
    BlockReader reader = new BlockReader(offices, workspace);
    BlockPairs blocks = new BlockPairs(fresh, old, within, reader);
    if (!triesAnchors(blocks) || !new AnchorJoin(view, within, reader).run(pairs)) {
      blocks.run(reorders);
    }
  }

  private boolean triesAnchors(BlockPairs blocks) {
    return blocks.searchesOfARow()
            > (old.rows() == 0 ? SEARCHES_FOR_ANCHORS : SEARCHES_FOR_TWO_SIDES)
        && (fresh.rows() + old.rows() >= LEAST_ROWS_FOR_ANCHORS || workspace.tuning.eager())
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
