package nearjoin.cluster.log.witnessing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import org.junit.jupiter.api.Test;

class PanelChoiceTest {

  @Test
  void eachWitnessHasASiteOfItsOwnAndNoneIsAtTheVoters() {
    List<Member> members = new ArrayList<>();
    members.add(new Member("voter", "", "", true, true, true, "head"));
    members.add(new Member("near-hub", "", "", false, true, true, "head"));
    members.add(new Member("near-office", "", "", false, true, false, "head"));
    members.add(new Member("far-hub", "", "", false, true, true, "far"));
    for (int at = 0; at < 40; at++) {
      members.add(new Member("office-" + at, "", "", false, false, false, "region-" + at / 10));
    }
    Roster roster = Roster.founding(members);

    List<String> panel = PanelChoice.next(roster, Optional.empty(), _ -> true);

    assertThat(panel)
        .contains("far-hub")
        .extracting(it -> roster.member(it).site())
        .containsExactlyInAnyOrder("far", "region-0", "region-1", "region-2", "region-3");
    assertThat(roster.logWitnessCandidates()).doesNotContain("voter", "near-hub");
  }

  @Test
  void aSilentOneStaysWhileNoOtherAnswers() {
    assertThat(
            PanelChoice.next(
                offices("a", "b", "c", "d"), Optional.of(List.of("a", "b", "c")), "a"::equals))
        .containsExactly("a", "b", "c");
  }

  @Test
  void aRetirementLeavesNoPanelOfOne() {
    assertThat(PanelChoice.next(offices("a", "c"), Optional.of(List.of("a", "b")), "a"::equals))
        .containsExactly("a", "c");
  }

  @Test
  void butThoseThatAnAdminHasDoneWithoutReturnOnlyOnceTheyAnswer() {
    assertThat(PanelChoice.next(offices("a", "b", "c"), Optional.of(List.of()), "b"::equals))
        .containsExactly("b");
  }

  private static Roster offices(String... names) {
    return Roster.founding(
        List.of(names).stream().map(it -> new Member(it, "", "", false, false)).toList());
  }
}
