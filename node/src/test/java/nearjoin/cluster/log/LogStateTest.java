package nearjoin.cluster.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.ByRole;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogStateTest {
  private static final Attempt FIRST = new Attempt(1, "a", 11);
  private static final Attempt RESUMED = new Attempt(1, "a", 22);

  private LogState state = new LogState();

  @BeforeEach
  void beginARun() {
    List<Member> members =
        List.of(new Member("a", "", "", true, true), new Member("b", "", "", false, true));
    apply(new Entry.Found(members, null, Settings.DEFAULT, 0));
    apply(new Entry.RequestRun("one", 0, 10));
    apply(new Entry.Begin(FIRST, false));
    apply(new Entry.LogCutoffs(FIRST, Map.of("a", at(5))));
  }

  @Test
  void onlyAReplacedStateMayGoBack() {
    byte[] backup = ControlCodec.encode(state);
    RisingNumbers earlier = RisingNumbers.of(state);
    apply(new Entry.Revoke("abc"));
    apply(new Entry.Revoke("def"));
    RisingNumbers later = RisingNumbers.of(state);
    assertThatThrownBy(() -> earlier.requireNoneBelow(later)).hasMessageContaining("went back");

    Reconciliation.Donor donor = new Reconciliation.Donor("a", 7);
    apply(new Entry.Reconcile(null));
    apply(new Entry.Reconcile(donor));
    Entry.Restore.partsOf(backup, 0).forEach(part -> apply(new Entry.Adopt(donor, part)));
    assertThat(state.roster().version()).isLessThan(later.rosterVersion());
  }

  @Test
  void theTokeniserIsRevisedOnlyOnceEveryMemberKnowsHow() {
    apply(new Entry.NoteRelease("a", Release.THIS));
    apply(new Entry.NoteRelease("b", new Release("0.5.0", Release.SECOND_VERSION)));
    Settings before = state.settings();
    assertThat(before.match().revision()).isZero();
    assertThat(new String(ControlCodec.encode(state.settings()), ISO_8859_1))
        .doesNotContain("revision");

    apply(new Entry.NoteRelease("b", Release.THIS));
    assertThat(state.settings()).isEqualTo(Settings.DEFAULT.inRevision(1));
    assertThat(state.runs().report(1).settings()).isEqualTo(before.match());
    apply(new Entry.RequestRun("two", 0, 10));
    assertThat(state.runs().report(2).settings()).isEqualTo(MatchSettings.DEFAULT.inRevision(1));
  }

  @Test
  void rolesAreReadAnewOnlyOnceNoMemberRunsTheReleaseBefore() {
    apply(new Entry.NoteRelease("a", Release.THIS));
    apply(new Entry.NoteRelease("b", new Release("0.6.0", Release.FOURTH_VERSION)));
    MatchSettings byRoles = MatchSettings.DEFAULT.withRoles(new ByRole(List.of()), null);
    MatchSettings before =
        byRoles.inRevision(state.settings().revisionAt(state.roster().clusterVersion()));
    assertThat(before.revision()).isEqualTo(MatchSettings.ROLES_REVISION);

    apply(new Entry.NoteRelease("b", Release.THIS));
    MatchSettings after =
        byRoles.inRevision(state.settings().revisionAt(state.roster().clusterVersion()));
    assertThat(after.makesTheTokensOf(before)).isFalse();
  }

  @Test
  void aCutoffIsLoggedOnceAndHoldsForEveryRetry() {
    apply(new Entry.Begin(RESUMED, false));
    apply(new Entry.LogCutoffs(RESUMED, Map.of("a", at(9), "b", at(2), "stranger", at(1))));
    assertThat(state.runs().report(1).cutoffs()).isEqualTo(Map.of("a", at(5), "b", at(2)));
    assertThat(state.position("a")).contains(at(5));
  }

  @Test
  void anErasureStaysOpenUntilEachTryHasEndedOrIsCoveredByOneThatHas() {
    List.of("a", "b").forEach(office -> apply(new Entry.NoteRelease(office, Release.THIS)));
    apply(new Entry.BeginErasure("a", "id", 0, 1L, List.of()));
    apply(new Entry.BeginErasure("a", "id", 0, 2L, List.of()));
    state = ControlCodec.decodeSnapshot(ControlCodec.encode(state));
    apply(new Entry.EndErasure("a", "id", 2L));
    assertThat(state.openErasures().tries("a", "id")).containsExactly(1L);
    assertThat(state.openErasures().any()).isTrue();

    apply(new Entry.BeginErasure("a", "id", 0, 3L, List.of(1L)));
    apply(new Entry.EndErasure("a", "id", 3L));
    assertThat(state.openErasures().any()).isFalse();
  }

  @Test
  void butAnyTryEndsItWhileAVoterMayRunTheLastRelease() {
    apply(new Entry.BeginErasure("a", "id", 0, 1L, List.of()));
    apply(new Entry.BeginErasure("a", "id", 0, 2L, List.of()));
    apply(new Entry.EndErasure("a", "id", 1L));
    assertThat(state.openErasures().any()).isFalse();
  }

  @Test
  void noRunIsPublishedWithAnOfficeLeftOut() {
    assertFails(ErrorCode.INTERNAL, "[b]", () -> apply(publish(FIRST)));
    assertThat(state.runs().latestComplete()).isEmpty();
  }

  @Test
  void aNewAttemptFencesTheOldAndKeepsItsDecisions() {
    apply(new Entry.LogCutoffs(FIRST, Map.of("b", at(2))));
    apply(new Entry.Decide(FIRST, "owners", new byte[] {7}));
    apply(new Entry.Begin(RESUMED, false));
    assertFails(ErrorCode.NOT_LEADER, "Run 1", () -> apply(publish(FIRST)));
    assertThat(state.runs().decision(RESUMED, "owners").orElseThrow()).containsExactly(7);
  }

  @Test
  void aFailedRunIsNeverPublishedAndAPublishedOneNeverFails() {
    apply(new Entry.LogCutoffs(FIRST, Map.of("b", at(2))));
    apply(new Entry.SaveFile(FIRST, "order", "of the failed run"));
    apply(new Entry.Fail(1, "late", 10));
    assertFails(ErrorCode.NOT_LEADER, "Run 1", () -> apply(publish(FIRST)));

    Attempt next = new Attempt(2, "a", 33);
    apply(new Entry.RequestRun("two", 0, 10));
    apply(new Entry.Begin(next, false));
    assertThat(state.runs().file(next, "order")).isEmpty();
    apply(new Entry.LogCutoffs(next, Map.of("a", at(5), "b", at(2))));
    apply(publish(next));
    apply(new Entry.Fail(2, "late", 10));
    assertThat(state.runs().latestComplete().orElseThrow().state())
        .isEqualTo(RunReport.State.COMPLETE);
  }

  @Test
  void aLossAfterAnOfficesCutoffFailsTheRun() {
    Position left = new Position(1, 3, 0, 0, 0);
    apply(
        new Entry.AcceptLoss(
            new AcceptedLoss("a", 1, 5, 3, "fire", 0), new BranchPosition(left, 7)));
    assertThat(state.runs().report(1).failure()).contains("loss at a");
    assertThat(state.position("a")).contains(left);
  }

  @Test
  void theQueueAndTheVerdictsHaveLimits() {
    for (int i = 1; i < 32; i++) {
      apply(new Entry.RequestRun("key" + i, 0, 10));
    }
    assertFails(ErrorCode.OVER_LIMIT, "32", () -> apply(new Entry.RequestRun("more", 0, 10)));
    assertFails(
        ErrorCode.OVER_LIMIT, "8192", () -> apply(new Entry.PutVerdict("key", "x".repeat(8193))));
    assertThat(state.verdicts()).isEmpty();
  }

  /** Through the stored forms of both entry and state, so every test covers snapshots too. */
  @Test
  void anInterimResultThatRestsOnTheCutoffOfAFailedRunIsPassedOver() {
    apply(new Entry.Fail(1, "It makes way.", 0));
    Attempt third = new Attempt(3, "a", 3);
    for (Attempt attempt : List.of(new Attempt(2, "a", 2), third)) {
      apply(new Entry.RequestRun("run " + attempt.run(), 0, 10));
      apply(new Entry.Begin(attempt, true));
      apply(new Entry.LogCutoffs(attempt, Map.of(attempt.run() == 2 ? "b" : "a", at(6))));
    }
    InterimResult facts =
        new InterimResult(
            3, "digest", 0, 0, new TreeMap<>(Map.of("b", 2L)), List.of("b"), new TreeMap<>());
    apply(new Entry.OfferInterim(third, facts));

    apply(new Entry.Fail(2, "The deadline passed.", 0));
    apply(new Entry.OfferInterim(third, facts));

    assertThat(state.runs().interim().orElseThrow().report().cutoffs()).containsKeys("a", "b");
  }

  private void apply(Entry entry) {
    state.apply(ControlCodec.decode(ControlCodec.encode(entry), Entry.class));
    state = ControlCodec.decode(ControlCodec.encode(state), LogState.class);
  }

  private static Position at(long sequence) {
    return new Position(0, sequence, -sequence, sequence, 10 * sequence);
  }

  private static Entry publish(Attempt attempt) {
    RunTraffic traffic = new RunTraffic(0, Map.of(), Map.of(), 0, 0, List.of(), 0);
    RunReport.Published facts =
        new RunReport.Published(0, 0, 0, 0, 0, 0, "digest", traffic, Map.of(), List.of());
    return new Entry.Publish(attempt, facts, new byte[0], List.of(), 1, false, 0);
  }
}
