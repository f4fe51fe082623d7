package nearjoin.join.signatures.lookup.index;

import com.carrotsearch.hppc.LongLongHashMap;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.signatures.cell.storage.ChunkReader;
import nearjoin.join.signatures.cell.storage.SegmentRows;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Copies of some segments' rows, in blocks of whole chunks. A chunk is known by its content, so an
 * update copies only those that are new, however the segments were renumbered or dealt. Many
 * threads may read it, or one may change it.
 */
final class Blocks<B> {
  private static final int MOST_ROWS = RankMatrix.MOST_ROWS / 2;
  private static final int LEAST_ROWS = 1 << 16;
  private static final int MOST_BYTES = 1 << 28;
  private static final int BUILD_HEAP_PER_ROW = 16;
  private static final int DISK_PER_ROW = 48;

  /** Each update leaves a block that is not full, and those filter less well. */
  private static final int MOST_SMALL = 8;

  interface Builder<B> {
    B build(Path folder, Arena arena, RowFile rows);
  }

  /** The content's rows are numbered as in its {@link RowFile}. */
  static final class Block<B> {
    final B content;
    final BitSet selected = new BitSet();
    private final Arena arena;
    private final long[] chunks;

    /** For each chunk, and last for the end. */
    private final int[] firstRows;

    private Block(B content, Arena arena, List<SegmentRows> source) {
      this.content = content;
      this.arena = arena;
      chunks = source.stream().mapToLong(SegmentRows::digest).toArray();
      firstRows = new int[chunks.length + 1];
      for (int i = 0; i < chunks.length; i++) {
        firstRows[i + 1] = firstRows[i] + source.get(i).chunk().rows();
        select(firstRows[i], source.get(i).selected());
      }
    }

    private int rows() {
      return firstRows[chunks.length];
    }

    private void select(int firstRow, BitSet rows) {
      for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
        to = rows.nextClearBit(from);
        selected.set(firstRow + from, firstRow + to);
      }
    }
  }

  private final IndexRoom room;
  private final Builder<B> builder;
  private final List<Block<B>> blocks = new CopyOnWriteArrayList<>();

  Blocks(IndexRoom room, Builder<B> builder) {
    this.room = room;
    this.builder = builder;
  }

  List<Block<B>> all() {
    return blocks;
  }

  /**
   * Selects just these rows, which come one segment at a time. After a failure it selects only some
   * of them, but keeps what it has copied for the next try.
   */
  void update(Stream<List<SegmentRows>> segments) throws InterruptedException {
    room.turn().lockInterruptibly();
    try (ComputePool cores = new ComputePool()) {
      cores.run(() -> follow(segments));
    } finally {
      room.turn().unlock();
    }
  }

  void clear() {
    drop(_ -> true);
  }

  private void follow(Stream<List<SegmentRows>> segments) {
    long roomRows = room.heapBytes().getAsLong() / BUILD_HEAP_PER_ROW;
    int blockRows = Math.clamp(roomRows, LEAST_ROWS, MOST_ROWS);
    int atOnce = Math.clamp(roomRows / blockRows, 1, Runtime.getRuntime().availableProcessors());
    dropWasteful(blockRows);
    Predicate<SegmentRows> selectIfHeld = beginSelection();
    List<List<SegmentRows>> due = new ArrayList<>();
    long rows = blockRows;
    long bytes = 0;
    for (Iterator<List<SegmentRows>> next = segments.iterator(); next.hasNext(); ) {
      for (SegmentRows chunk : next.next()) {
        if (selectIfHeld.test(chunk)) {
          continue;
        } else if (rows >= blockRows || bytes >= MOST_BYTES) {
          if (due.size() == atOnce) {
            buildAll(due);
            due.clear();
          }
          due.add(new ArrayList<>());
          rows = 0;
          bytes = 0;
        }
        due.getLast().add(chunk);
        rows += chunk.chunk().rows();
        bytes += chunk.chunk().bytes();
      }
    }
    drop(block -> block.selected.isEmpty());
    buildAll(due);
  }

  /** Their rows are then copied again, together. */
  private void dropWasteful(int blockRows) {
    Predicate<Block<B>> small = block -> block.rows() < blockRows / 2;
    boolean merges = blocks.stream().filter(small).count() > MOST_SMALL;
    drop(
        block ->
            (merges && small.test(block))
                || (!block.selected.isEmpty() && block.selected.cardinality() < block.rows() / 2));
  }

  private Predicate<SegmentRows> beginSelection() {
    List<Block<B>> held = List.copyOf(blocks);
    LongLongHashMap places = new LongLongHashMap();
    for (int number = 0; number < held.size(); number++) {
      Block<B> block = held.get(number);
      block.selected.clear();
      for (int i = 0; i < block.chunks.length; i++) {
        places.put(block.chunks[i], (long) number << Integer.SIZE | block.firstRows[i]);
      }
    }
    return chunk -> {
      long place = places.getOrDefault(chunk.digest(), -1);
      if (place >= 0) {
        held.get((int) (place >>> Integer.SIZE)).select((int) place, chunk.selected());
      }
      return place >= 0;
    };
  }

  /** Every build has ended before it returns or throws, so none adds a block later. */
  private void buildAll(List<List<SegmentRows>> due) {
    if (due.isEmpty()) {
      return;
    }
    long more =
        due.stream()
            .flatMap(List::stream)
            .mapToLong(it -> it.chunk().bytes() + (long) DISK_PER_ROW * it.chunk().rows())
            .sum();
    room.requireDisk(more, more + DISK_PER_ROW * blocks.stream().mapToLong(Block::rows).sum());
    List<ForkJoinTask<?>> builds = new ArrayList<>();
    due.forEach(chunks -> builds.add(ForkJoinTask.adapt(() -> build(chunks)).fork()));
    builds.forEach(ForkJoinTask::quietlyJoin);
    builds.forEach(ForkJoinTask::join);
  }

  @SuppressWarnings("MustBeClosedChecker") // Dropping the block closes it.
  private void build(List<SegmentRows> chunks) {
    RowFile.Rows rows =
        sink -> {
          ChunkReader reader = new ChunkReader();
          for (SegmentRows chunk : chunks) {
            SignatureList signatures = chunk.read(reader);
            for (int i = 0; i < signatures.count(); i++) {
              sink.add(chunk.idAt(i), signatures, i);
            }
          }
        };
    long count = chunks.stream().mapToLong(it -> it.chunk().rows()).sum();
    room.countRows().accept(count);
    Arena arena = Arena.ofShared();
    try {
      B content = builder.build(room.folder(), arena, new RowFile(room.folder(), arena, rows));
      blocks.add(new Block<>(content, arena, chunks));
    } catch (RuntimeException e) {
      arena.close();
      room.countRows().accept(-count);
      throw e;
    }
  }

  private void drop(Predicate<Block<B>> unwanted) {
    List<Block<B>> dropped = blocks.stream().filter(unwanted).toList();
    blocks.removeAll(dropped);
    dropped.forEach(block -> block.arena.close());
    room.countRows().accept(-dropped.stream().mapToLong(Block::rows).sum());
  }
}
