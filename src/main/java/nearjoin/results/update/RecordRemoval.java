package nearjoin.results.update;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Segments;

/** Takes one record out of a result. The outcome depends on nothing else. */
public final class RecordRemoval {
  private RecordRemoval() {}

  /** Under every rule. */
  public static Result of(
      Result result, String office, String id, Function<byte[], PagedFile> files) {
    SequencedMap<String, Result> parts = new LinkedHashMap<>();
    for (String rule : result.rules()) {
      Result part = result.ofRule(rule);
      OptionalInt record = part.records().withId(office, id);
      parts.put(rule, record.isPresent() ? of(part, record.getAsInt(), files) : part);
    }
    return Result.of(parts);
  }

  /**
   * The result without the record's pairs, and without the words that only it gave to a block.
   *
   * @param files keeps a new file, and opens it
   */
  public static Result of(Result result, int record, Function<byte[], PagedFile> files) {
    RecordRef gone = result.records().ref(record);
    ResultDelta delta =
        new ResultDelta(
            false,
            Set.of(),
            Map.of(gone.office(), new long[] {gone.sequence()}),
            ListedPairs.NONE,
            List.of());
    Manifest old = result.segments().manifest();
    UpdateOptions options = UpdateOptions.amending(old);
    Segments built =
        ResultUpdate.prepare(result, delta, options, Renaming.Judge.NONE, files)
            .result()
            .segments();
    Manifest next = built.manifest();
    // It keeps its generation, by which later runs tell what is new.
    return new Result(
        new Manifest(
            next.threshold(),
            old.generation(),
            next.newSince(),
            next.nextSerial(),
            next.totals(),
            next.segments(),
            next.tombstones()),
        digest -> Objects.requireNonNull(built.files().get(digest)));
  }
}
