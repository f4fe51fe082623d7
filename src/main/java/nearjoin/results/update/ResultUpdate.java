package nearjoin.results.update;

import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;

/**
 * A new result, and the few bytes from which any holder of its base can rebuild it.
 *
 * @param parts one for each new segment: {@link Columns} that hold the {@link UpdateOptions}, the
 *     {@link Changes}, and the counts of the blocks that are costly to count
 */
public record ResultUpdate(Result result, List<byte[]> parts) {

  /** Builds the result on the heap. */
  public static ResultUpdate prepare(Result base, ResultDelta delta, Threshold threshold) {
    return prepare(
        base,
        delta,
        UpdateOptions.of(base, delta, threshold),
        Renaming.Judge.NONE,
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
      Renaming.Judge judge,
      Function<byte[], PagedFile> files) {
    Changes changes = DeltaCompiler.compile(base, delta, options.threshold());
    Footprint footprint = new Footprint(base, changes, options.fromNothing());
    Renaming.inheritBirths(base, changes, footprint, options.fromNothing(), judge);
    var policy =
        new CompactionPolicy(base.segments(), it -> footprint.clusters().get(it.place()), options);
    return build(
        base,
        changes,
        footprint,
        policy.isAffordable() ? options : options.withoutCompaction(),
        files);
  }

  /** A voter's side. It takes the parts in their order. */
  public static final class Receiver {
    /** While it is unpacked, before any record can be counted. Its segment takes more. */
    private static final long COPIES_OF_A_PART = 4;

    private final Result base;
    private final Function<byte[], PagedFile> files;
    private @Nullable ResultBuilder builder;
    private @Nullable Redating redating;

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
    }

    /** Takes a {@link Redating} of the result that the parts make. */
    public void redate(byte[] bytes) {
      redating = Redating.decode(bytes);
    }

    /** Returns exactly the result with that digest, or throws {@code DAMAGED}. */
    public Result finish(String digest) {
      Result built = Objects.requireNonNull(builder, "an update has a part").finish();
      Result result = redating == null ? built : redating.applyTo(built, files);
      if (!result.digest().equals(digest)) {
        throw new NearjoinException(
            ErrorCode.DAMAGED,
            "The new result should have the digest %s; on this base result it has %s."
                .formatted(digest, result.digest()));
      }
      return result;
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
      Function<byte[], PagedFile> files) {
    ResultBuilder builder = new ResultBuilder(base, options, files);
    List<byte[]> parts = new ArrayList<>();
    boolean fits = ChangeSplitter.fits(changes, footprint, options);
    Iterator<Changes> cut =
        fits ? List.of(changes).iterator() : ChangeSplitter.split(changes, footprint, options);
    while (cut.hasNext()) {
      Changes part = cut.next();
      Footprint touched = fits ? footprint : new Footprint(base, part, options.fromNothing());
      parts.add(new Part(options, part, builder.add(part, touched, Map.of())).write(base));
    }
    return new ResultUpdate(builder.finish(), parts);
  }

  private record Part(
      UpdateOptions options, Changes changes, SortedMap<Integer, BlockCounts> counts) {
    byte[] write(Result base) {
      Columns.Writer columns = new Columns.Writer();
      ByteWriter structure = columns.column(Name.STRUCTURE);
      options.write(structure);
      changes.write(columns, base);
      structure.list(
          counts.entrySet(),
          block -> {
            structure.number(block.getKey());
            block.getValue().write(columns);
          });
      return columns.pack();
    }

    static Part read(Result base, byte[] bytes) {
      Columns.Reader columns = new Columns.Reader(bytes);
      ByteReader structure = columns.column(Name.STRUCTURE);
      UpdateOptions options = UpdateOptions.read(structure);
      Changes changes = Changes.read(columns, base, options.threshold());
      SortedMap<Integer, BlockCounts> counts = new TreeMap<>();
      for (int left = structure.count(); left > 0; left--) {
        counts.put(structure.smallNumber(), BlockCounts.read(columns));
      }
      return new Part(options, changes, counts);
    }
  }
}
