package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RecoveryProtocolTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final PeerLogStatus EMPTY = follower(0, LogPosition.NONE);

  private final RecoveryProtocol recovery = new RecoveryProtocol();

  @Test
  void aMajorityIsNotEnoughToHearFrom() {
    assertThat(hearTwice(Map.of("a", EMPTY, "b", EMPTY))).contains("it has not heard from c");
    assertThat(recovery.floor()).isEmpty();
  }

  @Test
  void theNewestLogSaysWhoTheVotersAre() {
    PeerLogStatus newer =
        new PeerLogStatus(
            2, new LogPosition(2, 9), List.of("a", "b", "d"), false, false, false, List.of(), 0);
    assertThat(hearTwice(Map.of("a", EMPTY, "b", newer, "c", EMPTY)))
        .contains("it has not heard from d");
    assertThat(recovery.floor()).isEmpty();
  }

  @Test
  void aVoterActsAsIfItHeldTheHighestTermAndTheLongestLog() {
    LogPosition longest = new LogPosition(3, 20);
    PeerLogStatus candidate = follower(5, new LogPosition(2, 30));
    hearTwice(Map.of("a", EMPTY, "b", follower(3, longest), "c", candidate));

    RecoveryProtocol.Floor floor = recovery.floor().orElseThrow();
    assertThat(floor.allowsVote(6, false, longest)).isTrue();
    assertThat(floor.allowsVote(5, false, longest)).as("a term it may have voted in").isFalse();
    assertThat(floor.allowsVote(6, false, candidate.last())).as("an older log").isFalse();
    assertThat(floor.allowsVote(3, true, longest)).as("a pre-vote").isTrue();
    assertThat(floor.term()).isEqualTo(5);
  }

  @Test
  void aFloorThatNobodyReachesAnyMoreIsLoweredUnlessItWasCommitted() {
    PeerLogStatus holder = follower(1, new LogPosition(1, 4));
    hearTwice(Map.of("a", EMPTY, "b", holder, "c", follower(1, new LogPosition(1, 3))));
    hearTwice(Map.of("a", EMPTY, "c", EMPTY));
    assertThat(recovery.floor())
        .as("b is only absent")
        .contains(new RecoveryProtocol.Floor(1, holder.last()));

    Map<String, PeerLogStatus> afterTheLoss = Map.of("a", EMPTY, "b", EMPTY, "c", EMPTY);
    hearTwice(afterTheLoss);
    assertThat(recovery.floor()).contains(new RecoveryProtocol.Floor(1, EMPTY.last()));

    recovery.committed(holder.last());
    hearTwice(afterTheLoss);
    assertThat(recovery.floor()).contains(new RecoveryProtocol.Floor(1, holder.last()));
  }

  @Test
  void damageToMostLogsWaitsForAnOperatorWhoseTrustStillKeepsTheBestLog() {
    PeerLogStatus lost =
        new PeerLogStatus(0, LogPosition.NONE, VOTERS, false, true, false, List.of(), 0);
    PeerLogStatus intact = follower(2, new LogPosition(2, 9));
    Map<String, PeerLogStatus> statuses = Map.of("a", lost, "b", lost, "c", intact);
    assertThat(hearTwice(statuses)).isPresent();
    assertThat(recovery.floor()).isEmpty();

    recovery.trust();
    hearTwice(statuses);
    assertThat(recovery.floor()).contains(new RecoveryProtocol.Floor(2, intact.last()));
  }

  @Test
  void oneRoundIsNotEnough() {
    assertThat(recovery.heard(Map.of("a", EMPTY, "b", EMPTY, "c", EMPTY))).isEmpty();
    assertThat(recovery.floor()).isEmpty();
  }

  @Test
  void noVoterAtAllMayAnswer() {
    assertThat(hearTwice(Map.of())).contains("it has not heard from any voter");
    recovery.trust();
    assertThat(hearTwice(Map.of())).isPresent();
    assertThat(recovery.floor()).isEmpty();
  }

  @Test
  void aVoterThatCannotBeElectedCountsOnlyWhileItLeads() {
    PeerLogStatus old = follower(1, new LogPosition(1, 4));
    LogPosition longer = new LogPosition(1, 5);
    recovery.heard(Map.of("a", old, "b", old, "c", old, "d", newcomer(longer, true)));
    Map<String, PeerLogStatus> deposed =
        Map.of("a", old, "b", old, "c", old, "d", newcomer(longer, false));

    recovery.heard(deposed);
    assertThat(recovery.floor())
        .as("it may have committed after the others answered")
        .contains(new RecoveryProtocol.Floor(1, longer));
    recovery.heard(deposed);
    assertThat(recovery.floor()).contains(new RecoveryProtocol.Floor(1, old.last()));
  }

  @Test
  void emptyDisksNeverOutvoteTheOnlyLog() {
    LogPosition only = new LogPosition(1, 5);
    Map<String, PeerLogStatus> statuses =
        Map.of("a", EMPTY, "b", EMPTY, "c", EMPTY, "d", newcomer(only, false));
    assertThat(hearTwice(statuses)).get().asString().contains("most voters have lost");
    assertThat(recovery.floor()).isEmpty();

    recovery.trust();
    hearTwice(statuses);
    assertThat(recovery.floor()).contains(new RecoveryProtocol.Floor(1, only));
  }

  /**
   * The newcomer f stands in term 2 with a's vote. Then a and b lose their disks, and no log that
   * is left names f.
   */
  @Test
  void theFloorCoversAVoteForANewcomerThatOnlyLostDisksNamed() {
    List<String> five = List.of("a", "b", "c", "d", "e");
    LogPosition last = new LogPosition(1, 4);
    PeerLogStatus lost =
        new PeerLogStatus(0, LogPosition.NONE, five, false, false, false, List.of(), 0);
    PeerLogStatus old = new PeerLogStatus(1, last, five, false, false, false, List.of(), 0);
    hearTwice(Map.of("a", lost, "b", lost, "c", old, "d", old, "e", old));
    boolean votesAgain = recovery.floor().filter(it -> it.allowsVote(2, false, last)).isPresent();

    assertThat(votesAgain).isFalse();
    assertThat(recovery.term()).as("above any later election too").isGreaterThan(100);
  }

  @Test
  void twoLostDisksOfFiveUnseatNoLeaderOfTheHighestTerm() {
    List<String> five = List.of("a", "b", "c", "d", "e");
    LogPosition last = new LogPosition(1, 4);
    PeerLogStatus lost =
        new PeerLogStatus(0, LogPosition.NONE, five, false, false, false, List.of(), 0);
    PeerLogStatus leader = new PeerLogStatus(1, last, five, true, false, false, List.of(), 0);
    PeerLogStatus behind = new PeerLogStatus(1, last, five, false, false, false, List.of(), 0);
    PeerLogStatus ahead = new PeerLogStatus(2, last, five, false, false, false, List.of(), 0);

    hearTwice(Map.of("a", lost, "b", lost, "c", leader, "d", behind, "e", behind));
    assertThat(recovery.term()).isEqualTo(1);

    recovery.trust();
    hearTwice(Map.of("a", lost, "b", lost, "c", leader, "d", behind, "e", ahead));
    assertThat(recovery.term()).as("under a deposed leader").isGreaterThan(100);
  }

  @Test
  void fiveFoundersSkipNoTermsBeyondTheirEpoch() {
    List<String> five = List.of("a", "b", "c", "d", "e");
    long first = Epochs.firstTerm(9);
    PeerLogStatus empty =
        new PeerLogStatus(first, LogPosition.NONE, five, false, false, false, List.of(), 9);

    hearTwice(Map.of("a", empty, "b", empty, "c", empty, "d", empty, "e", empty));

    assertThat(recovery.term()).isEqualTo(first);
  }

  private Optional<String> hearTwice(Map<String, PeerLogStatus> statuses) {
    recovery.heard(statuses);
    return recovery.heard(statuses);
  }

  private static PeerLogStatus follower(long term, LogPosition last) {
    return new PeerLogStatus(term, last, VOTERS, false, false, false, List.of(), 0);
  }

  private static PeerLogStatus newcomer(LogPosition last, boolean leads) {
    return new PeerLogStatus(
        last.term(), last, List.of("a", "b", "c", "d"), leads, false, true, List.of(), 0);
  }
}
