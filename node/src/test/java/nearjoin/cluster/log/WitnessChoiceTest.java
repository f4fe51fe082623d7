package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessChoiceTest {
  @ParameterizedTest
  @CsvSource({
    // members, voters, setting, needed, named for a voter, named for another office
    "1, 1,  , 0, 0, 0",
    "2, 1,  , 1, 1, 1",
    "9, 1,  , 1, 2, 1",
    "3, 3,  , 1, 2, 0",
    "4, 3,  , 2, 3, 3",
    "9, 5,  , 2, 3, 3",
    "9, 3, 0, 0, 0, 0",
    "9, 3, 1, 1, 2, 2",
    "9, 3, 3, 3, 4, 3",
    "9, 1, 2, 2, 3, 2",
    "3, 3, 4, 2, 2, 0"
  })
  void aPanelHasASpareWhereOneCanSurelyBeReached(
      int members, int voters, @Nullable Integer setting, int needed, int ofVoter, int ofOther) {
    Roster roster = roster(members, voters).withWitnesses(setting);
    WitnessChoice choice = WitnessChoice.of(roster);

    for (Member member : roster.members().values()) {
      Panel panel = choice.panelOf(member.office());
      assertThat(panel.needed()).isEqualTo(needed);
      assertThat(panel.named())
          .hasSize(member.voter() ? ofVoter : ofOther)
          .doesNotHaveDuplicates()
          .doesNotContain(member.office());
      if (!member.voter() && setting == null) {
        assertThat(panel.named()).isSubsetOf(roster.voters());
      }
    }
  }

  @Test
  void theVotersShareTheLoad() {
    Roster roster = roster(600, 5);
    WitnessChoice choice = WitnessChoice.of(roster);

    Map<String, Long> offices =
        roster.members().keySet().stream()
            .flatMap(office -> choice.panelOf(office).named().stream().limit(2))
            .collect(Collectors.groupingBy(witness -> witness, Collectors.counting()));

    assertThat(offices).hasSize(5).allSatisfy((_, n) -> assertThat(n).isBetween(200L, 280L));
  }

  @Test
  void fromClusterVersionFiveTheLossOfOneSiteOfThreeTakesOneWitness() {
    Roster before = withHubsAt("north", "north", "south", "south", "west");
    Roster after = before.at(Release.FIFTH_VERSION);

    assertThat(fewestSitesOfAPanel(before)).isEqualTo(2);
    assertThat(fewestSitesOfAPanel(after)).isEqualTo(3);
    assertThat(new WitnessNotes().noteChange(before, after)).isTrue();
  }

  @Test
  void hubsAtOneSiteKeepTheirPanels() {
    Roster before = withHubsAt("head", "head", "head", "head", "head");

    assertThat(new WitnessNotes().noteChange(before, before.at(Release.FIFTH_VERSION))).isFalse();
  }

  private static Roster withHubsAt(String... sites) {
    List<Member> all = new ArrayList<>(roster(100, 0).members().values());
    for (int at = 0; at < sites.length; at++) {
      all.add(new Member("hub" + at, "localhost:1", "", true, true, true, sites[at]));
    }
    return Roster.founding(all).at(Release.FOURTH_VERSION);
  }

  private static long fewestSitesOfAPanel(Roster roster) {
    WitnessChoice choice = WitnessChoice.of(roster);
    return roster.offices().stream()
        .map(office -> choice.panelOf(office).named())
        .mapToLong(named -> named.stream().map(it -> roster.member(it).site()).distinct().count())
        .min()
        .orElseThrow();
  }

  @Test
  void formerWitnessesStayUntilTheyAreReleasedUnderTheCurrentRoster() {
    LogState state = new LogState();
    state.apply(new Entry.FoundCluster(1, FoundingKind.FIRST, roster(5, 3), Settings.DEFAULT, 0));
    Panel first = state.panelsOf("n4").current();
    state.apply(new Entry.SetVoter("n3", true));
    long between = state.roster().version();
    state.apply(new Entry.SetVoter("n0", false));

    state.apply(new Entry.ReleaseWitnesses("n4", between));
    assertThat(state.panelsOf("n4").former()).contains(first);
    assertThat(state.panelsOf("n4").excused()).containsExactly("n0");
    assertThat(state.members().notTold()).contains("n4");

    state.apply(new Entry.ReleaseWitnesses("n4", state.roster().version()));
    assertThat(state.panelsOf("n4").witnesses()).containsOnly("n1", "n2", "n3");
  }

  @Test
  void aReplacedVoterIsNotExcusedInAPanelThatItServesAfterwards() {
    LogState state = new LogState();
    state.apply(
        new Entry.FoundCluster(
            1, FoundingKind.FIRST, roster(5, 3).at(Release.FOURTH_VERSION), Settings.DEFAULT, 0));
    state.apply(new Entry.SetVoter("n3", true));
    state.apply(new Entry.SetVoter("n0", false));
    state.apply(new Entry.ReleaseWitnesses("n1", state.roster().version()));
    Panel afterwards = state.panelsOf("n1").current();
    assertThat(afterwards.named()).contains("n0");

    state.apply(new Entry.PutMember(new Member("n0", "localhost:1", "", false, false)));

    assertThat(state.panelsOf("n1").former()).containsExactly(afterwards);
    assertThat(state.panelsOf("n1").excused()).isEmpty();
    assertThat(state.panelsOf("n4").former().getFirst().excused()).containsExactly("n0");
  }

  private static Roster roster(int members, int voters) {
    List<Member> all =
        IntStream.range(0, members)
            .mapToObj(i -> new Member("n" + i, "localhost:1", "", i < voters, true))
            .toList();
    return Roster.founding(all).at(Release.THIRD_VERSION);
  }
}
