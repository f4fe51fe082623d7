package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.shared.Components;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.CommittedFile;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/**
 * The signatures of one cell, by {@link SignatureId}. One thread calls it, and it computes on many.
 * A call that reads a changed file throws {@code DAMAGED}, and one that cannot write throws {@code
 * DISK_FAILED}. After a failure or an interrupt, open it again from its checkpoint. No file is open
 * between calls.
 */
public final class SignatureTable {
  private final Segments segments;
  private final Threshold threshold;
  private final Tuning tuning;

  public SignatureTable(Segments segments, Threshold threshold, Tuning tuning) {
    this.segments = segments;
    this.threshold = threshold;
    this.tuning = tuning;
  }

  /**
   * The signatures are new until the next {@link #joinNew}.
   *
   * @param ids ascending, one for each signature. One that is in the table is replaced.
   */
  public void add(long[] ids, SignatureList signatures) {
    if (ids.length != signatures.count()) {
      throw new IllegalArgumentException(ids.length + " ids for " + signatures.count() + " rows.");
    }
    for (int i = 0; i < ids.length; i++) {
      if (i > 0 && ids[i] <= ids[i - 1]) {
        throw new IllegalArgumentException("The ids do not ascend at " + ids[i] + ".");
      } else if (signatures.length(i) < 1 || signatures.length(i) > signatures.size(i)) {
        throw new IllegalArgumentException("A signature has from one rank to one for each token.");
      }
    }
    segments.remove(ids);
    segments.add(ids, signatures);
  }

  /** Adds rows that a join elsewhere has made crowded. No row of the table may be new. */
  public void addCrowded(long[] ids, SignatureList signatures) {
    add(ids, signatures);
    segments.markAwaited(ids);
    segments.markJoined();
  }

  /**
   * Gives each of the ascending ids an empty row, neither new nor crowded, in place of any other.
   */
  public void addTombstones(long[] ids) {
    char[] rank = {0};
    SignatureList empty = new SignatureList();
    Arrays.stream(ids).forEach(_ -> empty.add(1, rank, 0, 1));
    add(ids, empty);
    segments.markJoined();
  }

  /** Those from one id up to another of the same office, ascending. */
  public long[] idsBetween(long firstId, long endId) {
    return segments.idsBetween(firstId, endId, Segment::liveRows);
  }

  public long[] uncrowdedBetween(long firstId, long endId) {
    return segments.idsBetween(
        firstId,
        endId,
        segment -> {
          BitSet rows = segment.liveRows();
          rows.andNot(segment.crowdedRows());
          return rows;
        });
  }

  /** Unknown ids are ignored. */
  public void remove(long[] ids) {
    segments.remove(ascending(ids));
  }

  public void removeOffice(int office) {
    segments.removeOffice(office);
  }

  /** In the order of the ids, which may repeat. All of them must be in the table. */
  public SignatureList get(long[] ids) {
    long[] distinct = ascending(ids);
    SignatureList read = new SignatureList();
    int[] indexes = segments.read(distinct, read);
    SignatureList found = new SignatureList();
    for (long id : ids) {
      int index = indexes[Arrays.binarySearch(distinct, id)];
      if (index < 0) {
        throw new IllegalArgumentException("The table has no signature " + id + ".");
      }
      found.add(read, index);
    }
    return found;
  }

  /** For each id, about how many ranks its signature has, or 0 if it is not in the table. */
  public int[] roughLengths(long[] ids) {
    long[] distinct = ascending(ids);
    int[] lengths = segments.roughLengths(distinct);
    return Arrays.stream(ids).mapToInt(id -> lengths[Arrays.binarySearch(distinct, id)]).toArray();
  }

  /** Those of the ids that are not in the table. */
  public long[] lacking(long[] ids) {
    int[] lengths = roughLengths(ids);
    return IntStream.range(0, ids.length)
        .filter(i -> lengths[i] == 0)
        .mapToLong(i -> ids[i])
        .toArray();
  }

  /** Whether the office has a crowded signature that it has not answered for. */
  public boolean awaits(int office) {
    return segments.awaits(office);
  }

  /** At most so many of those, ascending. */
  public long[] awaitedOf(int office, int most) {
    return segments.awaitedOf(office, most);
  }

  /** Ends the wait for these ascending ids, and returns those of them that were awaited. */
  public long[] markAnswered(long[] ids) {
    long[] awaited = segments.awaitedAmong(ids);
    segments.markAnswered(awaited);
    return awaited;
  }

  public long count() {
    return segments.liveCount();
  }

  public long newCount() {
    return segments.newCount();
  }

  public long diskBytes() {
    return segments.diskBytes();
  }

  /** What it holds between calls, apart from the segments' cached indexes. */
  public long heapBytes() {
    return segments.heapBytes();
  }

  /**
   * Gives out every pair in doubt that has two offices, a new end and an open end, unless both ends
   * are crowded when the call returns. A signature with {@code crowdLimit} such pairs in one pass
   * becomes crowded for good, and awaits its office's answer. So do all partners of a crowded one
   * that would be left with hundreds of pairs.
   *
   * @param isOpen false for a <em>settled</em> signature, whose pairs with other settled ones are
   *     known. If it holds for an id, it holds for all higher ones of that office. Where a new
   *     signature is settled, pairs that an earlier call gave may come again.
   * @param memoryBytes see {@link Tuning#memoryBytes}
   * @param progress is told the share that is done. Both consumers run on the calling thread
   */
  public void joinNew(
      int crowdLimit,
      LongPredicate isOpen,
      long memoryBytes,
      Consumer<JoinOutput> output,
      DoubleConsumer progress)
      throws InterruptedException {
    joinWithin(memoryBytes).joinNew(crowdLimit, isOpen, output, progress);
  }

  /**
   * Returns pairs in doubt that, with the known edges, connect the ends of every pair in doubt that
   * has two offices, two crowded ends and one of them in {@code fresh}. There are fewer of them
   * than crowded signatures. A known edge with a removed end connects nothing.
   */
  public long[] connectCrowded(long[] fresh, long[] knownEdges, long memoryBytes)
      throws InterruptedException {
    Components known = new Components();
    int[] lengths = roughLengths(knownEdges);
    for (int i = 0; i < knownEdges.length; i += 2) {
      if (lengths[i] > 0 && lengths[i + 1] > 0) {
        known.join(knownEdges[i], knownEdges[i + 1]);
      }
    }
    return joinWithin(memoryBytes).connectCrowded(ascending(fresh), known);
  }

  /**
   * Gives out each awaited signature with each crowded one that it is in doubt with, one pair at a
   * time. Returns false if it stopped, since there were too many.
   */
  public boolean pairAwaited(long mostPairs, long memoryBytes, LongLongProcedure taker)
      throws InterruptedException {
    return joinWithin(memoryBytes).pairAwaited(mostPairs, taker);
  }

  /**
   * A few bytes for each segment, from which {@link Segments} restores the table as it is now.
   * Earlier ones stay valid until {@link #prune}.
   */
  public byte[] checkpoint() {
    return segments.checkpoint();
  }

  /** See {@link Segments#files}. */
  public Stream<CommittedFile> files() {
    return segments.files();
  }

  /** Makes the last checkpoint survive a power cut. */
  public void sync() {
    segments.sync();
  }

  /** Rewrites the files without removed rows. The next checkpoint and prune delete the old ones. */
  public void compact() {
    segments.dropRemoved();
  }

  /** Deletes what only checkpoints before the last one needed. */
  public void prune() {
    segments.prune();
  }

  private TableJoin joinWithin(long memoryBytes) {
    return new TableJoin(segments, threshold, tuning.within(memoryBytes), memoryBytes);
  }

  private static long[] ascending(long[] ids) {
    long[] sorted = ids.clone();
    Arrays.sort(sorted);
    int count = 0;
    for (long id : sorted) {
      if (count == 0 || id != sorted[count - 1]) {
        sorted[count++] = id;
      }
    }
    return Arrays.copyOf(sorted, count);
  }
}
