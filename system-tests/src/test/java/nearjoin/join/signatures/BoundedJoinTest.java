package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.SmallHeap;
import nearjoin.common.disk.Disk;
import nearjoin.common.json.Json;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.ResultHeap;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs whose records, tokens or pairs are more than a heap or a message holds at once. */
class BoundedJoinTest {
  private static final List<String> TWO = List.of("a", "b");
  private static final long TIGHT_HEAP = (32 << 20) + (160 << 10);

  @TempDir Path folder;

  @Test
  void anOfficeAnswersAboutMoreRecordsThanItsHeapHolds() throws Exception {
    SmallHeap.run(96, getClass(), "largeRecords", folder);
  }

  static void largeRecords(Path folder) {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      for (int i = 0; i < 600; i++) {
        write(rig, "a", i, 1, at -> deed(at) + " ".repeat(200_000));
      }
      write(rig, "b", 0, 600, BoundedJoinTest::deed);
      assertThat(pairsOfARun(rig)).isEqualTo(600);
    }
  }

  @Test
  void aRunWithTooManyPairsFailsAndNamesTheHeap() {
    // The pairs exceed this heap, and need under 33 MB, in however many pages they arrive.
    requireFailureInASmallHeap(TIGHT_HEAP, 4000, 33, BoundedJoinTest::deed);
  }

  @Test
  void fewerPairsFitThatHeap() {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      fill(rig, TIGHT_HEAP, 200, BoundedJoinTest::deed);
      assertThat(pairsOfARun(rig)).isEqualTo(200);
    }
  }

  @Test
  void aRunWithTooLargeAClusterFailsAndNamesTheHeap() {
    requireFailureInASmallHeap(
        33 << 20, 4000, 37, at -> deed(1) + " " + deed(2) + " " + Registry.word("own", at));
  }

  @Test
  void longIdsDoNotCountAgainstTheLeadersHeap() {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      fillWithLongIds(rig, 2000);
      assertThat(rig.runExactly().result().summary().pairs()).isEqualTo(2000);
    }
  }

  @Test
  void aLeaderWithAFullDiskWaitsForItAndDoesNotBlameTheHeap() {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      AtomicBoolean full = new AtomicBoolean(true);
      rig.disks.put(
          rig.leader(),
          new Disk() {
            @Override
            public FileChannel open(Path file, OpenOption... options) throws IOException {
              if (full.get() && file.getFileName().toString().startsWith("scratch-")) {
                throw new IOException("No space left on device");
              }
              return Disk.REAL.open(file, options);
            }
          });
      fillWithLongIds(rig, 3000);

      long run = rig.begin(false);
      rig.await("the leader waits for its disk", () -> rig.runs.diskFailures.get() > 10);
      full.set(false);

      assertThat(rig.awaitPublished(run).result().summary().pairs()).isEqualTo(3000);
    }
  }

  private static void fillWithLongIds(SignatureRig rig, int records) {
    rig.heap = new ResultHeap(33 << 20);
    for (String office : TWO) {
      rig.restart(office, _ -> {});
      for (int at = 0; at < records; at++) {
        rig.registry.put(office, "i".repeat(240) + at, List.of(deed(at).split(" ")));
      }
    }
  }

  private static void fill(
      SignatureRig rig, long heapBytes, int records, IntFunction<String> text) {
    rig.heap = new ResultHeap(heapBytes);
    rig.restart(rig.leader(), _ -> {});
    for (String office : TWO) {
      write(rig, office, 0, records, text);
    }
  }

  private void requireFailureInASmallHeap(
      long heapBytes, int records, int neededMb, IntFunction<String> text) {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      // An office that is taken for silent would split the findings, and lower the first figure.
      rig.bePatient();
      fill(rig, heapBytes, records, text);
      assertThatThrownBy(() -> pairsOfARun(rig))
          .rootCause()
          .hasMessageContaining("need at least " + neededMb + " MB of heap");
    }
  }

  @Test
  void wholeTokenSetsArriveInSeveralAnswers() {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      // The plan then knows none of the later words, so signatures cannot show which of them
      // differ.
      for (int i = 0; i < 1000; i++) {
        rig.registry.put(
            TWO.get(i % 2), "old" + i, Registry.words(Registry.word("old", i) + "x", 8));
      }
      rig.runExactly();
      for (int i = 0; i < 100; i++) {
        String deed = Registry.word("deed", i) + "x";
        for (String office : TWO) {
          // They differ in too many words for power sums.
          Stream<String> words =
              Stream.of(
                      Registry.words(deed, 1800),
                      Registry.words(office + deed, 200),
                      List.of(deed + "y".repeat(200_000)))
                  .flatMap(List::stream);
          rig.registry.put(office, deed, words.toList());
        }
      }
      AtomicInteger answers = new AtomicInteger();
      rig.network.intercept(
          (_, to, route) -> {
            answers.addAndGet(to.equals("b") && route.equals(SignatureRoutes.QUESTIONS) ? 1 : 0);
            return MemoryNetwork.Verdict.DELIVER;
          });

      assertThat(rig.runExactly().result().summary().pairs()).isEqualTo(100);
      // The owner has made room for words of usual length, so the long ones come singly.
      assertThat(answers.get()).isGreaterThanOrEqualTo(50);
    }
  }

  /** The long word is in the pivot, so the answers are small, and only their number shows it. */
  @Test
  void aBlocksMembersArriveInAnswersOfBoundedText() {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      write(rig, "a", 0, 100, _ -> deed(1) + " " + "y".repeat(200_000));
      write(rig, "b", 0, 25, _ -> deed(1) + " " + "y".repeat(200_000));
      AtomicInteger answers = new AtomicInteger();
      rig.network.intercept(
          (_, to, route) -> {
            answers.addAndGet(to.equals("a") && route.equals(SignatureRoutes.MEMBERS) ? 1 : 0);
            return MemoryNetwork.Verdict.DELIVER;
          });

      assertThat(pairsOfARun(rig)).isEqualTo(2500);
      // One for the pivot, and then 20 MB of text.
      assertThat(answers.get()).isGreaterThanOrEqualTo(4);
    }
  }

  /** All offices are asked at once, so only a bound on each round bounds the owner's heap. */
  @Test
  void officesShareTheOwnersHeapForTheirCrowdedRecords() {
    List<String> offices = IntStream.range(0, 24).mapToObj(at -> "office" + at).toList();
    try (SignatureRig rig = new SignatureRig(folder, offices, 1, 1)) {
      rig.heap = new ResultHeap(34 << 20);
      offices.forEach(office -> rig.restart(office, _ -> {}));
      String text = String.join(" ", Registry.words("deed", 800));
      offices.subList(0, 2).forEach(office -> write(rig, office, 0, 250, _ -> text));
      AtomicInteger rounds = new AtomicInteger();
      rig.network.intercept(
          (_, to, route) -> {
            rounds.addAndGet(to.equals("office1") && route.equals(SignatureRoutes.CROWDS) ? 1 : 0);
            return MemoryNetwork.Verdict.DELIVER;
          });
      offices.stream().skip(2).forEach(office -> write(rig, office, 0, 1, BoundedJoinTest::deed));

      assertThat(pairsOfARun(rig)).isGreaterThanOrEqualTo(250 * 250);
      // A tenth of the heap, among 24 offices, holds 18,000 of the 200,000 tokens of each step.
      assertThat(rounds.get()).isGreaterThanOrEqualTo(10);
    }
  }

  @Test
  void nothingIsKeptOfRewrittenRecordsWithoutTokens() throws IOException {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      TWO.forEach(office -> write(rig, office, 0, 1, BoundedJoinTest::deed));
      write(rig, "b", 1, 50_000, _ -> " ");
      assertThat(pairsOfARun(rig)).isEqualTo(1);
      long before = PathUtils.sizeOfDirectory(rig.work("b"));

      write(rig, "b", 1, 50_000, _ -> "  ");

      assertThat(pairsOfARun(rig)).isEqualTo(1);
      assertThat(PathUtils.sizeOfDirectory(rig.work("b"))).isLessThan(before + 10_000);
    }
  }

  @Test
  void anOfficesFilesDoNotGrowWithTheVersionsThatHaveDied() throws IOException {
    try (SignatureRig rig = new SignatureRig(folder, TWO, 1, 1)) {
      List<Long> sizes = new ArrayList<>();
      for (int night = 0; night < 12; night++) {
        int shift = 1000 * night;
        // The first ten never change, and all others do on every night.
        write(rig, "a", 0, 1000, at -> deed(at < 10 ? at : shift + at));
        write(rig, "b", 0, 20, at -> deed(at < 10 ? at : shift + at));
        rig.restart("a", _ -> {});
        assertThat(pairsOfARun(rig)).isEqualTo(20);
        sizes.add(PathUtils.sizeOfDirectory(rig.work("a").resolve("office")));
      }
      assertThat(sizes.getLast() - sizes.get(3)).isLessThan(4000);

      write(rig, "b", 20, 1, _ -> deed(0));
      assertThat(pairsOfARun(rig)).isEqualTo(21);
    }
  }

  private static long pairsOfARun(SignatureRig rig) {
    return rig.awaitPublished(rig.begin(false)).result().summary().pairs();
  }

  private static String deed(int number) {
    return String.join(" ", Registry.words(Registry.word("deed", number) + "x", 8));
  }

  private static void write(
      SignatureRig rig, String office, int from, int count, IntFunction<String> text) {
    rig.stores
        .get(office)
        .write(
            IntStream.range(from, from + count)
                .mapToObj(i -> new ValidRecord("r" + i, Json.bytes(Map.of("text", text.apply(i)))))
                .map(Change::put)
                .toList());
  }
}
