package nearjoin.results.update;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.StoredIds;
import nearjoin.results.TokenDigest;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.DigestFile;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Marks;

/**
 * Takes one record out of a result. The outcome depends on nothing else. Each method's {@code
 * files} keeps a new file, and opens it.
 */
public final class RecordRemoval {
  private RecordRemoval() {}

  /** Under every rule, and with the digests of all its versions. */
  public static Result of(
      Result result, String office, String id, Function<byte[], PagedFile> files) {
    SequencedMap<String, Result> parts = new LinkedHashMap<>();
    for (String rule : result.rules()) {
      Result part = result.ofRule(rule);
      OptionalInt record = part.records().withId(office, id);
      parts.put(rule, record.isPresent() ? of(part, record.getAsInt(), files) : part);
    }
    return ofDeadVersions(Result.of(parts), office, id, files);
  }

  /** The result without the record's pairs, and without the words that only it gave to a block. */
  public static Result of(Result result, int record, Function<byte[], PagedFile> files) {
    RecordRef gone = result.records().ref(record);
    ResultDelta delta =
        new ResultDelta(
            false,
            Set.of(),
            Map.of(gone.office(), new long[] {gone.sequence()}),
            ListedPairs.NONE,
            List.of());
    UpdateOptions options = UpdateOptions.amending(result.segments().manifest());
    Changes changes = DeltaCompiler.compile(result, delta, options.threshold());
    Footprint footprint = new Footprint(result, changes, false);
    return ResultUpdate.build(
        result, changes, footprint, 0, options, it -> inherited(it, result), files, null);
  }

  /** A segment outlives some of its records, and so may still have such a version's digest. */
  public static boolean hasDigestOfDeadVersion(Result result, String office, String id) {
    return result.segments().all().stream().anyMatch(it -> !deadIn(it, office, id).isEmpty());
  }

  /** Blanks those digests. The pairs stay, also those of a newer record under the id. */
  public static Result ofDeadVersions(
      Result result, String office, String id, Function<byte[], PagedFile> files) {
    SequencedMap<String, Result> parts = new LinkedHashMap<>();
    for (String rule : result.rules()) {
      Result part = result.ofRule(rule);
      ResultFileSet all = new ResultFileSet(part.segments(), files);
      List<Manifest.Item> items =
          part.segments().all().stream()
              .map(it -> blanked(it, deadIn(it, office, id), all))
              .toList();
      parts.put(rule, all.open(part.segments().manifest().withSegments(items)));
    }
    return Result.of(parts);
  }

  private static BitSet deadIn(LiveSegment segment, String office, String id) {
    BitSet dead = new BitSet();
    segment
        .records()
        .forEachWithId(
            office,
            StoredIds.of(id),
            it -> dead.set(it, !segment.isLive(it) && segment.digest(it) != TokenDigest.UNKNOWN));
    return dead;
  }

  private static Manifest.Item blanked(LiveSegment segment, BitSet dead, ResultFileSet files) {
    if (dead.isEmpty()) {
      return segment.item();
    }
    byte[] digests =
        DigestFile.encode(
            segment.records().size(),
            it -> dead.get(it) ? TokenDigest.UNKNOWN : segment.digest(it));
    return segment.item().withDigests(files.add(digests));
  }

  /** What is left of a cluster keeps its marks. */
  private static List<Marks> inherited(Result amended, Result old) {
    return amended.segments().all().stream()
        .map(
            segment ->
                old.segments().all().stream()
                    .filter(it -> it.item().serial() == segment.item().serial())
                    .map(LiveSegment::marks)
                    .findAny()
                    .orElseGet(() -> inherited(segment, old)))
        .toList();
  }

  private static Marks inherited(LiveSegment segment, Result old) {
    Marks marks = Marks.none();
    for (int record = 0; record < segment.records().size(); record++) {
      int before =
          old.records()
              .find(segment.records().office(record), segment.records().sequences().get(record));
      marks.records().set(record, old.isFresh(before));
      marks
          .clusters()
          .set(
              segment.clusters().of(record),
              old.segments().ofRecord(before).isInFreshCluster(before));
    }
    return marks;
  }
}
