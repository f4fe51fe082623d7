package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.json.Json;
import nearjoin.entities.Link;
import nearjoin.entities.RecordName;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the run log says of nights and rules does not change when the cluster's version rises. */
class UpgradedAnswersTest {
  private static final String NIGHT = "night 2027-01-09T02:00Z[UTC] at 2027-01-09T02:00:01Z";

  private LogState state = new LogState();

  @BeforeEach
  void completeARunUnderTheSecondVersion() {
    Settings nightly = new Settings(MatchSettings.DEFAULT, new Schedule("02:00", "UTC"), 7, 3600);
    apply(new Entry.Found(List.of(new Member("a", "", "", true, true)), null, nightly, 0));
    upgradeTo(Release.SECOND_VERSION);
    complete(request("first"));
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void aNightOfTheSecondVersionAwaitsItsResult(boolean fails, boolean upgraded) {
    apply(new Entry.RequestNight(1, new Entry.RequestRun(NIGHT, 0, 10)));
    if (fails) {
      apply(new Entry.Fail(2, "cancelled", 0));
    }
    if (upgraded) {
      upgradeTo(Release.FOURTH_VERSION);
    }
    RunReport result = fails ? request("by hand") : state.runs().report(2);
    assertThat(state.isRerun(result)).isFalse();

    complete(result);
    assertThat(state.isRerun(request("night shift at noon"))).isTrue();
  }

  @Test
  void aRevisionOfTheTokeniserIsNoChangeOfRules() {
    upgradeTo(Release.THIRD_VERSION);
    complete(request("second"));
    complete(request("third"));
    assertOnlyTheRevisionDiffers();
    assertThat(Json.MAPPER.valueToTree(state.ruleTimeline()).findValuesAsText("others"))
        .as("stored as voters of the third version do")
        .hasSize(2)
        .doesNotHaveDuplicates();

    upgradeTo(Release.FOURTH_VERSION);
    complete(request("fourth"));
    assertOnlyTheRevisionDiffers();
    assertThat(state.ruleTimeline().periods(new RunStateMachine()))
        .as("once the runs are forgotten")
        .isEqualTo(state.rulePeriods());
  }

  @Test
  void aLinkOfTheThirdVersionHasNoCondition() {
    upgradeTo(Release.THIRD_VERSION);
    apply(new Entry.ReplaceEntities(0, new TreeMap<>(), null, 0, null));
    Link link =
        new Link(
            Link.Ends.of(new RecordName("a", "1"), new RecordName("a", "2")),
            "ada",
            Instant.EPOCH,
            "",
            Link.State.WAITING);
    byte[] stored = ControlCodec.encode(new Entry.PutLink(link.encode(), null, 0));

    apply(ControlCodec.decode(stored, Entry.class));
    apply(ControlCodec.decode(stored, Entry.class));

    assertThat(state.entityLog().waitingLinks()).containsExactly(link, link);
    assertThat(new Entry.PutLink(link.encode(), 1L, 2).sinceVersion())
        .isEqualTo(Release.FOURTH_VERSION);
  }

  private void assertOnlyTheRevisionDiffers() {
    List<RuleTimeline.Period> periods = state.rulePeriods();
    assertThat(periods)
        .extracting(RuleTimeline.Period::rules)
        .containsOnly(periods.getFirst().rules());
    assertThat(periods)
        .extracting(it -> it.revisionOf(it.rules().getFirst()))
        .startsWith(0, 1)
        .doesNotHaveDuplicates();
  }

  private void upgradeTo(int version) {
    apply(new Entry.NoteRelease("a", new Release("any", version)));
  }

  private RunReport request(String key) {
    apply(new Entry.RequestRun(key, 0, 10));
    return state.runs().requestedAs(key).orElseThrow();
  }

  private void complete(RunReport run) {
    Attempt attempt = new Attempt(run.run(), "a", run.run());
    apply(new Entry.Begin(attempt, false));
    apply(new Entry.LogCutoffs(attempt, Map.of("a", new Position(0, 1, 1, 1, 1))));
    RunTraffic traffic = new RunTraffic(0, Map.of(), Map.of(), 0, 0, List.of(), 0);
    RunReport.Published facts =
        new RunReport.Published(0, 0, 0, 0, 0, 0, "digest", traffic, Map.of(), List.of());
    apply(new Entry.Publish(attempt, facts, new byte[0], List.of(), 1, false, run.run()));
  }

  private void apply(Entry entry) {
    state.apply(entry);
    state = ControlCodec.decodeSnapshot(ControlCodec.encode(state));
  }
}
