package nearjoin.cluster.history;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Who must hold a mark, and who must show theirs after a start. A mark is held by half of each
 * panel, or else by half of all who could be on one. So the loss of a whole panel stops no change,
 * and a start must hear from more than half of both.
 *
 * @param panels the present one, and the one before while the change is not held. Empty if the log
 *     has had a time without any since the last change that was held
 * @param asked the same panels even then, since a log that is cut may still name one
 */
public record Quorum(List<Group> panels, List<Group> asked, Group everyone) {

  /**
   * Some witnesses.
   *
   * @param all who have belonged at any time since the last change that was held
   * @param steady who have belonged throughout
   */
  public record Group(Set<String> all, Set<String> steady) {

    public static Group of(Collection<String> members) {
      return new Group(Set.copyOf(members), Set.copyOf(members));
    }

    /** A lone witness is not needed, or its absence would stop every change. */
    static long neededOf(long members) {
      return members < 2 ? 0 : Math.ceilDiv(members, 2);
    }

    public boolean isHeldBy(Set<String> holders) {
      return steady.stream().filter(holders::contains).count() >= neededOf(all.size());
    }

    boolean isHeard(Set<String> answered, Set<String> ranOn) {
      return answered.containsAll(all)
          || all.stream().filter(it -> !ranOn.contains(it)).count() < neededOf(steady.size());
    }
  }

  public boolean isHeldBy(Set<String> holders) {
    return (!panels.isEmpty() && panels.stream().allMatch(it -> it.isHeldBy(holders)))
        || everyone.isHeldBy(holders);
  }

  /**
   * Whether the answers include one from a holder of every mark.
   *
   * @param ranOn those of them that can have forgotten nothing
   */
  public boolean isHeard(Set<String> answered, Set<String> ranOn) {
    return everyone.isHeard(answered, ranOn)
        && asked.stream().allMatch(it -> it.isHeard(answered, ranOn));
  }

  /** Those who are told each mark. The others are told only if these are too few. */
  public Set<String> preferred() {
    Set<String> preferred = new TreeSet<>();
    (panels.isEmpty() ? List.of(everyone) : panels).forEach(it -> preferred.addAll(it.all()));
    return preferred;
  }

  public Set<String> members() {
    Set<String> members = new TreeSet<>(everyone.all());
    asked.forEach(it -> members.addAll(it.all()));
    return members;
  }
}
