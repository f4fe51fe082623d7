package nearjoin.cluster.log.witnessing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.common.codec.Hashes;

/** Chooses the run log's witnesses. Only the leader does, and logs the outcome. */
final class PanelChoice {

  /** Three are needed, so two can leave together without a call to everyone. */
  static final int SIZE = 5;

  private PanelChoice() {}

  /**
   * All who could witness, best first: the present ones, hubs, which are watched machines, and then
   * offices in an order that ignores their names, since neighbours often have like ones.
   */
  static List<Member> ranked(Roster roster, List<String> panel) {
    return roster.logWitnessCandidates().stream()
        .map(roster::member)
        .sorted(
            Comparator.comparing((Member it) -> !panel.contains(it.office()))
                .thenComparing(it -> !it.hub())
                .thenComparingLong(it -> Hashes.digest(it.office().getBytes(UTF_8))))
        .toList();
  }

  /**
   * Those that answer, each at a site of its own while there are such. A silent one stays until
   * another can take its place, since a smaller panel would hold a change on fewer disks. Nor does
   * a panel shrink to one, which would not be needed at all.
   */
  static List<String> next(
      Roster roster, Optional<List<String>> present, Predicate<String> answers) {
    List<String> panel = present.orElse(List.of());
    int least = Math.min(2, present.map(List::size).orElse(SIZE));
    List<String> chosen = new ArrayList<>(among(roster, panel, answers));
    List<String> ranked = ranked(roster, panel).stream().map(Member::office).toList();
    for (String silent : ranked) {
      if (!chosen.contains(silent) && chosen.size() < (panel.contains(silent) ? SIZE : least)) {
        chosen.add(silent);
      }
    }
    return chosen.stream().sorted().toList();
  }

  /** Only those that answer. */
  static List<String> among(Roster roster, List<String> panel, Predicate<String> answers) {
    List<Member> present =
        ranked(roster, panel).stream().filter(it -> answers.test(it.office())).toList();
    Set<String> sites = new HashSet<>();
    roster.voters().forEach(voter -> sites.add(siteOf(roster.member(voter))));
    List<String> apart = new ArrayList<>();
    List<String> others = new ArrayList<>();
    present.forEach(it -> (sites.add(siteOf(it)) ? apart : others).add(it.office()));
    apart.addAll(others);
    return apart.stream().limit(SIZE).sorted().toList();
  }

  private static String siteOf(Member member) {
    return Objects.requireNonNullElse(member.site(), "/" + member.office());
  }
}
