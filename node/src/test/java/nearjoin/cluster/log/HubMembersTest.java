package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.config.Protocol;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;

class HubMembersTest {
  @Test
  void withoutHubsAndSitesNothingNewIsStored() {
    RunTraffic traffic = new RunTraffic(9, Map.of(), Map.of(), 0, 0, List.of(), 0);

    assertThat(fieldsOf(office("a", true)))
        .containsOnly("office", "address", "api", "voter", "ownerFit");
    assertThat(fieldsOf(traffic)).doesNotContain("withinSitesBytes");
    assertThat(traffic.bytesBetweenSites()).isEqualTo(9);
    assertThat(new Entry.PutMember(office("a", false)).sinceVersion())
        .isEqualTo(Release.FIRST_VERSION);
    assertThat(new Entry.PutMember(hub("h", false)).sinceVersion())
        .isEqualTo(Release.THIRD_VERSION);
    assertThat(
            new Entry.PutMember(new Member("a", "x:1", "api", false, true, false, "north"))
                .sinceVersion())
        .isEqualTo(Release.THIRD_VERSION);
  }

  @Test
  void noMemberChangesItsKindAndOneOfficeStays() {
    LogState state = founded(Settings.DEFAULT, office("a", false), hub("h", true));

    assertThatThrownBy(() -> state.apply(new Entry.PutMember(hub("a", false))))
        .hasMessageContaining("cannot become a hub");
    assertThatThrownBy(() -> state.apply(new Entry.PutMember(office("h", false))))
        .hasMessageContaining("cannot become an office");
    assertThatThrownBy(() -> state.apply(new Entry.Retire("a", 0)))
        .hasMessageContaining("last office");
    assertThat(state.roster().offices()).containsExactly("a");
  }

  @Test
  void hubsAreToldOfANewOfficeAtOnce() {
    LogState state = founded(Settings.DEFAULT, office("a", true), hub("h", false));
    state.apply(new Entry.RosterDelivered(Set.of("a", "h"), state.roster().version()));

    state.apply(new Entry.PutMember(office("b", false)));

    assertThat(state.members().notTold()).contains("h");
  }

  @Test
  void thePostingProtocolAndHubsExcludeEachOther() {
    Settings postings =
        new Settings(MatchSettings.DEFAULT, null, 7, 60, Protocol.POSTINGS, null, 0, false, 0);

    assertThatThrownBy(
            () -> founded(postings, office("a", true)).apply(new Entry.PutMember(hub("h", false))))
        .hasMessageContaining("Hubs need the protocol 'signatures'");
    assertThatThrownBy(
            () ->
                founded(Settings.DEFAULT, office("a", true), hub("h", false))
                    .apply(new Entry.ChangeSettings(null, postings, 0)))
        .hasMessageContaining("Hubs need the protocol 'signatures'");
  }

  @Test
  void hubsAreTheFirstWitnessesButThoseThatDoNotVoteTakeOneSeat() {
    Roster roster =
        founded(
                Settings.DEFAULT,
                office("a", true),
                office("b", true),
                office("c", true),
                office("d", false),
                hub("h", false),
                hub("i", false))
            .roster();

    for (String office : roster.offices()) {
      Panel panel = WitnessChoice.of(roster).panelOf(office);
      assertThat(panel.named()).hasSize(3).startsWith("h").doesNotContain("i", office);
      assertThat(panel.needed()).isEqualTo(2);
    }
    Roster moved = roster.withVoters(List.of("a", "h", "i"), 0, 0);
    assertThat(WitnessChoice.of(moved).panelOf("d").named())
        .containsOnly("h", "i", "a")
        .endsWith("a");
  }

  private static Set<String> fieldsOf(Object value) {
    Map<?, ?> stored = ControlCodec.decode(ControlCodec.encode(value), Map.class);
    return stored.keySet().stream().map(String::valueOf).collect(Collectors.toSet());
  }

  private static LogState founded(Settings settings, Member... members) {
    LogState state = new LogState();
    Roster roster = Roster.founding(List.of(members)).at(Release.THIRD_VERSION);
    state.apply(new Entry.FoundCluster(1, FoundingKind.FIRST, roster, settings, 0));
    return state;
  }

  private static Member office(String name, boolean voter) {
    return new Member(name, "x:1", "api", voter, true);
  }

  private static Member hub(String name, boolean voter) {
    return new Member(name, "x:1", "api", voter, true, true, "head");
  }
}
