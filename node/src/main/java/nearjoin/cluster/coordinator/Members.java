package nearjoin.cluster.coordinator;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.join.OpenRuns;

/** What a join needs to know of a roster. It takes a pass over the members, and may be kept. */
record Members(
    Roster roster,
    List<String> offices,
    List<String> candidates,
    Set<String> keepers,
    List<String> hubs,
    Map<String, String> sites) {

  static Members of(Roster roster, Collection<String> offices) {
    return new Members(
        roster,
        List.copyOf(offices),
        Owners.ofCells(offices, roster),
        Owners.keepingTheirCells(offices, roster),
        roster.hubs(),
        Owners.sitesOfHubs(roster));
  }

  OpenRuns.Pool poolIn(LogState state) {
    return new OpenRuns.Pool(
        candidates,
        keepers,
        hubs,
        sites,
        Owners.unerased(hubs, state),
        state.settings().remoteCopy());
  }
}
