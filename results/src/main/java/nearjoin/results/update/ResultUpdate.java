package nearjoin.results.update;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.Function;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.Scratch;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Marks;
import nearjoin.results.update.ResultBuilder.Built;
import org.jspecify.annotations.Nullable;

/**
 * A new result, and the few bytes from which any holder of its base can rebuild it.
 *
 * @param parts one for each new segment: {@link Columns} that hold the {@link UpdateOptions}, the
 *     {@link Changes}, and the counts of the blocks that are costly to count. With digests, each
 *     gives its size in heap and in records after the options, and the last also holds the {@link
 *     Marks}, so that no voter needs the night before
 */
public record ResultUpdate(Result result, List<byte[]> parts) {

  /** Of {@link ResultHeap#RECORD_BYTES}, while a part is coded, which takes most of the time. */
  private static final long CODED_RECORD_BYTES = 90;

  private static final long DECODED_RECORD_BYTES = 140;
  private static final long CODERS_BYTES = 12 << 20;

  /** Builds the result on the heap. The base is the night before. */
  public static ResultUpdate prepare(Result base, ResultDelta delta, Threshold threshold) {
    return prepare(
        base,
        delta,
        UpdateOptions.of(base, delta, threshold),
        NightBefore.of(base),
        PagedFile::inMemory);
  }

  /** Keeps all parts on the heap. */
  public static ResultUpdate prepare(
      Result base,
      ResultDelta delta,
      UpdateOptions options,
      NightBefore night,
      Function<byte[], PagedFile> files) {
    List<byte[]> parts = new ArrayList<>();
    return new ResultUpdate(apply(base, delta, options, night, files, parts::add), parts);
  }

  /**
   * The leader's side. Refuses a delta that breaks a result's invariants.
   *
   * @param files keeps a new file, and opens it
   * @param parts takes each as it is made; null if no other voter will build this result
   */
  public static Result apply(
      Result base,
      ResultDelta delta,
      UpdateOptions options,
      NightBefore night,
      Function<byte[], PagedFile> files,
      @Nullable Consumer<byte[]> parts) {
    Changes changes = DeltaCompiler.compile(base, delta, options.threshold());
    if (!options.hasDigests()) {
      changes = new Births(base, options).dateRewritten(changes, night);
    }
    Footprint footprint = new Footprint(base, changes, options.fromNothing());
    // New members alone were admitted as they arrived. Old clusters that are rewritten come on top.
    long arrivals = footprint.groupSizes().length == 0 ? 0 : ResultHeap.bytesOfArrivals(delta);
    return build(
        base,
        changes,
        footprint,
        arrivals,
        options,
        it -> NightComparison.marksOf(it, night),
        files,
        parts);
  }

  /** A voter's side. It takes the parts in their order. */
  public static final class Receiver implements AutoCloseable {
    /** While it is unpacked, before any record can be counted. Its segment takes more. */
    private static final long COPIES_OF_A_PART = 4;

    private final Result base;
    private final Function<byte[], PagedFile> files;
    private final Pipeline pipeline = new Pipeline(roomBeside(0));
    private @Nullable ResultBuilder builder;
    private List<Marks> marks = List.of();

    public Receiver(Result base, Function<byte[], PagedFile> files) {
      this.base = base;
      this.files = files;
    }

    /** It may return before the part is built, and a later call then throws its failure. */
    public void apply(byte[] bytes) {
      ResultHeap.OF_THIS_NODE.require(COPIES_OF_A_PART * bytes.length, ResultBuilder.CHANGED);
      Columns.Reader columns = new Columns.Reader(bytes);
      ByteReader structure = columns.column(Name.STRUCTURE);
      UpdateOptions options = UpdateOptions.read(structure);
      ResultBuilder shared = builder == null ? new ResultBuilder(base, options, files) : builder;
      builder = shared;
      // A leader of the release before does not say what its parts need.
      Pipeline.Need need =
          options.hasDigests()
              ? needOf(
                  (long) structure.smallNumber() << 20,
                  (long) structure.smallNumber() << 13,
                  DECODED_RECORD_BYTES)
              : new Pipeline.Need(ResultHeap.OF_THIS_NODE.heapBytes(), 0);
      pipeline.add(
          need,
          () -> {
            Changes changes = Changes.read(columns, base, options);
            Map<Integer, BlockCounts> counts = readCounts(columns);
            List<Marks> given = options.hasDigests() ? readMarks(columns) : List.of();
            Footprint touched = new Footprint(base, changes, options.fromNothing());
            Built built = pipeline.atPeak(need, () -> shared.build(changes, touched, counts));
            return () -> {
              shared.add(built);
              marks = given;
            };
          });
    }

    @Override
    public void close() {
      pipeline.close();
    }

    /** Writes the rest of the result that the parts make. */
    public Result finish() {
      pipeline.finish();
      return Objects.requireNonNull(builder, "an update has a part").finish(this::marksOf);
    }

    /** Returns exactly the result with that digest, or throws {@code DAMAGED}. */
    public Result finish(String digest) {
      Result result = finish();
      if (!result.digest().equals(digest)) {
        throw new NearjoinException(
            ErrorCode.DAMAGED,
            "The new result should have the digest %s; on this base result it has %s."
                .formatted(digest, result.digest()));
      }
      return result;
    }

    private List<Marks> marksOf(Result result) {
      if (marks.size() != result.segments().all().size()) {
        throw new NearjoinException(
            ErrorCode.DAMAGED,
            "On this base result, the new one has other segments than it should.");
      }
      return marks;
    }
  }

  /** What goes to each voter. */
  public long byteCount() {
    return parts.stream().mapToLong(part -> part.length).sum();
  }

  /** A result that has no base. Only the records in {@code fresh} count as new. */
  public static Result ofTables(
      RecordTable records,
      PairTable pairs,
      List<Block> blocks,
      BitSet fresh,
      UpdateOptions options,
      Function<byte[], PagedFile> files) {
    List<Changes.Merge> added =
        blocks.stream().map(block -> new Changes.Merge(List.of(), block)).toList();
    Changes changes = new Changes(new int[0], records, pairs, added, it -> fresh.get(it) ? 1 : 0);
    Footprint footprint = new Footprint(Result.EMPTY, changes, true);
    return build(Result.EMPTY, changes, footprint, 0, options, _ -> List.of(), files, null);
  }

  static Result build(
      Result base,
      Changes changes,
      Footprint footprint,
      long otherHeldBytes,
      UpdateOptions options,
      Function<Result, List<Marks>> marker,
      Function<byte[], PagedFile> files,
      @Nullable Consumer<byte[]> parts) {
    ResultBuilder builder = new ResultBuilder(base, options, files);
    long held = otherHeldBytes + ResultHeap.bytesWhileCut(changes.records(), changes.pairs());
    // The last part waits for the marks.
    Queue<Columns.Writer> unsent = new ArrayDeque<>();
    try (Pipeline pipeline = new Pipeline(roomBeside(held))) {
      List<ChangeSplitter.Cut> cuts = ChangeSplitter.split(changes, footprint, options);
      for (ChangeSplitter.Cut cut : cuts) {
        // Its weight counts a record of the base twice, if the changes name it too.
        ResultHeap.OF_THIS_NODE.require(held + cut.heapBytes() / 2, ResultBuilder.CHANGED);
        Pipeline.Need need = needOf(cut.heapBytes(), cut.records(), CODED_RECORD_BYTES);
        pipeline.add(
            need,
            () -> {
              Changes part = cut.changes().get();
              Columns.Writer columns = new Columns.Writer();
              ForkJoinTask<?> coding =
                  ForkJoinTask.adapt(() -> write(part, cut, base, options, columns));
              Footprint touched = new Footprint(base, part, options.fromNothing());
              ResultHeap.OF_THIS_NODE.require(
                  held + touched.bytesWith(part), ResultBuilder.CHANGED);
              if (parts != null) {
                // A lone part is coded while it is built. Many keep the cores busy anyway.
                var _ =
                    cuts.size() == 1 && pipeline.hasRoomForTwo(need)
                        ? coding.fork()
                        : coding.invoke();
              }
              Built built = pipeline.atPeak(need, () -> builder.build(part, touched, Map.of()));
              if (parts != null) {
                var _ = coding.join();
                writeCounts(built.costly(), columns);
              }
              return () -> {
                builder.add(built);
                if (parts != null && cut.equals(cuts.getLast())) {
                  unsent.add(columns);
                } else if (parts != null) {
                  parts.accept(pack(columns, options, List.of()));
                }
              };
            });
      }
      pipeline.finish();
    }
    Result result = builder.finish(marker);
    if (parts != null) {
      List<Marks> marks = result.segments().all().stream().map(LiveSegment::marks).toList();
      parts.accept(pack(unsent.remove(), options, marks));
    }
    return result;
  }

  private static Pipeline.Need needOf(long heapBytes, long records, long bytesOfCodedRecord) {
    long toBuild = Math.min(heapBytes, (ResultHeap.RECORD_BYTES - bytesOfCodedRecord) * records);
    return new Pipeline.Need(CODERS_BYTES + heapBytes - toBuild, toBuild);
  }

  /** For the segments that are built at once. A third of the heap stays free for other work. */
  private static long roomBeside(long heldBytes) {
    long spare = ResultHeap.OF_THIS_NODE.spareBytes();
    return Math.min(spare / 3 * 2, spare - Scratch.shareOf(spare) - heldBytes);
  }

  private static void write(
      Changes part,
      ChangeSplitter.Cut cut,
      Result base,
      UpdateOptions options,
      Columns.Writer columns) {
    options.write(columns.column(Name.STRUCTURE));
    if (options.hasDigests()) {
      columns.column(Name.STRUCTURE).number(cut.heapBytes() >> 20).number(cut.records() >> 13);
    }
    part.write(columns, base, options);
  }

  private static void writeCounts(SortedMap<Integer, BlockCounts> counts, Columns.Writer columns) {
    ByteWriter structure = columns.column(Name.STRUCTURE);
    structure.list(
        counts.entrySet(),
        block -> {
          structure.number(block.getKey());
          block.getValue().write(columns);
        });
  }

  private static Map<Integer, BlockCounts> readCounts(Columns.Reader columns) {
    ByteReader structure = columns.column(Name.STRUCTURE);
    Map<Integer, BlockCounts> counts = new TreeMap<>();
    for (int left = structure.count(); left > 0; left--) {
      counts.put(structure.smallNumber(), BlockCounts.read(columns));
    }
    return counts;
  }

  private static byte[] pack(Columns.Writer columns, UpdateOptions options, List<Marks> marks) {
    if (options.hasDigests()) {
      ByteWriter sets = columns.column(Name.RECORD_SETS);
      sets.list(
          marks, it -> sets.bytes(it.records().toByteArray()).bytes(it.clusters().toByteArray()));
    }
    return columns.pack();
  }

  private static List<Marks> readMarks(Columns.Reader columns) {
    ByteReader sets = columns.column(Name.RECORD_SETS);
    return sets.list(() -> new Marks(BitSet.valueOf(sets.bytes()), BitSet.valueOf(sets.bytes())));
  }
}
