package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.RowView;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * Joins new rows with each other and with old ones, two blocks at a time, so a table may be larger
 * than memory. Each block of new rows is held while the later ones and all old ones stream past it.
 */
public final class BlockJoin {
  /** Joins in one process take turns if together they would need more than one may use. */
  private static final int MEMORY_SHARES = 64;

  private static final Semaphore MEMORY = new Semaphore(MEMORY_SHARES, true);

  private static final long MOST_BLOCK_CHARS = 15L << 27;

  /** So many fit one array of {@link PackedRows}. */
  private static final int MOST_BLOCK_ROWS = 67_000_000;

  /** A block of like sizes is picked from so many, each time that it is loaded. */
  private static final int MOST_BLOCKS_BY_SIZE = 7;

  /** Old blocks are dealt by size if they have less than so many times the new rows. */
  private static final int OLD_PER_NEW_BY_SIZE = 4;

  /** Old rows come in blocks of so many times the new ones, which are grouped anew for each. */
  private static final int OLD_PER_NEW = 44;

  private static final long LEAST_OLD_BLOCK_CHARS = 1 << 24;

  /** Less work than this is not worth waking another thread. */
  private static final long CALLERS_CHARS = 1 << 14;

  /** Fewer rows are joined sooner than a {@link FrequencyOrder} is made. */
  private static final long REORDERED_CHARS = 1 << 17;

  private final boolean within;
  private final Workspace workspace;
  private final IntIntHashMap offices = new IntIntHashMap();
  private final List<Block> newInFileOrder;
  private final List<Block> oldBlocks;
  private final long chars;
  private final double pairs;
  private final boolean reorders;
  private final boolean dealsOldBySize;

  /**
   * The view's held side is the new one here.
   *
   * @param within whether new rows meet each other too
   */
  public BlockJoin(
      RowView view, boolean within, Threshold threshold, PairSink sink, Tuning tuning) {
    this.within = within;
    BitSet fresh = view.held();
    BitSet old = view.others();
    List<Chunk> newChunks = Chunk.withRowsOf(view.chunks(), fresh);
    List<Chunk> oldChunks = Chunk.withRowsOf(view.chunks(), old);
    long newChars = register(newChunks);
    chars = newChars + register(oldChunks);
    pairs = fresh.cardinality() * ((within ? fresh.cardinality() / 2.0 : 0) + old.cardinality());
    reorders =
        (chars > REORDERED_CHARS || tuning.eager())
            && Stream.concat(newChunks.stream(), oldChunks.stream()).allMatch(Chunk::whole);
    workspace =
        new Workspace(
            threshold, sink, reorders ? tuning.withoutLocals() : tuning, offices.size(), pairs);
    // A quarter of the memory is for two blocks, and the rest for their copies and entries.
    long room = Math.max(2, tuning.memoryBytes() / 4 / Character.BYTES);
    long mostChars =
        Math.clamp((long) ((double) chars / view.endRow() * MOST_BLOCK_ROWS), 1, MOST_BLOCK_CHARS);
    long heldChars = Math.min(newChars == chars && chars <= room ? room : room / 2, mostChars);
    newInFileOrder = Block.deal(newChunks, fresh, heldChars);
    long streamed = Math.max(LEAST_OLD_BLOCK_CHARS, OLD_PER_NEW * newChars);
    streamed = Math.min(streamed, Math.min(room - Math.min(newChars, room / 2), mostChars));
    oldBlocks = Block.deal(oldChunks, old, streamed);
    dealsOldBySize = streamed < OLD_PER_NEW_BY_SIZE * newChars;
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
    List<Block> newBlocks = bySize(newInFileOrder);
    List<Block> streamed = new ArrayList<>(newBlocks.subList(1, within ? newBlocks.size() : 1));
    streamed.addAll(dealsOldBySize ? bySize(oldBlocks) : oldBlocks);
    BlockBuffer heldBuffer = new BlockBuffer(newBlocks, offices, workspace);
    BlockBuffer streamBuffer = new BlockBuffer(streamed, offices, workspace);
    for (int i = 0; i < newBlocks.size(); i++) {
      Rows held = heldBuffer.load(newBlocks.get(i));
      FrequencyOrder order = reorders ? new FrequencyOrder(held) : null;
      inOrder(held, order);
      if (within) {
        search(Group.within(held));
      }
      for (Block block : streamed.subList(within ? i : 0, streamed.size())) {
        Rows rows = streamBuffer.load(block);
        inOrder(rows, order);
        search(Group.between(held, rows));
      }
    }
  }

  private List<Block> bySize(List<Block> blocks) {
    return SizeOrder.redeal(blocks, MOST_BLOCKS_BY_SIZE, workspace.workers);
  }

  private void inOrder(Rows rows, @Nullable FrequencyOrder order) {
    if (order != null) {
      order.apply(rows, workspace.workers);
    }
  }

  private void search(Group group) {
    double done = workspace.pairsDone.sum() + group.pairs();
    new SizeBands(workspace).visit(group);
    workspace.pairsDone.add(Math.max(0, done - workspace.pairsDone.sum()));
  }

  /** Numbers the chunks' offices, and returns the room that their rows need. */
  private long register(List<Chunk> chunks) {
    long total = 0;
    for (Chunk chunk : chunks) {
      offices.putIfAbsent(chunk.office(), offices.size());
      total += Block.charsOf(chunk);
    }
    if (offices.size() > Character.MAX_VALUE) {
      throw new IllegalStateException("A cell has signatures of over 65,535 offices.");
    }
    return total;
  }
}
