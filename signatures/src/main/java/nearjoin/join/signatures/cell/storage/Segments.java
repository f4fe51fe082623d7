package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * A table's segments, oldest first. Rows are added to the last. A full segment is sealed: only its
 * rows' flags change. An id has at most one live row in all of them. Every array of ids that a
 * method takes is strictly ascending.
 *
 * <p>A checkpoint is the next segment's number, and a list of {@link Checkpoint}s.
 */
public final class Segments {
  /** About 110 MB of signatures, whose index takes 4 to 12 MB of heap and loads in milliseconds. */
  public static final int USUAL_ROWS = 1 << 22;

  /** Scattered ids make short chunks, and so a large index for few rows. */
  private static final int MOST_CHUNKS = 1 << 15;

  /** So many rows are encoded on the heap at once. */
  static final int ROWS_PER_WRITE = 1 << 14;

  private static final int LIVE_TO_REMOVED = 8;

  private final Path folder;
  private final int mostRows;
  private final IndexCache cache;
  private List<Segment> list = new ArrayList<>();
  private long nextNumber;
  private Set<Long> checkpointed;

  /** An empty checkpoint makes an empty table. */
  public Segments(Path folder, byte[] checkpoint, int mostRows, IndexCache cache) {
    this.folder = folder;
    this.mostRows = mostRows;
    this.cache = cache;
    if (checkpoint.length > 0) {
      ByteReader in = new ByteReader(checkpoint);
      nextNumber = in.number();
      list.addAll(in.list(() -> new Segment(folder, Checkpoint.read(in), cache)));
    }
    checkpointed = numbers();
  }

  public List<Segment> list() {
    return Collections.unmodifiableList(list);
  }

  /** None of the ids may have a live row. */
  public void add(long[] ids, SignatureList signatures) {
    for (int from = 0, to; from < ids.length; from = to) {
      Segment last = lastWithRoom(list);
      to = from + Math.min(ids.length - from, Math.min(ROWS_PER_WRITE, mostRows - last.endRow()));
      last.add(ids, signatures, from, to);
    }
  }

  /** Ids without a live row are ignored, here and in the next two. */
  public void remove(long[] ids) {
    change(SegmentIndex.Change.REMOVED, ids);
  }

  /** The rows are crowded from now on, and await their offices' answers. */
  public void markAwaited(long[] ids) {
    change(SegmentIndex.Change.AWAITED, ids);
  }

  /** The rows stay crowded. */
  public void markAnswered(long[] ids) {
    change(SegmentIndex.Change.ANSWERED, ids);
  }

  public void removeOffice(int office) {
    list.forEach(segment -> segment.removeOffice(office));
  }

  /** Every row so far stops being new. */
  public void markJoined() {
    list.forEach(Segment::markJoined);
  }

  /**
   * Adds the ids' signatures to a list, in any order.
   *
   * @return for each id, its index in the list, or -1 if it has no live row
   */
  public int[] read(long[] ids, SignatureList into) {
    int[] indexes = new int[ids.length];
    Arrays.fill(indexes, -1);
    for (Segment segment : list) {
      Segment.Found found = segment.find(ids);
      int next = into.count();
      for (int position : found.positions()) {
        indexes[position] = next++;
      }
      segment.read(found.rows(), Integer.MAX_VALUE, into);
    }
    return indexes;
  }

  /** For each id, the mean length of the signatures in its chunk, or 0 if it has no live row. */
  public int[] roughLengths(long[] ids) {
    int[] lengths = new int[ids.length];
    for (Segment segment : list) {
      Segment.Found found = segment.find(ids);
      for (int i = 0; i < found.rows().length; i++) {
        Chunk chunk = segment.index().chunkOf((int) found.rows()[i]);
        lengths[found.positions()[i]] = Math.ceilDiv(chunk.ranks(), chunk.rows());
      }
    }
    return lengths;
  }

  /** Those of the ids whose rows are awaited. */
  public long[] awaitedAmong(long[] ids) {
    BitSet positions = new BitSet();
    for (Segment segment : list) {
      Segment.Found found = segment.find(ids);
      for (int i = 0; i < found.rows().length; i++) {
        positions.set(found.positions()[i], segment.index().awaited.get((int) found.rows()[i]));
      }
    }
    return positions.stream().mapToLong(at -> ids[at]).toArray();
  }

  public boolean awaits(int office) {
    return list.stream().anyMatch(segment -> segment.summary().awaits(office));
  }

  /** The ids of at most so many of an office's awaited rows, ascending. */
  public long[] awaitedOf(int office, int most) {
    LongArrayList ids = new LongArrayList();
    list.forEach(segment -> segment.listAwaited(office, most, ids));
    return Arrays.stream(ids.toArray()).sorted().toArray();
  }

  /** The ids from one up to another of the same office whose rows a selection has, ascending. */
  public long[] idsBetween(long firstId, long endId, Function<Segment, BitSet> selection) {
    LongArrayList ids = new LongArrayList();
    list.forEach(segment -> segment.listBetween(firstId, endId, selection, ids));
    return Arrays.stream(ids.toArray()).sorted().toArray();
  }

  public long liveCount() {
    return sum(SegmentSummary::liveCount);
  }

  public long newCount() {
    return list.stream().mapToLong(Segment::newCount).sum();
  }

  public long diskBytes() {
    return sum(SegmentSummary::endPosition);
  }

  /** Apart from the {@link IndexCache}. */
  public long heapBytes() {
    return sum(SegmentSummary::heapBytes);
  }

  /** First rewrites each segment of which a ninth of the rows were removed. */
  public byte[] checkpoint() {
    rewrite(segment -> removedOf(segment) > segment.summary().liveCount() / LIVE_TO_REMOVED);
    ByteWriter out = new ByteWriter().number(nextNumber);
    out.list(list, segment -> segment.checkpoint().write(out));
    checkpointed = numbers();
    return out.toBytes();
  }

  /** What the last checkpoint needs. Call it before the next change. */
  public Stream<CommittedFile> files() {
    return list.stream().flatMap(Segment::files);
  }

  /** Makes the last checkpoint durable. */
  public void sync() {
    list.forEach(Segment::sync);
  }

  /** A segment that is not full is rewritten too: its file may end in rows that a crash left. */
  public void dropRemoved() {
    rewrite(segment -> removedOf(segment) > 0 || !isFull(segment.summary()));
  }

  /** Deletes the files that only checkpoints before the last one needed. */
  public void prune() {
    Set<Long> kept = new HashSet<>(checkpointed);
    kept.addAll(numbers());
    SegmentFiles.deleteAllBut(folder, kept);
  }

  /**
   * Copies a segment of any size into a table of its own, whose checkpoint it returns. The copy is
   * not yet synced, and the segment's files stay until that table is pruned.
   *
   * @param checkpoint a lone {@link Checkpoint}
   * @param awaited the ids of those crowded rows that await an answer
   */
  public static byte[] split(Path folder, byte[] checkpoint, long[] awaited, int mostRows) {
    Checkpoint saved = Checkpoint.read(new ByteReader(checkpoint));
    Segment whole = new Segment(folder, saved, new IndexCache(0));
    // The entry goes to no log, so the files stay as their release wrote them.
    whole.index().change(SegmentIndex.Change.AWAITED, whole.find(awaited).rows(), new ByteWriter());
    Segments table = new Segments(folder, new byte[0], mostRows, new IndexCache(0));
    table.nextNumber = saved.segment() + 1;
    table.list.add(whole);
    table.rewrite(_ -> true);
    return table.checkpoint();
  }

  private void change(SegmentIndex.Change change, long[] ids) {
    list.forEach(segment -> segment.change(change, segment.find(ids).rows()));
  }

  /** The copies fill up the segment before them, so that small segments do not pile up. */
  private void rewrite(Predicate<Segment> due) {
    List<Segment> kept = new ArrayList<>();
    Compaction copy = new Compaction(() -> lastWithRoom(kept), mostRows);
    for (Segment segment : list) {
      if (due.test(segment)) {
        copy.copy(segment);
        cache.drop(segment);
      } else {
        kept.add(segment);
      }
    }
    list = kept;
  }

  private Segment lastWithRoom(List<Segment> segments) {
    if (segments.isEmpty() || isFull(segments.getLast().summary())) {
      segments.add(new Segment(folder, Checkpoint.empty(nextNumber++), cache));
    }
    return segments.getLast();
  }

  private boolean isFull(SegmentSummary segment) {
    return segment.endRow() >= mostRows || segment.chunks() >= MOST_CHUNKS;
  }

  private static int removedOf(Segment segment) {
    return segment.endRow() - segment.summary().liveCount();
  }

  private Set<Long> numbers() {
    return list.stream().map(Segment::number).collect(Collectors.toSet());
  }

  private long sum(ToLongFunction<SegmentSummary> measure) {
    return list.stream().map(Segment::summary).mapToLong(measure).sum();
  }
}
