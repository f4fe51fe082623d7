package nearjoin.server.node;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import nearjoin.cluster.log.InterimReport;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.join.JoinedRun;
import nearjoin.join.RecordChecks;
import nearjoin.records.store.Position;

/** What a node knows that checks of unsaved records need. */
record CheckContext(
    String self, Supplier<Roster> roster, Supplier<Optional<RunLog>> log, Supplier<Position> store)
    implements RecordChecks.Context {

  @Override
  public JoinedRun joinedRun() {
    return log.get()
        .orElseThrow(
            () -> new NearjoinException(ErrorCode.NOT_READY, "It is not serving as a voter."))
        .read(state -> joinedRunIn(undoubtedRuns(state.requireRestored().requireWhole())));
  }

  @Override
  public Optional<String> leader() {
    try {
      return log.get().filter(RunLog::knowsALeader).map(RunLog::requireLeader);
    } catch (NearjoinException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> voters() {
    return roster.get().voters();
  }

  @Override
  public long rosterEpoch() {
    return roster.get().epoch();
  }

  @Override
  public List<String> neighbouringHubs() {
    Roster now = roster.get();
    return now.neighboursOf(self).stream().filter(now::hasHub).sorted().toList();
  }

  @Override
  public Position position() {
    return store.get();
  }

  /** A run that was asked for after the doubt is newer than any that was lost. */
  private static RunStateMachine undoubtedRuns(LogState state) {
    long interim = state.runs().interim().map(it -> it.facts().run()).orElse(0L);
    Optional<String> refusal =
        state.runDoubt().filter(it -> interim <= it.lastRun()).flatMap(_ -> state.whyNoLatestRun());
    if (refusal.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, refusal.get());
    }
    return state.runs();
  }

  private static JoinedRun joinedRunIn(RunStateMachine runs) {
    Optional<InterimReport> interim = runs.interim();
    RunReport report =
        interim
            .map(InterimReport::report)
            .or(runs::latestComplete)
            .orElseThrow(
                () ->
                    notFound(
                        "A check needs a run, and none has a result yet. Run `nearjoin run`."));
    if (interim.isEmpty() && runs.joinState().checkpoint(Protocol.SIGNATURES).isEmpty()) {
      throw notFound(
          "A check needs the protocol 'signatures', and run %d used 'postings'."
              .formatted(report.run()));
    }
    SortedSet<String> offices = new TreeSet<>(report.cutoffs().keySet());
    interim.ifPresent(it -> offices.addAll(it.facts().behind().keySet()));
    SortedMap<String, Long> behind = new TreeMap<>();
    interim.ifPresent(it -> behind.putAll(it.facts().behind()));
    behind.keySet().retainAll(report.cutoffs().keySet());
    long endedUpTo =
        runs.unfinished().stream()
            .mapToLong(it -> it.run() - 1)
            .min()
            .orElseGet(() -> runs.newest(1).getFirst().run());
    return new JoinedRun(
        report.run(),
        interim.isEmpty(),
        endedUpTo,
        report.settings(),
        offices,
        Map.copyOf(report.cutoffs()),
        behind,
        runs.joinState().allKept());
  }

  private static NearjoinException notFound(String why) {
    return new NearjoinException(ErrorCode.NOT_FOUND, why);
  }
}
