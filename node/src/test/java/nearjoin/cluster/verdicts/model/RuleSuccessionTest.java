package nearjoin.cluster.verdicts.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RuleTimeline;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.disk.Disk;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RuleSuccessionTest {
  private static final long ALL = Long.MAX_VALUE;

  @Test
  void aNewNameAndTheOldShareTheirWordsAndARuleBesideThemHasNone() {
    RuleSuccession rules = after("a", "b", "b c");

    assertThat(rules.scopeOf("a", 1).others()).isEqualTo(Map.of("b", ALL));
    assertThat(rules.scopeOf("b", 3).others()).isEqualTo(Map.of("a", 2L));
    assertThat(rules.scopeOf("c", 3).others()).isEmpty();
  }

  @Test
  void aNameThatReturnsBesideItsSuccessorTakesWhatWasSaidMeanwhileAndNoMore() {
    RuleSuccession rules = after("a", "b", "a b", "b", "a b");

    assertThat(rules.scopeOf("a", 5).others()).isEqualTo(Map.of("b", 3L));
    assertThat(rules.scopeOf("b", 5).others()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void twoRulesThatAreRenamedAtOnceKeepTheirOwnWords() {
    RuleSuccession rules = after("a b", "a2 b2", "a b", "a3 c");

    assertThat(rules.scopeOf("a2", 2).others()).containsKey("a").doesNotContainKeys("b", "b2");
    assertThat(rules.scopeOf("b", 3).others()).containsOnlyKeys("b2", "c");
    assertThat(rules.scopeOf("a3", 4).others()).containsOnlyKeys("a", "a2");
    assertThat(rules.scopeOf("c", 4).others()).containsOnlyKeys("b", "b2");
  }

  @Test
  void twoRulesThatWereOneForAWhileTakeBackOnlyTheirOwnWords() {
    for (String back : List.of("a b", "a2 b2")) {
      RuleSuccession rules = after("a b", "c", back);

      assertThat(rules.scopeOf(back.substring(0, back.indexOf(" ")), 3).kin().get(1L))
          .isEqualTo(Map.of("b", RuleSuccession.Kinship.APART));
      assertThat(rules.scopeOf("c", 2).kin()).isEmpty();
    }
  }

  @Test
  void aRuleThatReturnsUnderAnotherNameAfterAPauseHasItsWords() {
    assertThat(after("a b", "a", "a2 b2").scopeOf("b2", 3).others()).containsKey("b");
    assertThat(after("a b", "a", "a b2").scopeOf("b2", 3).others()).containsOnlyKeys("b");
    assertThat(after("a b", "a", "a b2").scopeOf("b", 1).others()).containsOnlyKeys("b2");
    assertThat(after("a b", "a", "a b2", "a", "a b").scopeOf("b", 5).others())
        .containsOnlyKeys("b2");
    assertThat(after("a", "c", "a2 c").scopeOf("a2", 3).others()).containsOnlyKeys("a", "c");
  }

  @Test
  void aNewRuleBesideARenamedOneWithItsSettingsHasNoWords() {
    assertThat(after("a", "a2", "a2 a3").scopeOf("a3", 3).others()).isEmpty();
  }

  @Test
  void aRuleThatWasOnlyTriedHandsBackWhatWasSaidOnItsInterimResult() {
    RuleSuccession rules = after("a", "failed b", "a b");

    assertThat(rules.scopeOf("b", 2).others()).containsKey("a");
    assertThat(rules.scopeOf("a", 3).others()).isEqualTo(Map.of("b", 3L));
    assertThat(rules.scopeOf("b", 3).others()).isEmpty();
  }

  @Test
  void theLogRemembersARenamingWhenItsRunsAreLongForgotten(@TempDir Path folder) {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(List.of()), Disk.REAL, folder);
    voter.log.append(new Entry.NoteRelease(LoneVoter.NAME, Release.THIS));
    for (int run = 1; run <= 1010; run++) {
      if (run == 2) {
        Rule rule = new Rule("b", Map.of(), Map.of(), null, null, null, null);
        voter.log.append(
            new Entry.ChangeSettings(
                null, voter.log.read(LogState::settings).withRules(List.of(rule)), 0));
      }
      voter.logPublication(voter.begin(), "digest");
    }
    LogState reloaded = ControlCodec.decodeSnapshot(voter.log.read(ControlCodec::encode));

    assertThat(reloaded.runs().find(2)).isEmpty();
    assertThat(new RuleSuccession(reloaded.rulePeriods()).scopeOf("b", 1010).others())
        .isEqualTo(Map.of(Rule.NONE, 2L));
  }

  /** The rules' names in runs 1, 2 and so on. Those with one first letter have the same terms. */
  private static RuleSuccession after(String... runs) {
    return new RuleSuccession(
        IntStream.range(0, runs.length)
            .mapToObj(
                at ->
                    new RuleTimeline.Period(
                        at + 1,
                        !runs[at].startsWith("failed "),
                        Arrays.stream(runs[at].replace("failed ", "").split(" "))
                            .map(it -> new RuleTimeline.Terms(it, Threshold.DEFAULT, it.charAt(0)))
                            .toList(),
                        Map.of()))
            .toList());
  }
}
