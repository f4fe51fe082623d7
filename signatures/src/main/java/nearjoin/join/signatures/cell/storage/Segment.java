package nearjoin.join.signatures.cell.storage;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import org.jspecify.annotations.Nullable;

/**
 * Some of a table's rows, numbered from 0: a data file of chunks, and a log of their index and
 * flags. Both only grow, so a checkpoint stays valid for as long as the files are kept. The index
 * is read from the log when it is needed, and an {@link IndexCache} decides how long it stays.
 */
public final class Segment {
  /**
   * The live rows of some ids.
   *
   * @param rows ascending
   * @param positions for each row, where its id stands among those that were sought
   */
  record Found(long[] rows, int[] positions) {}

  private final long number;
  private final AppendFile data;
  private final IndexLog log;
  private final IndexCache cache;
  private SegmentSummary summary = new SegmentSummary();
  private @Nullable SegmentIndex loaded;
  private int joinedRows;
  private int newCount;
  private long syncedLogBytes;

  /** Goes on from a checkpoint. Throws {@code DAMAGED} unless the files are the ones it names. */
  Segment(Path folder, Checkpoint saved, IndexCache cache) {
    this.cache = cache;
    number = saved.segment();
    data = SegmentFiles.data(folder, number);
    log = new IndexLog(SegmentFiles.index(folder, number), saved.logBytes(), saved.logDigest());
    joinedRows = saved.joinedRows();
    newCount = newRows().cardinality();
    if (endRow() > 0) {
      data.check(summary.endPosition());
    }
  }

  /** A set that the caller may change, as are the next two. */
  public BitSet liveRows() {
    return (BitSet) index().live.clone();
  }

  /** The live rows that no join has seen. */
  public BitSet newRows() {
    BitSet rows = liveRows();
    rows.clear(0, joinedRows);
    return rows;
  }

  public BitSet awaitedRows() {
    return (BitSet) index().awaited.clone();
  }

  public BitSet crowdedRows() {
    return (BitSet) index().crowded.clone();
  }

  /** The live rows of these ascending ids. */
  public BitSet rowsOf(long[] ids) {
    BitSet rows = new BitSet();
    Arrays.stream(find(ids).rows()).forEach(row -> rows.set((int) row));
    return rows;
  }

  /**
   * The live rows whose ids pass a test. If one id of an office passes, all its higher ones must.
   */
  public BitSet rowsFrom(LongPredicate test) {
    BitSet rows = liveRows();
    for (Chunk chunk : Chunk.withRowsOf(index().chunks(), rows)) {
      int first = test.test(chunk.idOf(chunk.endRow() - 1)) ? chunk.firstRow() : chunk.endRow();
      while (first < chunk.endRow() && !test.test(chunk.idOf(first))) {
        first++;
      }
      rows.clear(chunk.firstRow(), first);
    }
    return rows;
  }

  public int newCount() {
    return newCount;
  }

  /**
   * Adds the signatures of ascending ids to a list, until that has enough ranks, and returns
   * whether it has added all. Each id must have a live row, and the rows must ascend too.
   */
  public boolean readFirst(long[] ids, int enoughRanks, SignatureList into) {
    long[] rows = find(ids).rows();
    if (rows.length != ids.length) {
      throw new IllegalArgumentException("The segment lacks a signature that was asked for.");
    }
    return read(rows, enoughRanks, into);
  }

  long number() {
    return number;
  }

  int endRow() {
    return summary.endRow();
  }

  SegmentSummary summary() {
    return summary;
  }

  boolean isJoined(int row) {
    return row < joinedRows;
  }

  /** Appends a row for each id of a range. The ids ascend, and none of them has a live row. */
  void add(long[] ids, SignatureList signatures, int from, int to) {
    SegmentIndex index = index();
    ByteWriter bytes = new ByteWriter();
    List<Chunk> chunks = new ChunkWriter(data, summary, bytes).write(ids, signatures, from, to);
    log.flushIfLarge();
    data.write(summary.endPosition(), bytes.toBytes());
    chunks.forEach(chunk -> index.add(chunk, log.append()));
    newCount += to - from;
    cache.noteUse(this, summary.indexBytes());
  }

  /** The rows ascend, and are live. */
  void change(SegmentIndex.Change change, long[] rows) {
    if (rows.length > 0) {
      SegmentIndex index = index();
      log.flushIfLarge();
      index.change(change, rows, log.append());
      if (change == SegmentIndex.Change.REMOVED) {
        newCount -= (int) Arrays.stream(rows).filter(row -> row >= joinedRows).count();
      }
    }
  }

  void removeOffice(int office) {
    if (summary.of(office) != null) {
      SegmentIndex index = index();
      for (Chunk chunk : index.chunks()) {
        if (chunk.office() == office) {
          change(SegmentIndex.Change.REMOVED, chunk.rowsIn(index.live).asLongStream().toArray());
        }
      }
    }
  }

  /** Every row so far stops being new. */
  void markJoined() {
    joinedRows = endRow();
    newCount = 0;
  }

  /** The ids ascend. The index is read only if one of them may be here. */
  Found find(long[] ids) {
    LongArrayList hits = new LongArrayList();
    for (int from = 0, to; from < ids.length; from = to) {
      int office = SignatureId.office(ids[from]);
      to = firstAtLeast(ids, SignatureId.of(office + 1, 0));
      SegmentSummary.OfOffice range = summary.of(office);
      if (range != null) {
        find(ids, firstAtLeast(ids, range.firstId), firstAtLeast(ids, range.lastId + 1), hits);
      }
    }
    long[] sorted = hits.toArray();
    Arrays.sort(sorted);
    return new Found(
        Arrays.stream(sorted).map(hit -> hit >>> Integer.SIZE).toArray(),
        Arrays.stream(sorted).mapToInt(hit -> (int) hit).toArray());
  }

  /** The rows ascend, so that each chunk is read once. Returns false if it has stopped early. */
  boolean read(long[] rows, int enoughRanks, SignatureList into) {
    ChunkReader reader = new ChunkReader();
    for (int i = 0; i < rows.length; ) {
      if (into.start(into.count()) >= enoughRanks) {
        return false;
      }
      Chunk chunk = index().chunkOf((int) rows[i]);
      SignatureList all = reader.read(chunk);
      for (; i < rows.length && rows[i] < chunk.endRow(); i++) {
        into.add(all, (int) rows[i] - chunk.firstRow());
      }
    }
    return true;
  }

  /** See {@link Segments#idsBetween}. The ids are added in any order. */
  void listBetween(
      long firstId, long endId, Function<Segment, BitSet> selection, LongArrayList ids) {
    SegmentSummary.OfOffice range = summary.of(SignatureId.office(firstId));
    if (range == null || range.firstId >= endId || range.lastId < firstId) {
      return;
    }
    BitSet selected = selection.apply(this);
    long last = Chunk.window(Math.min(endId - 1, range.lastId));
    for (long window = Chunk.window(Math.max(firstId, range.firstId)); window <= last; window++) {
      for (Chunk chunk : index().chunksOf(window)) {
        chunk
            .rowsIn(selected)
            .mapToLong(chunk::idOf)
            .filter(id -> id >= firstId && id < endId)
            .forEach(ids::add);
      }
    }
  }

  /** Adds the ids of an office's awaited rows to a list, until that has so many. */
  void listAwaited(int office, int most, LongArrayList ids) {
    if (ids.size() < most && summary.awaits(office)) {
      SegmentIndex index = index();
      for (Chunk chunk : Chunk.withRowsOf(index.chunks(), index.awaited)) {
        if (chunk.office() == office && ids.size() < most) {
          chunk
              .rowsIn(index.awaited)
              .limit(most - ids.size())
              .mapToLong(chunk::idOf)
              .forEach(ids::add);
        }
      }
    }
  }

  Checkpoint checkpoint() {
    log.flush();
    return new Checkpoint(number, log.bytes(), log.digest(), joinedRows);
  }

  /** Call it straight after a checkpoint. */
  Stream<CommittedFile> files() {
    return endRow() == 0
        ? Stream.empty()
        : Stream.of(new CommittedFile(data.path(), summary.endPosition(), true), log.committed());
  }

  /** Makes the last checkpoint durable. */
  void sync() {
    if (endRow() > 0 && log.bytes() != syncedLogBytes) {
      data.sync();
      log.sync();
      syncedLogBytes = log.bytes();
    }
  }

  /** It may be read for as long as it is held, but changed only until another segment is used. */
  SegmentIndex index() {
    SegmentIndex index = loaded;
    if (index == null) {
      index = new SegmentIndex(data);
      log.replay(index::replay);
      summary = index.summary;
      loaded = index;
    }
    cache.noteUse(this, summary.indexBytes());
    return index;
  }

  void unload() {
    log.flush();
    loaded = null;
  }

  private void find(long[] ids, int from, int to, LongArrayList hits) {
    if (from < to) {
      SegmentIndex index = index();
      for (int at = from; at < to; at++) {
        int row = index.liveRowOf(ids[at]);
        if (row >= 0) {
          hits.add((long) row << Integer.SIZE | at);
        }
      }
    }
  }

  private static int firstAtLeast(long[] distinctIds, long id) {
    int found = Arrays.binarySearch(distinctIds, id);
    return found >= 0 ? found : ~found;
  }
}
