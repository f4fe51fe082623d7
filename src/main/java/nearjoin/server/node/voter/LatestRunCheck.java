package nearjoin.server.node.voter;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunDoubt;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeCalls;

/** Settles a {@link RunDoubt}. It asks only offices that do not vote, whose disks are others. */
record LatestRunCheck(VoterContext context) {

  /** A confirmed read of a state whose latest complete run may be named as that. */
  <T> T read(Function<LogState, T> reader) throws InterruptedException {
    context.log().submit(new Entry.Barrier());
    if (context.log().read(LogState::runDoubt).flatMap(RunDoubt::refusal).isPresent()) {
      var _ = askIfDue();
    }
    return context
        .log()
        .read(
            state -> {
              Optional<String> refusal =
                  state.requireRestored().runDoubt().flatMap(RunDoubt::refusal);
              if (refusal.isPresent()) {
                throw new NearjoinException(ErrorCode.NOT_READY, refusal.get());
              }
              return reader.apply(state);
            });
  }

  /** Returns whether nothing is left to ask. */
  boolean askIfDue() throws InterruptedException {
    RunLog log = context.log();
    RunDoubt doubt = log.read(LogState::runDoubt).orElse(null);
    if (doubt == null || doubt.stage() != RunDoubt.Stage.UNASKED) {
      return true;
    }
    Roster roster = log.read(LogState::roster);
    List<String> offices = roster.offices().stream().filter(it -> !roster.hasVoter(it)).toList();
    Collection<Long> seen =
        Parallel.askEachUntilAnswered(offices, context.timing().slowLeader(), this::lastRunAt)
            .answers()
            .values();
    long highest = seen.stream().reduce(0L, Math::max);
    if (seen.size() < offices.size()
        && (seen.isEmpty() || highest < log.read(state -> state.runs().latestCompleteNumber()))) {
      // Those that have answered are new, or on old disks themselves.
      return false;
    }
    // If a run under way has a lost one's number, its cutoffs will show that.
    boolean underWay =
        log.read(state -> state.runs().running()).stream().anyMatch(it -> it.run() == highest);
    log.submit(new Entry.NoteLostRun(doubt, highest > doubt.lastRun() && !underWay ? highest : 0));
    return true;
  }

  private long lastRunAt(String office) throws InterruptedException {
    return NodeCalls.LAST_RUN.ask(
        context.transport(), office, Call.Nothing.NOTHING, context.timing().briefPatience());
  }
}
