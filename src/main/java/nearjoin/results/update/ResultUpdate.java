package nearjoin.results.update;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultHeap;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Marks;
import org.jspecify.annotations.Nullable;

/**
 * A new result, and the few bytes from which any holder of its base can rebuild it.
 *
 * @param parts one for each new segment: {@link Columns} that hold the {@link UpdateOptions}, the
 *     {@link Changes}, and the counts of the blocks that are costly to count. With digests, the
 *     last also holds the {@link Marks}, so that no voter needs the night before
 */
public record ResultUpdate(Result result, List<byte[]> parts) {

  /** Builds the result on the heap. The base is the night before. */
  public static ResultUpdate prepare(Result base, ResultDelta delta, Threshold threshold) {
    return prepare(
        base,
        delta,
        UpdateOptions.of(base, delta, threshold),
        NightBefore.of(base),
        PagedFile::inMemory);
  }

  /**
   * The leader's side. Refuses a delta that breaks a result's invariants.
   *
   * @param files keeps a new file, and opens it
   */
  public static ResultUpdate prepare(
      Result base,
      ResultDelta delta,
      UpdateOptions options,
      NightBefore night,
      Function<byte[], PagedFile> files) {
    Changes changes = DeltaCompiler.compile(base, delta, options.threshold());
    Footprint footprint = new Footprint(base, changes, options.fromNothing());
    if (!options.hasDigests()) {
      new Births(base, options).dateRewritten(changes, night);
    }
    return build(
        base, changes, footprint, options, it -> NightComparison.marksOf(it, night), files);
  }

  /** A voter's side. It takes the parts in their order. */
  public static final class Receiver {
    /** While it is unpacked, before any record can be counted. Its segment takes more. */
    private static final long COPIES_OF_A_PART = 4;

    private final Result base;
    private final Function<byte[], PagedFile> files;
    private @Nullable ResultBuilder builder;
    private List<Marks> marks = List.of();

    public Receiver(Result base, Function<byte[], PagedFile> files) {
      this.base = base;
      this.files = files;
    }

    public void apply(byte[] bytes) {
      ResultHeap.OF_THIS_NODE.require(COPIES_OF_A_PART * bytes.length, ResultBuilder.CHANGED);
      Part part = Part.read(base, bytes);
      builder = builder == null ? new ResultBuilder(base, part.options(), files) : builder;
      Footprint touched = new Footprint(base, part.changes(), part.options().fromNothing());
      builder.add(part.changes(), touched, part.counts());
      marks = part.marks();
    }

    /** Writes the rest of the result that the parts make. */
    public Result finish() {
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

  static ResultUpdate build(
      Result base,
      Changes changes,
      Footprint footprint,
      UpdateOptions options,
      Function<Result, List<Marks>> marker,
      Function<byte[], PagedFile> files) {
    ResultBuilder builder = new ResultBuilder(base, options, files);
    List<byte[]> parts = new ArrayList<>();
    boolean fits = ChangeSplitter.fits(changes, footprint, options);
    Iterator<Changes> cut =
        fits ? List.of(changes).iterator() : ChangeSplitter.split(changes, footprint, options);
    while (true) {
      Changes part = cut.next();
      Footprint touched = fits ? footprint : new Footprint(base, part, options.fromNothing());
      SortedMap<Integer, BlockCounts> counts = builder.add(part, touched, Map.of());
      if (!cut.hasNext()) {
        Result result = builder.finish(marker);
        List<Marks> marks = result.segments().all().stream().map(LiveSegment::marks).toList();
        parts.add(new Part(options, part, counts, marks).write(base));
        return new ResultUpdate(result, parts);
      }
      parts.add(new Part(options, part, counts, List.of()).write(base));
    }
  }

  private record Part(
      UpdateOptions options,
      Changes changes,
      SortedMap<Integer, BlockCounts> counts,
      List<Marks> marks) {
    byte[] write(Result base) {
      Columns.Writer columns = new Columns.Writer();
      ByteWriter structure = columns.column(Name.STRUCTURE);
      options.write(structure);
      changes.write(columns, base, options);
      structure.list(
          counts.entrySet(),
          block -> {
            structure.number(block.getKey());
            block.getValue().write(columns);
          });
      if (options.hasDigests()) {
        ByteWriter sets = columns.column(Name.RECORD_SETS);
        sets.list(
            marks, it -> sets.bytes(it.records().toByteArray()).bytes(it.clusters().toByteArray()));
      }
      return columns.pack();
    }

    static Part read(Result base, byte[] bytes) {
      Columns.Reader columns = new Columns.Reader(bytes);
      ByteReader structure = columns.column(Name.STRUCTURE);
      UpdateOptions options = UpdateOptions.read(structure);
      Changes changes = Changes.read(columns, base, options);
      SortedMap<Integer, BlockCounts> counts = new TreeMap<>();
      for (int left = structure.count(); left > 0; left--) {
        counts.put(structure.smallNumber(), BlockCounts.read(columns));
      }
      ByteReader sets = columns.column(Name.RECORD_SETS);
      List<Marks> marks =
          options.hasDigests()
              ? sets.list(
                  () -> new Marks(BitSet.valueOf(sets.bytes()), BitSet.valueOf(sets.bytes())))
              : List.of();
      return new Part(options, changes, counts, marks);
    }
  }
}
