package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Resent;

/** Says what a complete run has sent under one rule, and why if that is more than the changes. */
record RunMode(RuleSession rule, OpenRuns.Window window) {
  private static final int MOST_NAMED = 3;
  private static final int HELD_PER_CAUGHT_UP = 4;

  String of(long run) {
    if (rule.base.run() == 0) {
      return "from nothing: " + rule.base.whyNothing();
    }
    List<String> rebuilt = new ArrayList<>();
    Set<String> remade = new TreeSet<>();
    for (int cell = 0; cell < rule.accounts.cells.size(); cell++) {
      whyRebuilt(cell).ifPresent(rebuilt::add);
      remade.addAll(resentTo(cell).offices());
    }
    List<OfficeAccount> earlier =
        rule.accounts.offices.stream().filter(it -> rule.base.cutOf(it.office) != 0).toList();
    List<String> afresh =
        earlier.stream().filter(it -> it.isAfresh(rule.base)).map(it -> it.office).toList();
    List<String> reasons = new ArrayList<>(rebuilt.stream().distinct().toList());
    if (!remade.isEmpty()) {
      boolean sliced =
          rule.accounts.cells.stream().anyMatch(it -> it.progress.counts().slices().isSliced());
      reasons.add(
          "the working files of "
              + some(remade)
              + " were old or damaged"
              + (sliced ? ", or hubs had lost both copies of a segment" : ""));
    }
    if (!afresh.isEmpty()) {
      reasons.add(
          some(afresh)
              + " began afresh, after an erasure, a new map of columns or a loss of files");
    }
    if (reasons.isEmpty()) {
      return rule.stateAt(run).cuts().equals(rule.base.state().cuts())
          ? "nothing changed"
          : "changes only";
    }
    boolean all =
        (rebuilt.size() == rule.accounts.cells.size() && !hasOnlyCaughtUp())
            || afresh.size() == earlier.size();
    return (all ? "all resent: " : "changes, and some resent: ") + String.join(", and ", reasons);
  }

  /** Empty unless the cell was sent again. */
  private Optional<String> whyRebuilt(int cell) {
    Optional<String> change = rule.layoutChanges().of(cell);
    if (!window.atThirdVersion()) {
      // Owners do not count yet.
      return change;
    }
    String lost =
        "%s had lost cell %d, or had an old copy".formatted(rule.cells.layout().owner(cell), cell);
    return resentTo(cell).wasRebuilt() && resentTo(cell).signatures() > 0
        ? Optional.of(change.orElse(lost))
        : Optional.empty();
  }

  /** As a standby does that was a night behind. */
  private boolean hasOnlyCaughtUp() {
    return !window.pool().hubs().isEmpty()
        && rule.accounts.cells.stream()
            .map(cell -> cell.progress.counts())
            .anyMatch(it -> it.resent().signatures() < it.signatures() / HELD_PER_CAUGHT_UP);
  }

  private Resent resentTo(int cell) {
    return rule.accounts.cells.get(cell).progress.counts().resent();
  }

  private static String some(Collection<String> offices) {
    return offices.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
        + (offices.size() > MOST_NAMED ? " and " + (offices.size() - MOST_NAMED) + " more" : "");
  }
}
