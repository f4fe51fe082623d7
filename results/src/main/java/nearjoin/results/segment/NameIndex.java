package nearjoin.results.segment;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Finds a segment's live records for a {@link Search}, whose offices are numbered by a list. */
public final class NameIndex {
  private final LiveSegment segment;
  private final int[] starts;
  private final int[] ends;

  public NameIndex(LiveSegment segment, List<String> offices) {
    this.segment = segment;
    starts = offices.stream().mapToInt(segment.records()::start).toArray();
    ends = offices.stream().mapToInt(segment.records()::end).toArray();
  }

  /** For names that have these ids. */
  public Search.Index of(IntFunction<byte[]> storedIdOf) {
    SegmentRecords records = segment.records();
    return (name, office, hash) -> {
      int[] found = {-1};
      if (starts[office] < ends[office]) {
        records
            .index()
            .forEachLike(
                hash,
                starts[office],
                ends[office],
                record -> {
                  if (Arrays.equals(records.storedId(record), storedIdOf.apply(name))
                      && segment.isLive(record)) {
                    found[0] = record;
                  }
                });
      }
      return found[0];
    };
  }
}
