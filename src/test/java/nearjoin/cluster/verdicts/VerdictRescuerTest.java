package nearjoin.cluster.verdicts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.JudgedResult;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.Deltas;
import nearjoin.server.node.Review;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerdictRescuerTest {
  /** The log refuses the words, as it does when it replays them after their run has gone. */
  @Test
  void aCorrectionInTheSameSecondIsSavedAfterTheWordThatItReplaced(@TempDir Path folder)
      throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder);
    Deltas deltas = new Deltas(1);
    voter.publish(Deltas.adding(deltas.lonePairs(1), List.of()));
    RunSubjects judged = voter.latest();
    int[] pair = judged.result().clusters().get(1).records();
    Sighting sighting = judged.sighting(pair);
    for (int later = 0; later < 2; later++) {
      voter.publish(Deltas.adding(deltas.lonePairs(1), List.of()));
    }
    Verdict distinct = new Verdict(Verdict.Finding.DISTINCT, "", "ada", Instant.EPOCH, 1, null);
    List<Verdict> words = List.of(distinct, Review.duplicate("a slip"), Review.duplicate("mended"));
    for (Verdict word : words) {
      VerdictEvent event =
          VerdictEvent.on(sighting, VerdictEvent.Kind.GIVEN, "ada", word.at(), word);
      JudgedResult result = new JudgedResult(1, judged.result().digest());
      Entry entry = new Entry.AppendVerdicts(0, 1, List.of(event.encode()), List.of(), result);
      assertThatThrownBy(() -> voter.log.append(entry)).isInstanceOf(NearjoinException.class);
    }

    for (String office : voter.log.read(LogState::roster).members().keySet()) {
      voter.log.append(new Entry.NoteRelease(office, Release.THIS));
    }
    new VerdictRescuer(voter.verdicts).rescue();

    assertThat(voter.verdicts.view().history(judged.of(pair).key()).events())
        .extracting(it -> it.event().verdict())
        .isEqualTo(words);
    assertThat(voter.log.read(LogState::displacedVerdicts).all()).isEmpty();
  }
}
