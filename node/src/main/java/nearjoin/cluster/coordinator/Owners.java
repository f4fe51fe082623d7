package nearjoin.cluster.coordinator;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;

/** Who may own a shard or a cell. */
public final class Owners {
  private Owners() {}

  /** Voters come last, since their links carry the results. With none fit, any office will do. */
  public static List<String> among(Collection<String> offices, Roster roster) {
    List<Member> members = votersLast(roster).filter(it -> offices.contains(it.office())).toList();
    boolean anyFit = members.stream().anyMatch(Member::ownerFit);
    return members.stream().filter(one -> one.ownerFit() || !anyFit).map(Member::office).toList();
  }

  /** The hubs that are fit or, if there is none, such offices. */
  public static List<String> ofCells(Collection<String> offices, Roster roster) {
    List<String> hubs = fitHubs(roster);
    return hubs.isEmpty() ? among(offices, roster) : hubs;
  }

  /** A move costs a resend, so a hub takes over only from an owner that is declared unfit. */
  static Set<String> keepingTheirCells(Collection<String> offices, Roster roster) {
    if (roster.members().values().stream().noneMatch(Member::ownerFit)) {
      return Stream.concat(offices.stream(), roster.hubs().stream()).collect(Collectors.toSet());
    } else if (fitHubs(roster).isEmpty()) {
      return Set.copyOf(offices);
    }
    return roster.members().values().stream()
        .filter(it -> it.ownerFit() && (it.hub() || offices.contains(it.office())))
        .map(Member::office)
        .collect(Collectors.toSet());
  }

  static Map<String, String> sitesOfHubs(Roster roster) {
    return roster.members().values().stream()
        .filter(it -> it.hub() && it.site() != null)
        .collect(Collectors.toMap(Member::office, Member::site));
  }

  /** Hubs erase one by one, so one that has yet to would give the record back to one that has. */
  static Set<String> unerased(List<String> all, LogState state) {
    Set<String> hubs = new HashSet<>(all);
    if (!state.hasErasureOpenSinceLatestRun()) {
      hubs.retainAll(
          state.erasureDebts().all().stream()
              .flatMap(it -> it.signatures().stream())
              .collect(Collectors.toSet()));
    }
    return hubs;
  }

  private static List<String> fitHubs(Roster roster) {
    return votersLast(roster).filter(it -> it.hub() && it.ownerFit()).map(Member::office).toList();
  }

  private static Stream<Member> votersLast(Roster roster) {
    return roster.members().values().stream().sorted(Comparator.comparing(Member::voter));
  }
}
