package nearjoin.results.update;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nights that each fit the heap add up to clusters whose words or ids do not. */
class LongClustersTest {
  private static final int NIGHTS = 8;
  private static final int BLOCKS_A_NIGHT = 25;
  private static final int BLOCKS = NIGHTS * BLOCKS_A_NIGHT;
  private static final ResultDelta NO_CHANGE = Deltas.adding(List.of(), List.of());

  @ParameterizedTest
  @ValueSource(strings = {"rest", "touchAll", "touchAllTooEarly"})
  void noNightExhaustsTheHeap(String scenario, @TempDir Path folder) throws Exception {
    SmallHeap.run(64, getClass(), scenario, folder);
  }

  static void rest(Path unused) {
    assertThat(next(filed(), NO_CHANGE, it -> it).summary().pairs()).isEqualTo(BLOCKS);
  }

  static void touchAll(Path unused) {
    Result base = filed();
    assertThat(next(base, oneMoreCopyOfEach(base), it -> it).summary().pairs())
        .isEqualTo(3 * BLOCKS);
  }

  static void touchAllTooEarly(Path unused) {
    Result base = filed();
    assertThatThrownBy(() -> next(base, oneMoreCopyOfEach(base), LongClustersTest::counted))
        .hasMessageContaining("MB of heap on each voter");
  }

  /** Here a segment has room for the records of eight nights, but not for their ids. */
  @Test
  void segmentsWithLongIdsAreNotCompactedLikeThoseWithShortOnes() {
    assertThat(segmentsAfterNightsOfPairs("")).isEqualTo(1);
    assertThat(segmentsAfterNightsOfPairs("x".repeat(250))).isEqualTo(NIGHTS);
  }

  @Test
  void aNightOfLongIdsIsCutIntoMoreParts() {
    UnaryOperator<UpdateOptions> small = it -> it.withSegmentsOf(30);
    assertThat(next(Result.EMPTY, pairs(0, ""), small).segments().all()).hasSize(1);
    assertThat(next(Result.EMPTY, pairs(0, "x".repeat(250)), small).segments().all()).hasSize(5);
  }

  private static int segmentsAfterNightsOfPairs(String idStart) {
    UnaryOperator<UpdateOptions> options = it -> it.withSegmentsOf(400);
    Result result = Result.EMPTY;
    for (int night = 0; night < NIGHTS; night++) {
      result = next(result, pairs(night, idStart), options);
    }
    return next(result, NO_CHANGE, options).segments().all().size();
  }

  private static ResultDelta pairs(int night, String idStart) {
    return Deltas.adding(
        IntStream.range(10 * night, 10 * night + 10)
            .mapToObj(it -> new ListedPair(ref("a", it, idStart), ref("b", it, idStart), 5, 5))
            .toList(),
        List.of());
  }

  private static Result filed() {
    Result result = Result.EMPTY;
    for (int night = 0; night < NIGHTS; night++) {
      List<BlockChange> blocks =
          IntStream.range(night * BLOCKS_A_NIGHT, (night + 1) * BLOCKS_A_NIGHT)
              .mapToObj(
                  it -> new BlockChange(List.of(), text(it), List.of(copy("a", it), copy("b", it))))
              .toList();
      // Cut by their number, they are one segment.
      ResultDelta delta = Deltas.adding(List.of(), blocks);
      result = prepare(result, delta, LongClustersTest::counted).result();
    }
    return result;
  }

  private static ResultDelta oneMoreCopyOfEach(Result base) {
    return Deltas.adding(
        List.of(),
        IntStream.range(0, BLOCKS)
            .mapToObj(
                it -> {
                  int block = base.blocks().blockOf("a", it + 1);
                  return new BlockChange(
                      List.of(block), base.blocks().pivot(block), List.of(copy("c", it)));
                })
            .toList());
  }

  private static List<String> text(int number) {
    return IntStream.range(0, 6000)
        .mapToObj(at -> Integer.toString(6000 * number + at, 36))
        .toList();
  }

  private static Member copy(String office, int number) {
    return new Member(ref(office, number, ""), new int[0], List.of());
  }

  private static RecordRef ref(String office, int number, String idStart) {
    return new RecordRef(office, number + 1, idStart + number, "");
  }

  private static UpdateOptions counted(UpdateOptions it) {
    return new UpdateOptions(
        it.threshold(),
        it.fromNothing(),
        it.newSince(),
        it.segmentRecords(),
        it.compacts(),
        false,
        UpdateOptions.Version.COUNTED);
  }

  /** As another voter builds it. */
  private static Result next(Result base, ResultDelta delta, UnaryOperator<UpdateOptions> with) {
    return Deltas.received(base, prepare(base, delta, with));
  }

  private static ResultUpdate prepare(
      Result base, ResultDelta delta, UnaryOperator<UpdateOptions> with) {
    UpdateOptions options = with.apply(UpdateOptions.of(base, delta, Threshold.DEFAULT));
    return ResultUpdate.prepare(base, delta, options, NightBefore.of(base), PagedFile::inMemory);
  }
}
