package nearjoin.results.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import nearjoin.results.update.ResultUpdate;
import org.junit.jupiter.api.Test;

class RecordFinderTest {
  /** Their records take more than one search. */
  private static final int PAIRS = 150_000;

  @Test
  void manyRecordsAreFoundAsEachIsByItself() {
    Result before = Deltas.resultOf(pairs(0, 100_000, 0, "a", "b"), List.of());
    for (List<ListedPair> more :
        List.of(pairs(100_000, 140_000, 0, "a", "c"), pairs(0, 9_000, 0, "d", "e"))) {
      before = apply(before, Deltas.adding(more, List.of()));
    }
    ListedPairs none = ListedPair.inColumns(List.of());
    long[] dead = LongStream.rangeClosed(1, 500).toArray();
    before = apply(before, new ResultDelta(false, Set.of(), Map.of("a", dead), none, List.of()));
    LiveSegment rewritten =
        Deltas.resultOf(pairs(0, PAIRS, PAIRS, "a", "b"), List.of()).segments().all().getFirst();
    RecordFinder finder = new RecordFinder(before.segments().all());

    int[] found = finder.withIdsOf(rewritten, rewritten.live().toBitSet());

    SegmentRecords records = rewritten.records();
    int[] singly =
        IntStream.range(0, 2 * PAIRS)
            .map(at -> finder.withId(records.office(at), records.storedId(at)))
            .toArray();
    assertThat(Arrays.mismatch(found, singly)).isEqualTo(-1);
    assertThat(Arrays.stream(found).filter(it -> it != RecordTable.ABSENT).count())
        .isEqualTo(140_000 + 100_000 - 2 * dead.length);
  }

  private static Result apply(Result base, ResultDelta delta) {
    return ResultUpdate.prepare(base, delta, Threshold.DEFAULT).result();
  }

  /** Every office uses the same ids. */
  private static List<ListedPair> pairs(int from, int to, int written, String one, String other) {
    return IntStream.range(from, to)
        .mapToObj(
            at ->
                new ListedPair(
                    new RecordRef(one, written + at + 1L, "deed-" + at, "deed"),
                    new RecordRef(other, written + at + 1L, "deed-" + at, "deed"),
                    9,
                    10))
        .toList();
  }
}
