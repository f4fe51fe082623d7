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

/** Owners that have one megabyte for their tasks. */
class OwnerHeapTest {
  private static final Tuning SMALL =
      new Tuning(Duration.ofMillis(50), 6000, Layout.FULL_HASH_BITS, 1, new ResultHeap(33 << 20));

  @TempDir Path folder;

  @Test
  void tooManyPairsFailTheRunAndLeaveTheHeapFreeForTheNext() throws InterruptedException {
    try (JoinRig rig = new JoinRig(folder, SMALL, List.of("a", "b"))) {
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

  private static List<String> words(int deed) {
    String stem = (deed < 0 ? "other" : "deed") + Math.abs(deed) + "x";
    return IntStream.range(0, 50).mapToObj(word -> stem + word).toList();
  }
}
