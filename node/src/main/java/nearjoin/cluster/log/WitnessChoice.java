package nearjoin.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;

/**
 * Which nodes witness whose writes. It follows from the roster alone, so that offices, witnesses
 * and voters agree on it. Voters apply it to the run log: to choose otherwise from the same roster
 * takes a new cluster version.
 *
 * @param hubs named first: they are watched machines on a good link. Those that vote are all here.
 *     Of the others there is one at most, and only where a panel can do without any one of its
 *     witnesses, so that their loss stops neither writes nor runs. But a suspended hub gives way,
 *     if hubs are left to fill the panels
 * @param voters the other nodes that every office is sure to reach
 * @param reserves a few other members, for the voters themselves and for a setting that asks more
 * @param sites of those hubs and voters that share a link. Empty before cluster version 5
 * @param needed how many must hold each write
 */
public record WitnessChoice(
    List<String> hubs,
    List<String> voters,
    List<String> reserves,
    Map<String, String> sites,
    int needed) {
  public static final int USUALLY_NEEDED = 2;
  private static final WitnessChoice NONE =
      new WitnessChoice(List.of(), List.of(), List.of(), Map.of(), 0);

  public static WitnessChoice of(Roster roster) {
    List<String> voters = roster.voters();
    int others = roster.members().size() - 1;
    int usual = voters.size() > USUALLY_NEEDED && others > USUALLY_NEEDED ? USUALLY_NEEDED : 1;
    int needed = Math.min(roster.witnesses() == null ? usual : roster.witnesses(), others);
    if (roster.clusterVersion() < Release.THIRD_VERSION || needed <= 0) {
      return NONE;
    }
    Set<String> passedOver =
        roster.clusterVersion() >= Release.FOURTH_VERSION ? roster.suspended() : Set.of();
    // Those fit to own have the best links, and are seldom down.
    List<String> reserves =
        roster.members().values().stream()
            .filter(member -> !member.voter())
            .sorted(
                Comparator.comparing((Member it) -> passedOver.contains(it.office()))
                    .thenComparing(Member::hub)
                    .thenComparing(member -> !member.ownerFit()))
            .map(Member::office)
            .limit(needed + 1L)
            .toList();
    List<String> hubs = hubsOf(roster, voters, needed);
    Map<String, String> sites = new HashMap<>();
    if (roster.clusterVersion() >= Release.FIFTH_VERSION) {
      for (String node : Stream.concat(hubs.stream(), voters.stream()).toList()) {
        Optional.ofNullable(roster.member(node).site()).ifPresent(it -> sites.put(node, it));
      }
    }
    return new WitnessChoice(hubs, voters, reserves, sites, needed);
  }

  private static List<String> hubsOf(Roster roster, List<String> voters, int needed) {
    List<String> voting = voters.stream().filter(roster::hasHub).toList();
    List<String> present =
        roster.hubs().stream()
            .filter(hub -> !roster.suspended().contains(hub))
            .sorted(Comparator.comparing(hub -> !voting.contains(hub)))
            .toList();
    if (voting.isEmpty()) {
      return present.stream().limit(needed > 1 && voters.size() > needed ? 1 : 0).toList();
    } else if (voting.size() <= needed || present.size() <= needed) {
      return voting;
    }
    long presentVoters = present.stream().filter(voting::contains).count();
    return present.stream().limit(Math.max(needed + 1L, presentVoters)).toList();
  }

  /** It names one more than are needed, unless the office might be unable to reach that one. */
  public Panel panelOf(String office) {
    boolean hasSpare = voters.contains(office) || voters.size() > needed;
    // Each office has an order of its own, which spreads the load and outlasts a change of voters.
    Comparator<String> order =
        Comparator.comparingLong(node -> Hashes.digest((office + "/" + node).getBytes(UTF_8)));
    List<String> named =
        Stream.of(spread(hubs, office, order), spread(voters, office, order), reserves.stream())
            .flatMap(Function.identity())
            .distinct()
            .filter(node -> !node.equals(office))
            .limit(needed + (hasSpare ? 1L : 0L))
            .toList();
    return new Panel(named, needed);
  }

  /** One of each site comes before a second of any, so that a site's loss takes few of a panel. */
  private Stream<String> spread(List<String> nodes, String office, Comparator<String> order) {
    List<String> sorted = nodes.stream().filter(it -> !it.equals(office)).sorted(order).toList();
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Integer> places = new HashMap<>();
    for (String node : sorted) {
      String site = sites.get(node);
      places.put(node, site == null ? 1 : counts.merge(site, 1, Integer::sum));
    }
    return sorted.stream().sorted(Comparator.comparing(it -> places.getOrDefault(it, 1)));
  }

  /** Whether the node is named for any office at all. */
  public boolean mayName(String node) {
    return hubs.contains(node) || voters.contains(node) || reserves.contains(node);
  }
}
