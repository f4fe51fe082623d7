package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.results.query.PairDiffCounts;
import nearjoin.results.query.Result;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The protocol under several rules. Offices a and b own the cells, and d leads. */
class RulesJoinTest {
  private static final Rule WHOLE = Registry.rule("whole", "xy", "text", "0.8");
  private static final Rule HALF = Registry.rule("half", "yz", "part", "0.6");
  private static final Rule SAME = Registry.rule("same", "xyz", "text", "1");

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);
  private SignatureRig rig;

  @BeforeEach
  void start() {
    rig = new SignatureRig(folder, List.of("a", "b", "c", "d"), 2, 1);
    rig.registry.forRules = true;
    rig.registry.randomDay(600, 500);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void changingARuleResendsOnlyItsRecords() {
    Result first = runUnder(WHOLE, SAME).result();
    long ofBoth = rig.bytes("signatures");
    assertThat(first.summary().pairsByRule().values()).allMatch(pairs -> pairs > 0);

    assertThat(runUnder(SAME, WHOLE).notes()).containsEntry("mode", "nothing changed");
    assertThat(rig.bytes("signatures")).isEqualTo(ofBoth);

    MemoryRuns.Published changed = runUnder(SAME, Registry.rule("whole", "x", "text", "0.8"));
    assertThat(changed.notes().get("mode"))
        .startsWith("same: nothing changed; whole: from nothing");
    assertThat(rig.bytes("signatures") - ofBoth).isBetween(1L, ofBoth / 2);
    assertThat(changed.result().ofRule("same").segments().manifest().segments())
        .isEqualTo(first.ofRule("same").segments().manifest().segments());
  }

  @Test
  void aRemovedRuleLeavesNoSignaturesBehind() {
    runUnder(WHOLE, HALF, SAME);
    assertThat(rig.work("a").resolve("rule-1/office")).isNotEmptyDirectory();

    assertThat(runUnder(SAME).notes()).containsEntry("mode", "nothing changed");

    for (String slot : List.of(".", "rule-1")) {
      assertThat(rig.work("a").resolve(slot).resolve("office")).isEmptyDirectory();
      assertThat(rig.work("a").resolve(slot)).isDirectoryNotContaining("glob:**/cell-*");
    }
    rig.registry.randomDay(60, 500);
    runUnder(HALF, SAME, WHOLE);
  }

  @Test
  void twoRulesThatFindTheSamePairsAreToldApart() {
    Result one = runUnder(WHOLE).result();
    Result both = runUnder(WHOLE, Registry.rule("twin", "xy", "text", "0.8")).result();

    assertThat(PairDiffCounts.between(one, both))
        .isEqualTo(new PairDiffCounts(one.summary().pairs(), 0));
    assertThat(PairDiffCounts.between(both, one))
        .isEqualTo(new PairDiffCounts(0, one.summary().pairs()));
    assertThat(both.clusters().count()).isEqualTo(2 * one.clusters().count());
  }

  @Test
  void aRuleGetsANewPlanOnceItsOwnRecordsHaveGrown() {
    runUnder(Registry.rule("rare", "x", "part", "0.9"), SAME);
    Plan before = Plan.decode(rig.runs.kept("plan").orElseThrow());
    byte[] ofOther = rig.runs.kept("plan-1").orElseThrow();
    assertThat(before.records()).isLessThan(Plan.decode(ofOther).records() / 2);

    addOfSort("y", 500);
    rig.runExactly();
    assertThat(rig.runs.kept("plan").orElseThrow()).isEqualTo(before.encode());

    addOfSort("x", 500);
    assertThat(rig.runExactly().notes().get("mode"))
        .matches("rare: all resent: the plan was renewed.*; same: changes only");
    assertThat(Plan.decode(rig.runs.kept("plan").orElseThrow()).records()).isBetween(500L, 700L);
    assertThat(rig.runs.kept("plan-1").orElseThrow()).isEqualTo(ofOther);
  }

  @Test
  void theMostRulesRunAtOnce() {
    Rule[] rules =
        IntStream.range(0, Rule.MOST)
            .mapToObj(
                at ->
                    Registry.rule("r" + at, "xyz".substring(at % 3), "part", "0." + (50 + 3 * at)))
            .toArray(Rule[]::new);
    runUnder(rules);
    rig.registry.randomDay(60, 500);
    assertThat(runUnder(rules).notes()).containsEntry("mode", "changes only");
  }

  private void addOfSort(String sort, int count) {
    IntStream.iterate(0, at -> at + 1)
        .mapToObj(at -> Registry.words(Registry.word("new", at), 4))
        .filter(words -> Registry.sortOf(words).equals(sort))
        .limit(count)
        .forEach(words -> rig.registry.put("c", words.getFirst(), words));
  }

  private MemoryRuns.Published runUnder(Rule... rules) {
    rig.settings = MatchSettings.DEFAULT.withRules(List.of(rules));
    return rig.runExactly();
  }
}
