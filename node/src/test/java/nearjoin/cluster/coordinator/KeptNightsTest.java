package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.log.Schedule;
import nearjoin.cluster.log.Settings;
import nearjoin.records.store.Positions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which runs are nights, and which are kept, as a leader asks for them under its clock. */
class KeptNightsTest {
  private static final Schedule AT_TWO = new Schedule("02:00", "UTC");

  private Duration elapsed = Duration.ZERO;
  private final NightlyRequest nights = new NightlyRequest(() -> elapsed.toNanos());
  private LogState state = new LogState();

  @Test
  void rerunsNeitherEvictANightNorBecomeTheBase() {
    found(AT_TWO);
    assertThat(runAtHour(2).base()).isZero();
    assertThat(runAtHour(26).base()).isEqualTo(1);
    for (int hour = 33; hour < 37; hour++) {
      assertThat(runAtHour(hour).base()).isEqualTo(1);
    }
    assertThat(kept()).containsExactly(1L, 2L, 5L, 6L);

    assertThat(runAtHour(50).base()).as("what the reruns found is still new").isEqualTo(2);
    assertThat(kept()).containsExactly(2L, 5L, 6L, 7L);
    assertThat(runAtHour(83).base()).as("a run by hand after a missed night").isEqualTo(7);
    assertThat(kept()).containsExactly(7L, 8L);
  }

  @Test
  void aStartThatIsAskedForAgainBeforeItsEntryIsAppliedBeginsOneNight() {
    found(AT_TWO);
    runAtHour(2);
    Instant start = Instant.EPOCH.plus(Duration.ofHours(26));
    Instant later = start.plusSeconds(61);
    Entry timedOut = nights.dueAt(start, state).orElseThrow();
    Entry repeated = nights.dueAt(later, state).orElseThrow();

    apply(timedOut);
    apply(repeated);

    assertThat(state.runs().unfinished()).hasSize(1);
    assertThat(runAtHour(27).base()).isEqualTo(1);
    assertThat(runAtHour(50).base()).isEqualTo(2);
  }

  @Test
  void aStartThatWasMovedToEarlierTodayBeginsNoNight() {
    found(AT_TWO);
    runAtHour(2);
    runAtHour(26);
    Settings later = new Settings(Settings.DEFAULT.match(), new Schedule("03:00", "UTC"), 2, 60);
    apply(new Entry.ChangeSettings(null, later, Duration.ofHours(33).toMillis()));

    assertThat(runAtHour(34).base()).isEqualTo(1);
    assertThat(kept()).containsExactly(1L, 2L, 3L);
    assertThat(runAtHour(51).base()).isEqualTo(2);
  }

  @Test
  void aNightThatWaitsWhileTheStartIsMovedStaysANight() {
    found(AT_TWO);
    runAtHour(2);
    runAtHour(26);
    askIfDue(Duration.ofHours(50).toMillis());
    Settings later = new Settings(Settings.DEFAULT.match(), new Schedule("23:00", "UTC"), 2, 60);
    apply(new Entry.ChangeSettings(null, later, Duration.ofHours(57).toMillis()));

    // The oldest open run is the one that completes.
    assertThat(runAtHour(58).base()).isEqualTo(2);
    assertThat(kept()).containsExactly(2L, 3L);
  }

  @Test
  void aLatestRunThatASnapshotOfRelease040DoesNotKeepIsNoticed() {
    found(AT_TWO);
    runAtHour(2);
    runAtHour(3);
    assertThat(state.runs().evictedLatest()).isEmpty();

    ObjectNode snapshot = ControlCodec.decode(ControlCodec.encode(state), ObjectNode.class);
    snapshot.withObject("/runs").putArray("kept").add(1);
    state = ControlCodec.decodeSnapshot(ControlCodec.encode(snapshot));

    assertThat(state.runs().evictedLatest()).map(RunReport::run).contains(2L);
  }

  @Test
  void aRunThatASlowClockDatesBeforeTheLastNightIsARerun() {
    found(AT_TWO);
    runAtHour(2);
    runAtHour(26);

    assertThat(runAtHour(25).base()).isEqualTo(1);
    assertThat(kept()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aRunThatAFastClockDatesAfterTheNextStartIsARerun() {
    found(AT_TWO);
    runAtHour(2);
    runAtHour(26);

    assertThat(runDated(Duration.ofHours(80).toMillis()).base()).isEqualTo(1);
    assertThat(kept()).containsExactly(1L, 2L, 3L);
    assertThat(runAtHour(50).base()).as("what it found is still new").isEqualTo(2);
  }

  @Test
  void aScheduledRunOfASlowClockIsARerunAndSoIsTheRightDatesSecond() {
    found(AT_TWO);
    scheduledOnDay(10);
    scheduledOnDay(11);

    assertThat(scheduledOnDay(4).base()).isEqualTo(1);
    assertThat(scheduledOnDay(11).base()).isEqualTo(1);
    assertThat(kept()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(scheduledOnDay(12).base()).isEqualTo(2);
  }

  @Test
  void aSlowClockThatRepeatsAKeptNightMakesARerun() {
    found(AT_TWO);
    apply(new Entry.ChangeSettings(null, new Settings(Settings.DEFAULT.match(), AT_TWO, 3, 60), 0));
    scheduledOnDay(10);
    scheduledOnDay(11);
    scheduledOnDay(12);

    assertThat(scheduledOnDay(11).base()).isEqualTo(2);
    assertThat(scheduledOnDay(12).base()).isEqualTo(2);
    assertThat(kept()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void aClockThatIsAsSlowOnTheNextDayMakesRerunsAgain() {
    found(AT_TWO);
    List.of(10, 11, 4, 11, 12).forEach(this::scheduledOnDay);

    assertThat(scheduledOnDay(5).base()).isEqualTo(2);
    assertThat(scheduledOnDay(12).base()).isEqualTo(2);
    assertThat(kept()).containsExactly(2L, 5L, 6L, 7L);
  }

  @Test
  void aClockThatStaysSlowPastAStartEvictsNoNight() {
    found(AT_TWO);
    List.of(10, 11, 4, 5, 11).forEach(this::scheduledOnDay);

    assertThat(kept()).contains(1L, 2L);
  }

  @Test
  void puttingClocksRightAfterTwoSlowDaysBeginsNoExtraNight() {
    found(AT_TWO);
    apply(new Entry.ChangeSettings(null, new Settings(Settings.DEFAULT.match(), AT_TWO, 3, 60), 0));
    List.of(10, 11, 4).forEach(this::scheduledOnDay);
    elapsed = Duration.ofDays(1);
    scheduledOnDay(5);
    elapsed = Duration.ofDays(2);
    List.of(6, 13).forEach(this::scheduledOnDay);

    assertThat(kept()).contains(1L, 2L);
    elapsed = Duration.ofDays(3);
    assertThat(scheduledOnDay(14).base()).as("the night of the slow clocks").isEqualTo(5);
    assertThat(kept()).contains(2L, 5L).doesNotContain(1L);
  }

  @Test
  void aSlowClockThatLandsOnAMissedNightEvictsNoNight() {
    found(AT_TWO);
    List.of(10, 12, 11, 12).forEach(this::scheduledOnDay);

    assertThat(kept()).contains(1L, 2L);
  }

  @Test
  void aSlowClockMakesNoNightOfAStartThatWasMovedToLater() {
    found(AT_TWO);
    List.of(10, 11).forEach(this::scheduledOnDay);
    Settings later = new Settings(Settings.DEFAULT.match(), new Schedule("03:00", "UTC"), 2, 60);
    long noon = Duration.ofDays(11).plusHours(12).toMillis();
    apply(new Entry.ChangeSettings(null, later, noon));

    for (long at : List.of(noon - Duration.ofDays(5).toMillis(), noon)) {
      askIfDue(at);
      assertThat(completeOldest(at).base()).isEqualTo(1);
    }
    assertThat(kept()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aRunByHandTakesThePlaceOfANightThatFailed() {
    found(AT_TWO);
    runAtHour(2);
    askIfDue(Duration.ofHours(26).toMillis());
    apply(new Entry.Fail(2, "cancelled", 0));

    assertThat(runAtHour(30).base()).isEqualTo(1);
    assertThat(runAtHour(31).base()).as("its rerun").isEqualTo(1);
    assertThat(runAtHour(50).base()).isEqualTo(3);
  }

  @Test
  void oneNightOfFastClocksEvictsNoNightAndIsFollowedWithinTwoDays() {
    found(AT_TWO);
    List.of(10, 375, 11).forEach(this::scheduledOnDay);

    elapsed = Duration.ofDays(1);
    assertThat(scheduledOnDay(12).base()).isEqualTo(1);
    assertThat(kept()).contains(1L, 2L);
    elapsed = Duration.ofDays(2);
    assertThat(scheduledOnDay(13).base()).isEqualTo(2);
    assertThat(scheduledOnDay(14).base()).isEqualTo(5);
  }

  @Test
  void nightsGoOnAfterAllClocksWereFast() {
    found(AT_TWO);
    List.of(375, 376, 12).forEach(this::scheduledOnDay);

    elapsed = Duration.ofDays(1);
    assertThat(scheduledOnDay(13).base()).as("what run 3 found is still new").isEqualTo(1);
    elapsed = Duration.ofDays(2);
    assertThat(scheduledOnDay(14).base()).isEqualTo(2);
    assertThat(scheduledOnDay(15).base()).isEqualTo(5);
  }

  @Test
  void theOldestRerunsGoWhateverTheirNumbers() {
    found(AT_TWO);
    runAtHour(2);
    runAtHour(3);
    for (long run = 3; run < 70; run++) {
      runAtHour(3);
      assertThat(kept()).containsExactly(1L, run - 1, run);
    }
  }

  @Test
  void withoutAScheduleEveryRunIsANight() {
    found(null);
    for (int run = 1; run <= 4; run++) {
      assertThat(runAtHour(9).base()).isEqualTo(run - 1);
    }
    assertThat(kept()).containsExactly(3L, 4L);
  }

  private void found(@Nullable Schedule nightly) {
    Settings settings = new Settings(Settings.DEFAULT.match(), nightly, 2, 60);
    apply(new Entry.Found(List.of(new Member("a", "", "", true, true)), null, settings, 0));
    apply(new Entry.NoteRelease("a", Release.THIS));
  }

  /** The schedule's run if one is due or waiting, and else one by hand. */
  private RunReport runAtHour(int hour) {
    long at = Duration.ofHours(hour).toMillis();
    askIfDue(at);
    return state.runs().unfinished().isEmpty() ? runDated(at) : completeOldest(at);
  }

  private RunReport runDated(long at) {
    apply(new Entry.RequestRun(UUID.randomUUID().toString(), at, at + 1));
    return completeOldest(at);
  }

  /** Where the leader sees that the date has had its run, this is one by hand. */
  private RunReport scheduledOnDay(int day) {
    return runAtHour(day * 24 + 2);
  }

  private void askIfDue(long atMillis) {
    // No clock shows the same time twice.
    Instant now = Instant.ofEpochMilli(atMillis + state.runs().newest(100).size());
    nights.dueAt(now, state).ifPresent(this::apply);
  }

  private RunReport completeOldest(long at) {
    RunReport run = state.runs().unfinished().getFirst();
    Attempt attempt = new Attempt(run.run(), "a", 1);
    apply(new Entry.Begin(attempt, false));
    apply(new Entry.LogCutoffs(attempt, Map.of("a", Positions.START)));
    boolean rerun = state.isRerun(run);
    RunTraffic traffic = new RunTraffic(0, Map.of(), Map.of(), 0, 0, List.of(), 0);
    RunReport.Published facts =
        new RunReport.Published(0, 0, 0, 0, 0, 0, "digest", traffic, Map.of(), List.of());
    apply(new Entry.Publish(attempt, facts, new byte[0], List.of(), at, rerun, 0));
    return state.runs().report(run.run());
  }

  private List<Long> kept() {
    return state.runs().kept().stream().map(RunReport::run).toList();
  }

  private void apply(Entry entry) {
    state.apply(entry);
    state = ControlCodec.decode(ControlCodec.encode(state), LogState.class);
  }
}
