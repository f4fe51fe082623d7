package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;

/** What a check of an office's history needs besides the witnesses that the roster gives it now. */
final class WitnessNotes {
  /**
   * The witnesses that offices had before the roster changed. An office goes on using them until it
   * hears of the change, so they are read until it says that the run log covers all that they hold.
   */
  @JsonProperty("formerPanels")
  private final DigestedMap<List<Panel>> formerPanels = new DigestedMap<>();

  /**
   * Those of them that were replaced as voters. From cluster version 4 on, each panel says that.
   */
  @JsonProperty("formerVoters")
  private final NavigableSet<String> formerVoters = new TreeSet<>();

  /** What witnesses held before one left, or at a backup. Each stays until a cutoff passes it. */
  @JsonProperty("kept")
  private final DigestedMap<List<BranchPosition>> kept = new DigestedMap<>();

  /** Returns whether the change gives a member other witnesses. */
  boolean noteChange(Roster before, Roster after) {
    WitnessChoice old = WitnessChoice.of(before);
    WitnessChoice now = WitnessChoice.of(after);
    boolean sameChoice = old.equals(now);
    boolean moved = false;
    formerVoters.removeIf(voter -> !isFormerWitness(voter, before));
    for (String office : before.offices()) {
      if (!after.hasMember(office)) {
        addFormer(office, old.panelOf(office));
      } else if (!sameChoice && !old.panelOf(office).equals(now.panelOf(office))) {
        addFormer(office, old.panelOf(office));
        moved = true;
      }
    }
    List<String> replaced = before.voters().stream().filter(it -> !after.hasVoter(it)).toList();
    if (after.clusterVersion() < Release.FOURTH_VERSION) {
      formerVoters.addAll(replaced);
      after.voters().forEach(formerVoters::remove);
    } else if (!replaced.isEmpty()) {
      Map.copyOf(formerPanels)
          .forEach(
              (office, all) ->
                  formerPanels.put(
                      office, all.stream().map(it -> it.excusing(replaced)).distinct().toList()));
    }
    return moved;
  }

  /** Offices may have written under a lost roster. Returns whether that adds a panel. */
  boolean recall(Roster lost, Roster present) {
    WitnessChoice then = WitnessChoice.of(lost);
    WitnessChoice now = WitnessChoice.of(present);
    long before = formerPanels.digest();
    for (String office : lost.offices()) {
      if (!present.hasMember(office) || !then.panelOf(office).equals(now.panelOf(office))) {
        addFormer(office, then.panelOf(office));
      }
    }
    return formerPanels.digest() != before;
  }

  Set<String> officesWithFormerPanels() {
    return formerPanels.keySet();
  }

  void release(String office) {
    formerPanels.remove(office);
  }

  void keep(String office, List<BranchPosition> positions) {
    positions.forEach(position -> addTo(kept, office, position));
  }

  void noteCutoff(String office, Position cutoff) {
    kept.computeIfPresent(
        office,
        (_, positions) -> {
          List<BranchPosition> ahead =
              positions.stream().filter(it -> Positions.precedes(cutoff, it.position())).toList();
          return ahead.isEmpty() ? null : ahead;
        });
  }

  /** Keeps what the log knew before a backup's state took its place. */
  void keepFrom(WitnessNotes before) {
    before.formerPanels.forEach((office, all) -> all.forEach(it -> addFormer(office, it)));
    before.kept.forEach(this::keep);
    formerVoters.addAll(before.formerVoters);
  }

  Map<String, Panels> panelsOf(Collection<String> offices, Roster roster) {
    WitnessChoice choice = WitnessChoice.of(roster);
    Map<String, Panels> panels = new TreeMap<>();
    Set<String> replaced =
        roster.clusterVersion() < Release.FOURTH_VERSION ? formerVoters : Set.of();
    Set<String> disputed = Set.copyOf(roster.disputed());
    for (String office : offices) {
      Panel current = roster.hasMember(office) ? choice.panelOf(office) : Panel.NONE;
      List<Panel> former = List.copyOf(formerPanels.getOrDefault(office, List.of()));
      Set<String> excused =
          former.stream()
              .flatMap(panel -> panel.named().stream())
              .filter(node -> !roster.hasMember(node) || replaced.contains(node))
              .filter(node -> !roster.hasVoter(node) && !disputed.contains(node))
              .collect(Collectors.toCollection(TreeSet::new));
      List<BranchPosition> saved = List.copyOf(kept.getOrDefault(office, List.of()));
      panels.put(office, new Panels(current, former, excused, saved, roster.version()));
    }
    return panels;
  }

  private boolean isFormerWitness(String node, Roster roster) {
    return formerPanels.entrySet().stream()
        .filter(office -> roster.hasMember(office.getKey()))
        .flatMap(office -> office.getValue().stream())
        .anyMatch(panel -> panel.named().contains(node));
  }

  private void addFormer(String office, Panel panel) {
    if (panel.needed() > 0) {
      addTo(formerPanels, office, panel);
    }
  }

  private static <T> void addTo(Map<String, List<T>> lists, String office, T item) {
    List<T> list = lists.getOrDefault(office, List.of());
    if (!list.contains(item)) {
      lists.put(office, Stream.concat(list.stream(), Stream.of(item)).toList());
    }
  }
}
