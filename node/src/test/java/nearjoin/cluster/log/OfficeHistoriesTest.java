package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import org.junit.jupiter.api.Test;

class OfficeHistoriesTest {
  @Test
  void aBranchIsLoggedOnlyOnceNoVoterWouldDropIt() {
    LogState sent = stateAt(Release.SECOND_VERSION);
    LogState dropped = stateAt(Release.SECOND_VERSION);

    report(sent, 5, 7);
    report(dropped, 5, Branch.NONE);

    assertThat(ControlCodec.encode(sent)).isEqualTo(ControlCodec.encode(dropped));
  }

  @Test
  void startsWithoutAWriteDoNotPushOutTheBranchesThatLedToThePosition() {
    LogState state = stateAt(Release.THIRD_VERSION);
    for (long id = 1; id <= 100; id++) {
      tell(state, id, id - 1);
      report(state, id, id);
    }
    for (long id = 101; id <= 200; id++) {
      tell(state, id, 100);
    }

    assertThat(state.histories().branches("b").all())
        .extracting(Branch::id)
        .containsAll(LongStream.rangeClosed(69, 100).boxed().toList())
        .endsWith(199L, 200L)
        .hasSize(40);
  }

  @Test
  void aRestoreKeepsTheBranchesOfBothLogsAndAnEarlierPositionInAnotherBranch() {
    LogState saved = stateAt(Release.THIRD_VERSION);
    tell(saved, 1, Branch.NONE);
    report(saved, 9, 1);
    LogState state = stateAt(Release.THIRD_VERSION);
    tell(state, 2, Branch.NONE);
    report(state, 3, 2);

    Entry.Restore.partsOf(ControlCodec.encode(saved), 1000).forEach(state::apply);

    assertThat(state.histories().mustPass("b"))
        .extracting(BranchPosition::branch)
        .containsExactly(1L, 2L);
    assertThat(state.histories().branches("b").all()).extracting(Branch::id).contains(1L, 2L);
  }

  @Test
  void aRestoreBetweenTwoForgottenLossesTakesNeither() {
    LogState state = stateAt(Release.THIRD_VERSION);
    byte[] backup = ControlCodec.encode(state);
    AcceptedLoss first = new AcceptedLoss("b", 1, 5, 3, "Fire", 0);
    AcceptedLoss second = new AcceptedLoss("b", 2, 9, 7, "Flood", 0);

    state.apply(new Entry.AcceptLoss(first, BranchPosition.of(1, 3, 0, Branch.NONE)));
    Entry.Restore.partsOf(backup, 1000).forEach(state::apply);
    state.apply(new Entry.AcceptLoss(second, BranchPosition.of(2, 7, 77, 1), List.of(first)));

    assertThat(state.losses()).containsExactly(first, second);
  }

  private static LogState stateAt(int version) {
    LogState state = new LogState();
    state.apply(new Entry.PutMember(new Member("b", "127.0.0.1:1", "", true, true)));
    state.apply(new Entry.NoteRelease("b", new Release("any", version)));
    return state;
  }

  private static void tell(LogState state, long id, long parent) {
    state.apply(new Entry.NoteBranches("b", List.of(new Branch(id, parent, parent, 0, parent))));
  }

  private static void report(LogState state, long sequence, long branch) {
    Position position = new Position(0, sequence, sequence, 1, 1);
    state.apply(new Entry.ReportPositions(Map.of("b", position), null, null, Map.of("b", branch)));
  }
}
