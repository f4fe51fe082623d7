package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.List;
import nearjoin.join.signatures.cell.storage.Chunk;
import org.jspecify.annotations.Nullable;

/**
 * Searches two blocks at a time, so a table may be larger than memory. Each block of new rows is
 * held while the later ones and all old ones stream past it.
 */
final class BlockPairs {
  static final long MOST_BLOCK_CHARS = 15L << 27;

  /** So many fit one array of {@link PackedRows}. */
  private static final int MOST_BLOCK_ROWS = 67_000_000;

  /** A block of like sizes is picked from so many, each time that it is loaded. */
  private static final int MOST_BLOCKS_BY_SIZE = 7;

  /** Old blocks are dealt by size if they have less than so many times the new rows. */
  private static final int OLD_PER_NEW_BY_SIZE = 4;

  /** Old rows come in blocks of so many times the new ones, which are grouped anew for each. */
  private static final int OLD_PER_NEW = 44;

  private static final long LEAST_OLD_BLOCK_CHARS = 1 << 24;

  /** Shorter rows say too little for keys, and their copies would be much larger than they are. */
  private static final long LEAST_PACKED_CHARS = 24;

  private final BlockReader reader;
  private final Workspace workspace;
  private final boolean within;
  private final List<Block> newBlocks;
  private final List<Block> oldBlocks;
  private final boolean dealsOldBySize;

  BlockPairs(Sides sides, BlockReader reader) {
    this.reader = reader;
    within = sides.within();
    workspace = reader.workspace();
    // A quarter of the memory is for two blocks, and the rest for their copies and entries.
    long room = Math.max(2, workspace.tuning.memoryBytes() / 4 / Character.BYTES);
    Block fresh = sides.fresh();
    if (fresh.chars() > room / 64 && fresh.isSparse()) {
      fresh = reader.measure(fresh);
    }
    Block old = sides.old();
    long heldChars = old.rows() == 0 && fresh.chars() <= room ? room : room / 2;
    newBlocks = fresh.deal(Math.min(heldChars, mostChars(fresh)));
    long streamed = Math.max(LEAST_OLD_BLOCK_CHARS, OLD_PER_NEW * fresh.chars());
    streamed =
        Math.min(streamed, Math.min(room - Math.min(fresh.chars(), room / 2), mostChars(old)));
    oldBlocks = old.deal(streamed);
    dealsOldBySize = streamed < OLD_PER_NEW_BY_SIZE * fresh.chars();
  }

  /** In about how many searches each row takes part. */
  double searchesOfARow() {
    double fresh = newBlocks.size();
    return fresh * ((within ? fresh : 0) + 2 * oldBlocks.size()) / (fresh + oldBlocks.size());
  }

  /**
   * @param reorders whether to put the ranks in a {@link FrequencyOrder}
   */
  void run(boolean reorders) {
    if (newBlocks.isEmpty()) {
      return;
    }
    List<Block> fresh = bySize(newBlocks);
    List<Block> streamed = new ArrayList<>(fresh.subList(1, within ? fresh.size() : 1));
    streamed.addAll(dealsOldBySize ? bySize(oldBlocks) : oldBlocks);
    BlockBuffer[] buffers = buffersFor(List.of(fresh, streamed));
    BlockBuffer heldBuffer = buffers[0];
    BlockBuffer streamBuffer = buffers[1];
    for (int i = 0; i < fresh.size(); i++) {
      Rows held = heldBuffer.load(fresh.get(i), reader);
      FrequencyOrder order = reorders ? new FrequencyOrder(held) : null;
      inOrder(held, order);
      if (within) {
        search(Group.within(held));
      }
      for (Block block : streamed.subList(within ? i : 0, streamed.size())) {
        Rows rows = streamBuffer.load(block, reader);
        inOrder(rows, order);
        search(Group.between(held, rows));
      }
    }
  }

  private static long mostChars(Block side) {
    double chars = side.chunks().stream().mapToDouble(Block::charsOf).sum();
    double rows = side.chunks().stream().mapToDouble(Chunk::rows).sum();
    return Math.clamp((long) (chars / rows * MOST_BLOCK_ROWS), 1, MOST_BLOCK_CHARS);
  }

  /**
   * One thread takes seconds to touch an array of gigabytes, so all are made at once: each side's
   * buffer, and the array that its {@link PackedRows} will borrow.
   */
  private BlockBuffer[] buffersFor(List<List<Block>> sides) {
    BlockBuffer[] buffers = new BlockBuffer[sides.size()];
    workspace.workers.forEach(
        2 * sides.size(),
        task -> {
          List<Block> blocks = sides.get(task / 2);
          int rows = blocks.stream().mapToInt(Block::rows).max().orElse(0);
          if (task % 2 == 0) {
            buffers[task / 2] = BlockBuffer.forAnyOf(blocks);
          } else if (rows >= KeyJoin.LARGE_ROWS
              && rows <= MOST_BLOCK_ROWS
              && blocks.getFirst().chars() >= LEAST_PACKED_CHARS * blocks.getFirst().rows()
              && workspace.usesVectors()) {
            workspace.chars.giveBack(
                workspace.chars.borrow(PackedRows.start(rows, PackedRows.NARROW)));
          }
        });
    return buffers;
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
}
