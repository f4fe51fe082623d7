package nearjoin.cluster.log;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Positions;

/**
 * Takes in a roster that the run log has lost. A member's word only ever restricts: it revokes, and
 * makes runs wait for more witnesses. Who belongs is left to an operator; see {@link
 * Roster#disputed}.
 */
record RosterRecall(LogState state) {
  void apply(Entry.RecallRoster entry) {
    Roster before = state.roster();
    Roster lost = entry.lost();
    if (state.hasHad(lost.id())) {
      return;
    }
    boolean moreToAsk = false;
    if (before.hasMember(entry.member())) {
      revokeCredentials(lost.lineage(), before.lineage());
      state.replaceRoster(before.recalling(lost));
      boolean isNews = state.rosterEpochs().noteRecalled(lost);
      moreToAsk = isNews && state.witnessNotes().recall(lost, before);
      moreToAsk |= keepPositions(entry);
      if (isNews) {
        state.doubtRunsFromBeforeUpgrade();
        state.noteLostEntries(entry.atMillis());
      }
    } else {
      state.replaceRoster(before.recallingOnly(entry.member(), lost));
    }
    state.members().noteForgottenRetirements(before.lineage(), state.roster(), entry.atMillis());
    if (moreToAsk || !state.roster().equals(before)) {
      Roster next = state.roster().skipping(entry.step());
      state.replaceRoster(moreToAsk ? next.with(next.lineage().recalling(next.version())) : next);
      state.members().mustAllLearn(state.roster());
    }
    if (moreToAsk || state.roster().whyDisputed().isPresent()) {
      String why =
          "The run log has gone back: %s knows of later witnesses. Run again."
              .formatted(entry.member());
      state.runs().failRunning(state.roster().whyDisputed().orElse(why), entry.atMillis());
    }
  }

  /** Revokes those that the state has because it is of the earlier lineage. */
  void revokeCredentials(Lineage later, Lineage earlier) {
    state.credentials().recall(later.credentials(), earlier.credentials(), state.roster());
  }

  /** The member may have witnessed under a roster that nobody has any more. */
  private boolean keepPositions(Entry.RecallRoster entry) {
    Map<String, List<BranchPosition>> unknown = new TreeMap<>();
    state
        .panelsOf(entry.witnessed().keySet())
        .forEach(
            (office, panels) -> {
              List<BranchPosition> ahead =
                  entry.witnessed().getOrDefault(office, List.of()).stream()
                      .filter(it -> !panels.kept().contains(it))
                      .filter(
                          it ->
                              state.position(office).stream()
                                  .allMatch(logged -> Positions.precedes(logged, it.position())))
                      .toList();
              if (!ahead.isEmpty() && !panels.witnesses().contains(entry.member())) {
                unknown.put(office, ahead);
              }
            });
    state.addWitnessed(unknown);
    return !unknown.isEmpty();
  }
}
