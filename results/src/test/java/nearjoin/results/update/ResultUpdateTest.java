package nearjoin.results.update;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.ListedPairs;
import nearjoin.results.PairChecksum;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.ResultDelta.BlockChange;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.TokenDigest;
import nearjoin.results.blocks.PairTotals;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.query.ResultSummary;
import org.junit.jupiter.api.Test;

class ResultUpdateTest {
  private static final RecordRef BERN = new RecordRef("bern", 1, "007", "deed");
  private static final RecordRef CHUR = new RecordRef("chur", 1, "7", "");

  @Test
  void aLonePairTravelsInUnderTwentyBytes() {
    List<ListedPair> pairs = new Deltas(1).lonePairs(20_000);
    assertThat(prepare(Result.EMPTY, Deltas.adding(pairs, List.of())).byteCount())
        .isLessThan(20L * pairs.size());
  }

  @Test
  void columnsOfManyPagesAndFramesComeBackWhole() {
    ListedPairs pairs = new Deltas(5).lonePairsInColumns(300_000);
    ResultUpdate update =
        prepare(Result.EMPTY, new ResultDelta(true, Set.of(), Map.of(), pairs, List.of()));

    Result read = Deltas.received(Result.EMPTY, update);

    assertThat(read.digest()).isEqualTo(update.result().digest());
    assertThat(read.summary()).isEqualTo(update.result().summary());
    assertThat(read.summary().pairs()).isEqualTo(pairs.pairs().size());
    assertThat(IntStream.range(0, pairs.records().size()))
        .allMatch(at -> read.records().ref(at).equals(pairs.records().ref(at)));
  }

  @Test
  void deadVersionsThatNoPairNamesCostNothing() {
    Deltas deltas = new Deltas(2);
    Result base = Deltas.resultOf(deltas.lonePairs(1000), List.of(deltas.copies(500, 3)));
    long[] dead = new Random(2).longs(50_000, 1L << 30, 1L << 40).sorted().toArray();
    ResultDelta delta =
        new ResultDelta(false, Set.of(), Map.of("office-1000", dead), ListedPairs.NONE, List.of());

    ResultUpdate update = prepare(base, delta);

    assertThat(update.byteCount()).isLessThan(128);
    assertThat(update.result().summary()).isEqualTo(base.summary());
  }

  @Test
  void aLargeBlockIsCountedAsItsExpansionAndItsTallyTravels() {
    Deltas deltas = new Deltas(3);
    ResultUpdate first =
        prepare(Result.EMPTY, Deltas.adding(List.of(), List.of(deltas.copies(10_000, 9))));
    Result voter = Deltas.received(Result.EMPTY, first);
    ResultUpdate second =
        prepare(voter, Deltas.adding(List.of(), List.of(deltas.copies(500, 9, 0))));
    Result result = Deltas.received(first.result(), second);

    long[] checksums =
        IntStream.range(0, 10_500)
            .mapToLong(
                it -> PairChecksum.ofRecord(result.records().office(it), result.records().id(it)))
            .toArray();
    PairTotals expanded = new PairTotals();
    result.forEachPair(
        (a, b, overlap, union) -> expanded.add(overlap, union, 1, checksums[a] * checksums[b]));
    assertThat(expanded.pairs())
        .isBetween(5_000_000L, 50_000_000L)
        .isEqualTo(result.summary().pairs());
    assertThat(expanded.checksum()).isEqualTo(result.summary().checksum());
    assertThat(first.byteCount() + second.byteCount()).isLessThan(40 * 10_500);
    assertThat(bytesOf(result, Result.EMPTY)).as("on disk, with indexes").isLessThan(60 * 10_500);
  }

  @Test
  void exactCopiesAreCountedPastTwoBillionPairs() {
    BlockChange copies = new Deltas(4).copies(70_000, 0);
    long withinOffices =
        copies.added().stream()
            .collect(Collectors.groupingBy(it -> it.record().office(), Collectors.counting()))
            .values()
            .stream()
            .mapToLong(count -> count * (count - 1) / 2)
            .sum();
    ResultSummary summary = Deltas.resultOf(List.of(), List.of(copies)).summary();
    assertThat(summary.pairs()).isEqualTo(70_000L * 69_999 / 2 - withinOffices);
    assertThat(summary.largestCluster()).isEqualTo(70_000);
  }

  @Test
  void refusesAnUpdateMadeForAnotherBase() {
    Result base = Deltas.resultOf(List.of(new ListedPair(BERN, CHUR, 4, 5)), List.of());
    ResultUpdate update = prepare(base, Deltas.adding(List.of(), List.of()));
    assertThatThrownBy(() -> Deltas.received(Result.EMPTY, update))
        .hasMessageContaining("base result");
  }

  @Test
  void refusesDeltasThatWouldMakeAWrongResult() {
    BlockChange block = block(List.of(), new Member(BERN, new int[0], List.of()));
    Member addsPivotToken = new Member(CHUR, new int[0], List.of("A"));
    assertThatThrownBy(
            () -> Deltas.resultOf(List.of(new ListedPair(BERN, CHUR, 39, 49)), List.of()))
        .hasMessageContaining("below the threshold");
    assertThatThrownBy(() -> Deltas.resultOf(List.of(new ListedPair(BERN, BERN, 5, 5)), List.of()))
        .hasMessageContaining("within one office");
    assertThatThrownBy(() -> Deltas.resultOf(List.of(), List.of(block, block)))
        .hasMessageContaining("in two blocks");
    assertThatThrownBy(() -> Deltas.resultOf(List.of(), List.of(block(List.of(), addsPivotToken))))
        .hasMessageContaining("adds what it has");
    assertThatThrownBy(
            () -> Deltas.resultOf(List.of(), List.of(block(List.of(0), block.added().getFirst()))))
        .hasMessageContaining("unknown block");
    Result base = Deltas.resultOf(List.of(), List.of(block));
    assertThatThrownBy(
            () ->
                ResultUpdate.prepare(
                    base, Deltas.adding(List.of(), List.of()), new Threshold(1, 2)))
        .hasMessageContaining("another threshold");
  }

  @Test
  void onlyVersionsThatTheBaseDidNotNameAreFresh() {
    Result base = Deltas.resultOf(List.of(new ListedPair(BERN, CHUR, 4, 5)), List.of());
    ListedPair corrected = new ListedPair(BERN, new RecordRef("chur", 2, "7", ""), 5, 5);
    Result result =
        prepare(
                base,
                new ResultDelta(
                    true, Set.of(), Map.of(), ListedPair.inColumns(List.of(corrected)), List.of()))
            .result();
    assertThat(List.of(result.isFresh(0), result.isFresh(1))).containsExactly(false, true);
  }

  @Test
  void aRewrittenRecordIsFreshOnlyWithOtherTokens() {
    Result base =
        Deltas.resultOf(List.of(new ListedPair(BERN, CHUR.withDigest(77), 4, 5)), List.of());
    for (int digest : List.of(77, 78, TokenDigest.UNKNOWN)) {
      assertThat(isFreshAfterRewriting(base, digest, NightBefore.of(base))).isEqualTo(digest != 77);
    }
  }

  @Test
  void theOfficeTellsADigestThatTheNightBeforeLacksOrMadeUnderOtherSettings() {
    Result lacking = Deltas.resultOf(List.of(new ListedPair(BERN, CHUR, 4, 5)), List.of());
    Result other =
        Deltas.resultOf(List.of(new ListedPair(BERN, CHUR.withDigest(78), 4, 5)), List.of());
    NightBefore.Offices offices =
        ids -> {
          assertThat(ids).isEqualTo(Map.of("chur", List.of("7")));
          return Map.of("chur", Map.of("7", 77));
        };
    for (int digest : List.of(77, 78)) {
      assertThat(
              isFreshAfterRewriting(
                  lacking, digest, new NightBefore(lacking, Map.of(), _ -> true, offices)))
          .isEqualTo(digest != 77);
      assertThat(
              isFreshAfterRewriting(
                  other, digest, new NightBefore(other, Map.of(), _ -> false, offices)))
          .isEqualTo(digest != 77);
    }
    assertThat(isFreshAfterRewriting(lacking, TokenDigest.UNKNOWN, NightBefore.of(lacking)))
        .isTrue();
  }

  private static boolean isFreshAfterRewriting(Result base, int digest, NightBefore night) {
    ListedPair pair = new ListedPair(BERN, CHUR.withSequence(2).withDigest(digest), 4, 5);
    ResultDelta delta =
        new ResultDelta(
            false,
            Set.of(),
            Map.of("chur", new long[] {1}),
            ListedPair.inColumns(List.of(pair)),
            List.of());
    UpdateOptions options = UpdateOptions.of(base, delta, Threshold.DEFAULT);
    ResultUpdate update = ResultUpdate.prepare(base, delta, options, night, PagedFile::inMemory);
    return Deltas.received(base, update).clusters().isFresh(1);
  }

  @Test
  void aVersionMayLeaveAndComeBackWithFewerPairsBesideAnotherOfItsId() {
    RecordRef zug = new RecordRef("zug", 1, "z", "");
    RecordRef later = new RecordRef("bern", 2, BERN.id(), "");
    Result base =
        Deltas.resultOf(
            List.of(new ListedPair(BERN, CHUR, 4, 5), new ListedPair(BERN, zug, 4, 5)), List.of());
    ListedPairs pairs =
        ListedPair.inColumns(
            List.of(new ListedPair(BERN, zug, 4, 5), new ListedPair(later, CHUR, 5, 5)));

    Result result =
        prepare(
                base,
                new ResultDelta(false, Set.of(), Map.of("bern", new long[] {1}), pairs, List.of()))
            .result();

    ResultRecords records = result.records();
    assertThat(
            result.partners(records.find("bern", 1)).stream().map(it -> records.ref(it.record())))
        .containsExactly(zug);
    assertThat(
            result.partners(records.find("bern", 2)).stream().map(it -> records.ref(it.record())))
        .containsExactly(CHUR);
    assertThat(records.withId("bern", BERN.id())).hasValue(records.find("bern", 2));
  }

  @Test
  void smallNightsWriteLittleAndLeaveFewFiles() {
    Deltas deltas = new Deltas(6);
    Result result = Deltas.resultOf(deltas.lonePairs(50_000), List.of());
    long first = bytesOf(result, Result.EMPTY);
    long written = 0;
    for (int night = 0; night < 100; night++) {
      ResultRecords records = result.records();
      RecordRef dead = records.ref(result.clusters().get(result.clusters().count()).records()[0]);
      ListedPairs pairs = ListedPair.inColumns(deltas.lonePairs(10));
      Map<String, long[]> died = Map.of(dead.office(), new long[] {dead.sequence()});
      Result next =
          prepare(result, new ResultDelta(false, Set.of(), died, pairs, List.of())).result();
      written += bytesOf(next, result);
      result = next;
    }
    assertThat(written).isLessThan(first / 4);
    assertThat(result.segments().files()).hasSizeLessThan(24);
  }

  /** Of the files that the base does not have. */
  private static long bytesOf(Result result, Result base) {
    return result.segments().files().values().stream()
        .filter(file -> !base.segments().files().containsKey(file.digest()))
        .mapToLong(file -> file.content().limit())
        .sum();
  }

  private static BlockChange block(List<Integer> baseBlocks, Member member) {
    return new BlockChange(baseBlocks, List.of("A", "B"), List.of(member));
  }

  private static ResultUpdate prepare(Result base, ResultDelta delta) {
    return ResultUpdate.prepare(base, delta, Threshold.DEFAULT);
  }
}
