package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.order.Layout;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole join against brute force. */
@Timeout(120)
class JoinTest extends OneJoin {
  @ParameterizedTest
  @CsvSource({
    "1, 0.8, words, 58",
    "2, 0.8, words, 58",
    "3, 0.5, words, 58",
    "4, 0.6667, words, 58",
    "5, 0.9, words, 58",
    "6, 1, words, 58",
    "7, 0.05, words, 58",
    "8, 0.8, qgram:2, 58",
    "9, 0.7, qgram:3, 58",
    "10, 0.8, words, 8",
    "11, 0.8, words, 3",
    "12, 0.6, qgram:3, 6"
  })
  void everyNightEqualsBruteForce(int seed, String threshold, String tokeniser, int hashBits)
      throws InterruptedException {
    start(OFFICES, seed, hashBits);
    settings = new MatchSettings(Threshold.parse(threshold), tokeniser, List.of());
    sets.randomDay(500, 600);
    assertThat(runExactly()).isNotEmpty();
    for (int night = 1; night <= 3; night++) {
      sets.randomDay(40, 600);
      runExactly();
      assertThat(rig.notes).containsEntry("mode", "changes only");
    }
  }

  @Test
  void pairsOnTheThresholdAreInAndThoseJustUnderAreOut() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    sets.put("a", "007", words("p", 0, 31));
    sets.put("b", "007", words("p", 3, 35));
    sets.put("a", "7", words("q", 0, 4));
    sets.put("c", "7", List.of("q0", "q0", "Q1", "q2", "q3", "q4", "q4"));
    sets.put("a", "under", words("r", 0, 44));
    sets.put("b", "under", words("r", 5, 49));
    sets.put("a", "empty", List.of());
    sets.put("b", "empty", List.of());
    assertThat(runExactly()).containsExactly("a 007, b 007: 28/35", "a 7, c 7: 4/5");
  }

  @Test
  void oneOfficeOrNoRecordsGiveNoPairs() throws InterruptedException {
    start(List.of("a"), 1, Layout.FULL_HASH_BITS);
    assertThat(runExactly()).isEmpty();
    sets.randomDay(100, 100);
    assertThat(runExactly()).isEmpty();
  }

  @Test
  void recordsTooLongForPowerSumsAreComparedByTheirTokens() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    sets.put("a", "1", words("p", 0, 4500));
    sets.put("b", "1", words("p", 500, 5000));
    sets.put("c", "1", words("p", 501, 5001));
    assertThat(runExactly()).containsExactly("a 1, b 1: 4000/5000", "b 1, c 1: 4499/4501");
  }

  @ParameterizedTest
  @ValueSource(ints = {110, 240, 1000})
  void longRecordsThatMatchNothingStayAtHome(int size) throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    Random random = new Random(size);
    for (int night = 0; night < 3; night++) {
      for (int i = 0; i < (night == 0 ? 150 : 10); i++) {
        List<String> words = new ArrayList<>(words("w", 0, 3 * size));
        Collections.shuffle(words, random);
        int length = size + random.nextInt(size / 3);
        String id = String.valueOf(random.nextInt(40));
        sets.put(OFFICES.get(i % 5), id, words.subList(0, length));
        if (i % 5 == 0) {
          sets.put(
              "b", id + "-copy", words.subList(length / 7, length + random.nextInt(length / 8)));
        }
      }
      int matches = runExactly().size();
      assertThat(matches).isPositive();
      assertThat(rig.result.summary().blocks()).isZero();
      assertThat(Integer.parseInt(rig.notes.get("pairs_verified")))
          .isLessThanOrEqualTo(night == 0 ? 30 : 2);
    }
    assertThat(rig.notes).containsEntry("mode", "changes only");
  }

  /**
   * Only their sizes and names are of use, since wide sketches refute them. That takes 1 KB here,
   * and parity bits on the ladder would make it 15.
   */
  @Test
  void aNightAsksLongRecordsForNoLadderSketches() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    AtomicLong answeredBytes = new AtomicLong();
    for (String office : OFFICES) {
      rig.tamper(
          office,
          JoinRoutes.SKETCHES,
          answer -> {
            answeredBytes.addAndGet(answer.length);
            return answer;
          });
    }
    Random random = new Random(1);
    for (int records : List.of(1000, 15)) {
      for (int i = 0; i < records; i++) {
        IntStream words = random.ints(0, 600).distinct().limit(150 + random.nextInt(100));
        sets.put(OFFICES.get(i % 5), records + "-" + i, words.mapToObj(w -> "w" + w).toList());
      }
      sets.flush();
      answeredBytes.set(0);
      rig.run(settings);
    }
    assertThat(rig.notes).containsEntry("mode", "changes only");
    assertThat(answeredBytes.get()).isBetween(1L, 3000L);
  }

  /** In a record this short the parcel number is the whole prefix, so its key alone must do. */
  @Test
  void parcelNumbersThatShareKeysLoseNoPair() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    Random random = new Random(1);
    for (int night = 0; night < 3; night++) {
      for (int i = 0; i < (night == 0 ? 3000 : 100); i++) {
        int home = random.nextInt(2);
        String parcel = "010%d-%06d".formatted(home, random.nextInt(2000));
        String office = OFFICES.get(random.nextInt(60) == 0 ? 2 + random.nextInt(3) : home);
        sets.put(office, parcel, List.of(parcel, "lot", "of", "land"));
      }
      assertThat(runExactly()).hasSizeGreaterThan(10);
    }
    assertThat(rig.notes).containsEntry("mode", "changes only");
  }

  @Test
  void aChainStaysAListOfPairs() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    for (int link = 0; link < 300; link++) {
      sets.put(OFFICES.get(link % 5), "link" + link, words("c", 3 * link, 3 * link + 40));
    }
    assertThat(runExactly()).hasSize(299);
    assertThat(rig.result.summary().blocks()).isZero();
  }

  @Test
  void blocksGrowMergeAndShrink() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    sets.randomDay(400, 10_000);
    copies("left", 40, 0);
    copies("right", 40, 10);
    runExactly();
    int apart = rig.result.summary().blocks();
    copies("bridge", 15, 5);
    runExactly();
    assertThat(rig.result.summary().blocks()).isEqualTo(apart - 1);
    IntStream.range(0, 35).forEach(i -> sets.delete(OFFICES.get(i % 5), "left" + i));
    copies("late", 1, 0);
    runExactly();
    assertThat(rig.notes).containsEntry("mode", "changes only");
  }

  @Test
  void aNightWithNoChangesAsksNobody() throws InterruptedException {
    firstRun();
    long before = rig.network.bytesMoved();
    runExactly();
    assertThat(rig.network.bytesMoved()).isEqualTo(before);
    night();
    assertThat(rig.notes).containsEntry("shards_rebuilt", "0").containsEntry("offices_afresh", "0");
  }

  @Test
  void aSmallNightAsksForSketchesAndNamesInOneRound() throws InterruptedException {
    firstRun();
    List<Route> calls = new CopyOnWriteArrayList<>();
    rig.network.intercept(
        (_, _, route) -> {
          calls.add(route);
          return MemoryNetwork.Verdict.DELIVER;
        });
    night();
    assertThat(calls).doesNotContain(JoinRoutes.NAMES);
    assertThat(Collections.frequency(calls, JoinRoutes.SKETCHES))
        .isBetween(1, Collections.frequency(calls, JoinRoutes.CENSUS));
  }

  @Test
  void officesJoinAndRetire() throws InterruptedException {
    firstRun();
    rig.add("bb");
    night();
    rig.retire("c");
    sets.forget("c");
    night();
    assertThat(rig.notes).containsEntry("mode", "changes only");
    night();
  }

  @Test
  void theOrderIsRenewedWhenSettingsChangeOrRecordsTurnOver() throws InterruptedException {
    firstRun();
    settings = new MatchSettings(Threshold.parse("0.7"), "words", List.of());
    runExactly();
    assertThat(rig.notes.get("mode")).contains("settings");
    List<String> modes = new ArrayList<>();
    for (int night = 0; night < 12; night++) {
      sets.randomDay(100, 20);
      runExactly();
      modes.add(rig.notes.get("mode"));
    }
    assertThat(modes)
        .contains(
            "changes only",
            "from nothing: as many versions have died under the order as are alive");
  }

  @ParameterizedTest
  @CsvSource({"1, words", "2, words", "3, qgram:2"})
  void deadPostingsAreShedWithoutARenewal(int seed, String tokeniser) throws Exception {
    start(OFFICES, seed, Layout.FULL_HASH_BITS);
    settings = new MatchSettings(Threshold.DEFAULT, tokeniser, List.of());
    sets.randomDay(900, 1000);
    runExactly();
    long before = Files.size(settledProfiles(1));
    for (int run = 2; run <= 5; run++) {
      for (int id = 100 * run; id < 100 * run + 55; id++) {
        for (String office : OFFICES) {
          sets.delete(office, String.valueOf(id));
        }
      }
      sets.randomDay(20, 100);
      runExactly();
      assertThat(rig.notes)
          .containsEntry("mode", "changes only")
          .containsEntry("shards_rebuilt", "0");
    }
    assertThat(Files.size(settledProfiles(5))).isLessThan(before * 9 / 10);
  }

  @Test
  void postingPairsAreCountedAcrossOfficesAndNights() throws InterruptedException {
    start(OFFICES, 1, Layout.FULL_HASH_BITS);
    List.of("1", "2", "3").forEach(id -> sets.put("a", id, List.of("deed")));
    sets.put("b", "1", List.of("deed"));
    runExactly();
    assertThat(rig.notes).containsEntry("posting_pairs", "3");
    sets.put("c", "1", List.of("deed"));
    runExactly();
    assertThat(rig.notes).containsEntry("posting_pairs", "7").containsEntry("mode", "changes only");
  }

  @Test
  void nightsShareTheSettledIndexUntilTheRecentOneHasGrown() throws Exception {
    firstRun();
    List<Boolean> shared = new ArrayList<>();
    for (int run = 2; run <= 6; run++) {
      night();
      assertThat(rig.notes).containsEntry("mode", "changes only");
      shared.add(Files.isSameFile(settledProfiles(run - 1), settledProfiles(run)));
    }
    assertThat(shared).startsWith(true).contains(false);
  }

  private Path settledProfiles(int run) {
    long generation = Generation.of(run, 0, Generation.NONE).number();
    return rig.work("a").resolve("generation-" + generation + "/index/settled/profiles");
  }
}
