package nearjoin.cluster.witness;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Panel;
import nearjoin.cluster.log.Panels;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.BranchPosition;

/**
 * What an office's witnesses have said, and whether that shows every write that it acknowledged.
 *
 * @param positions the office's history must pass through all of them
 * @param absent the witnesses whose answers are missing, unless it is complete
 */
public record Evidence(
    @JsonProperty("positions") List<BranchPosition> positions,
    @JsonProperty("weight") Weight weight,
    @JsonProperty("absent") List<String> absent) {
  public static final Evidence NONE = new Evidence(List.of(), Weight.COMPLETE, List.of());

  /** How far the answers go. */
  public enum Weight {
    /** They include that of a witness which holds the last acknowledged write. */
    COMPLETE,
    /**
     * A witness is absent, and another has not caught up, or one is enough for a write. That will
     * do if the office's process has passed complete evidence, and so is not on old disks.
     */
    NEEDS_THE_OFFICE,
    INCOMPLETE
  }

  /** The answers are by witness. */
  static Evidence of(String office, Panels panels, Map<String, Testimony> answers) {
    List<BranchPosition> positions =
        Stream.concat(
                panels.kept().stream(),
                answers.values().stream().flatMap(it -> it.positionsOf(office).stream()))
            .distinct()
            .toList();
    List<Panel> unread =
        panels.all().stream().filter(panel -> !isRead(office, panel, panels, answers)).toList();
    if (unread.isEmpty()) {
      return new Evidence(positions, Weight.COMPLETE, List.of());
    }
    return new Evidence(
        positions,
        unread.stream()
                .allMatch(
                    panel ->
                        panel.needed() == 1
                            || panel.named().stream().filter(answers::containsKey).count()
                                >= panel.readQuorum())
            ? Weight.NEEDS_THE_OFFICE
            : Weight.INCOMPLETE,
        unread.stream()
            .flatMap(panel -> panel.named().stream())
            .filter(witness -> !answers.containsKey(witness))
            .distinct()
            .toList());
  }

  /** Whether too few are absent to have held a write by themselves. */
  public boolean meetsEveryWriteQuorumOf(Panel panel) {
    return panel.named().stream().filter(absent::contains).count() < panel.needed();
  }

  /** Why the office can give no cutoff, and state no loss, if this is not enough. */
  public NearjoinException shortfall(String office) {
    return new NearjoinException(
        ErrorCode.NOT_READY,
        "The records of %s cannot be checked until its witness %s answers. Replace or retire one that is lost for good."
            .formatted(office, String.join(" or ", absent)));
  }

  /** Without the positions that the run log already makes the office pass. */
  public Evidence unlogged(LogState state, String office) {
    return new Evidence(unlogged(positions, state, office), weight, absent);
  }

  static List<BranchPosition> unlogged(
      List<BranchPosition> positions, LogState state, String office) {
    List<BranchPosition> logged =
        state.histories().mustPass(office).stream().map(WitnessReport::bare).toList();
    return positions.stream().filter(it -> !logged.contains(it)).toList();
  }

  /** Only a witness that has caught up counts, since another may be on an old disk. */
  static boolean hasQuorum(String office, Panel panel, Map<String, Testimony> answers) {
    return panel.named().stream().filter(it -> hasCaughtUp(it, office, panel, answers)).count()
        >= panel.readQuorum();
  }

  /** Where all have answered, none has anything to learn from another. */
  private static boolean isRead(
      String office, Panel panel, Panels all, Map<String, Testimony> answers) {
    Set<String> excused = all.former().contains(panel) ? all.excused() : Set.of();
    return hasQuorum(office, panel, answers)
        || panel.named().stream()
            .allMatch(
                it ->
                    answers.containsKey(it)
                        || excused.contains(it)
                        || panel.excused().contains(it));
  }

  private static boolean hasCaughtUp(
      String witness, String office, Panel panel, Map<String, Testimony> answers) {
    Testimony answer = answers.get(witness);
    return answer != null
        && (answer.caughtUpWith().contains(office)
            || panel.named().stream()
                .allMatch(it -> it.equals(witness) || answer.caughtUpFrom().contains(it)));
  }
}
