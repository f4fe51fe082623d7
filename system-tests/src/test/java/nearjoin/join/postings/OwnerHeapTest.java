package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.Layout;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs that are large for the heap. An idle node is taken to hold 32 MB of it. */
class OwnerHeapTest {
  @TempDir Path folder;

  @Test
  void tooManyPairsFailTheRunAndLeaveTheHeapFreeForTheNext() throws InterruptedException {
    try (JoinRig rig = withHeapOf(33)) {
      Sets sets = new Sets(rig, 1);
      for (int deed = 0; deed < 1500; deed++) {
        sets.put("a", "deed" + deed, words(deed));
        sets.put("b", "deed" + deed, words(deed));
      }
      sets.flush();

      assertThatThrownBy(() -> rig.run(MatchSettings.DEFAULT))
          .isInstanceOfSatisfying(
              NearjoinException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVER_LIMIT))
          .hasMessageContaining("MB of heap for this run, and has 33 MB");

      for (int deed = 100; deed < 1500; deed++) {
        sets.put("b", "deed" + deed, words(-deed));
      }
      sets.flush();
      assertThat(rig.run(MatchSettings.DEFAULT).summary().pairs()).isEqualTo(100);
    }
  }

  @Test
  void aJudgeFetchesTheWordsOfLongRecordsInParts() throws InterruptedException {
    try (JoinRig rig = withHeapOf(80)) {
      Sets sets = new Sets(rig, 1);
      for (int deed = 0; deed < 120; deed++) {
        String stem = "deed" + deed + "x";
        List<String> words = IntStream.range(0, 3000).mapToObj(word -> stem + word).toList();
        sets.put("a", stem, words);
        sets.put("b", stem, words.subList(1, words.size()));
      }
      sets.flush();

      assertThat(rig.run(MatchSettings.DEFAULT).summary().pairs()).isEqualTo(120);
    }
  }

  @Test
  void theLeaderCountsTheWordsOfItsBlocks() {
    try (JoinRig rig = withHeapOf(33)) {
      Sets sets = new Sets(rig, 1);
      for (int deed = 0; deed < 8; deed++) {
        List<String> word = List.of("deed" + deed + "y".repeat(100_000));
        for (int copy = 0; copy < 24; copy++) {
          sets.put(copy % 2 == 0 ? "a" : "b", deed + "-" + copy, word);
        }
      }
      sets.flush();

      assertThatThrownBy(() -> rig.run(MatchSettings.DEFAULT))
          .hasMessageContaining("The run's clusters need at least");
    }
  }

  @Test
  void theLeaderCountsLongIds() {
    try (JoinRig rig = withHeapOf(33)) {
      Sets sets = new Sets(rig, 1);
      for (int deed = 0; deed < 1200; deed++) {
        for (String office : List.of("a", "b")) {
          sets.put(office, "i".repeat(240) + deed, List.of("deed" + deed + "x"));
        }
      }
      sets.flush();

      assertThatThrownBy(() -> rig.run(MatchSettings.DEFAULT))
          .hasMessageContaining("The run's pairs and clusters need at least");
    }
  }

  private JoinRig withHeapOf(int megabytes) {
    ResultHeap heap = new ResultHeap((long) megabytes << 20);
    return new JoinRig(
        folder,
        new Tuning(Duration.ofMillis(200), 6000, Layout.FULL_HASH_BITS, 1, heap),
        List.of("a", "b"));
  }

  private static List<String> words(int deed) {
    String stem = (deed < 0 ? "other" : "deed") + Math.abs(deed) + "x";
    return IntStream.range(0, 50).mapToObj(word -> stem + word).toList();
  }
}
