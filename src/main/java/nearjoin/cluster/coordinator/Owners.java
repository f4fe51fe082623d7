package nearjoin.cluster.coordinator;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;

/** Who may own a shard or a cell. */
public final class Owners {
  private Owners() {}

  /** Voters come last, since their links carry the results. With none fit, any office will do. */
  public static List<String> among(Collection<String> offices, Roster roster) {
    List<Member> members =
        roster.members().values().stream()
            .filter(member -> offices.contains(member.office()))
            .sorted(Comparator.comparing(Member::voter))
            .toList();
    boolean anyFit = members.stream().anyMatch(Member::ownerFit);
    return members.stream().filter(one -> one.ownerFit() || !anyFit).map(Member::office).toList();
  }
}
