package nearjoin.verdicts;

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
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.Deltas;
import nearjoin.server.node.Review;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictReader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log refuses words here as it does when it replays them after their run has gone. */
class VerdictRescuerTest {
  private static final Verdict DISTINCT =
      new Verdict(Verdict.Finding.DISTINCT, "", "ada", Instant.EPOCH, 1, null);

  private LoneVoter voter;
  private RunSubjects judged;
  private int[] pair;

  @BeforeEach
  void publishANightAndARerun(@TempDir Path folder) throws Exception {
    voter = new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder);
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(1), List.of()));
    judged = voter.latest();
    pair = judged.result().clusters().get(1).records();
    publishAgain(1, true);
  }

  @Test
  void aCorrectionInTheSameSecondIsSavedAfterTheWordThatItReplaced() throws Exception {
    publishAgain(2, true);
    List<Verdict> words = List.of(DISTINCT, Review.duplicate("a slip"), Review.duplicate("mended"));
    words.forEach(this::refuseOnTheFirstRerun);

    new VerdictRescuer(voter.verdicts).rescue();

    assertThat(savedWords()).isEqualTo(words);
    assertThat(voter.log.read(LogState::displacedVerdicts).all()).isEmpty();
  }

  /** All voters of release 0.4.0 keep the same nights, so none has acknowledged this word. */
  @Test
  void aWordThatEveryVoterRefusesStaysRefused() throws Exception {
    publishAgain(2, false);
    refuseOnTheFirstRerun(DISTINCT);

    upgradeAll();

    assertThat(savedWords()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wordsThatSplitVotersTookInOneSecondLeaveThePairPendingUntilItIsJudged(boolean oddCorrects)
      throws Exception {
    Verdict slip = Review.duplicate("a slip");
    takeOnEachSide(oddCorrects ? DISTINCT : slip, oddCorrects ? slip : DISTINCT);
    assertThat(standing().ruling()).isEqualTo(Ruling.PERHAPS_DISTINCT);
    assertThat(savedWords()).containsExactlyInAnyOrder(DISTINCT, slip);

    new VerdictWriter(voter.verdicts, judged).put(pair, DISTINCT, VerdictWriter.ANY, "ada");
    assertThat(standing().verdict()).isEqualTo(DISTINCT);
  }

  @Test
  void wordsOfOneSecondThatAgreeLeaveNothingPending() throws Exception {
    takeOnEachSide(Review.duplicate("one"), Review.duplicate("other"));
    assertThat(standing().finding()).isEqualTo(Verdict.Finding.DUPLICATE);
  }

  @Test
  void aWordThatWasRefusedForItsRunHasLostNoRace() throws Exception {
    voter.log.append(onTheFirstRerun(DISTINCT));
    publishAgain(2, true);
    refuseOnTheFirstRerun(Review.duplicate("mended"));
    upgradeAll();
    assertThat(standing().ruling()).isEqualTo(Ruling.PERHAPS_DISTINCT);
  }

  @Test
  void aWordThatHasLostARaceStaysRefused() throws Exception {
    publishAgain(2, true);
    voter.log.append(onRun(4, DISTINCT));
    assertThatThrownBy(() -> voter.log.append(onRun(4, Review.duplicate("too late"))))
        .isInstanceOf(NearjoinException.class);
    upgradeAll();
    assertThat(savedWords()).containsExactly(DISTINCT);
  }

  private void takeOnEachSide(Verdict odd, Verdict common) throws InterruptedException {
    MemoryLog oddLog = voter.log.copy();
    oddLog.append(onTheFirstRerun(odd));
    voter.log.append(onTheFirstRerun(common));
    voter.log.read(
        state -> {
          state.keepVerdictsOf(oddLog.read(own -> own));
          return state;
        });
    upgradeAll();
  }

  private Standing standing() throws InterruptedException {
    return new VerdictReader(voter.verdicts, voter.verdicts.view(), judged).on(pair);
  }

  private void upgradeAll() throws InterruptedException {
    for (String office : voter.log.read(LogState::roster).members().keySet()) {
      voter.log.append(new Entry.NoteRelease(office, Release.THIS));
    }
    new VerdictRescuer(voter.verdicts).rescue();
  }

  private void publishAgain(int times, boolean rerun) {
    for (int run = 0; run < times; run++) {
      voter.logPublication(voter.begin(), judged.result().digest(), rerun);
    }
  }

  private void refuseOnTheFirstRerun(Verdict word) {
    assertThatThrownBy(() -> voter.log.append(onTheFirstRerun(word)))
        .isInstanceOf(NearjoinException.class);
  }

  private Entry onTheFirstRerun(Verdict word) {
    return onRun(2, word);
  }

  private Entry onRun(long run, Verdict word) {
    VerdictEvent event =
        VerdictEvent.on(judged.occurrence(pair), VerdictEvent.Kind.GIVEN, "ada", word.at(), word);
    JudgedResult result = new JudgedResult(run, judged.result().digest());
    return new Entry.AppendVerdicts(0, run, List.of(event.encode()), List.of(), result);
  }

  private List<Verdict> savedWords() throws InterruptedException {
    return voter.verdicts.view().history(judged.of(pair).key()).events().stream()
        .map(it -> it.event().verdict())
        .toList();
  }
}
