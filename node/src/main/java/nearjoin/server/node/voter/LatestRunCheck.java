package nearjoin.server.node.voter;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import nearjoin.cluster.coordinator.PublicationNotice;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunDoubt;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.SeenRuns;

/**
 * Settles a {@link RunDoubt}. An office that has restarted may have gone back with the voters. So
 * it takes the word of all offices, or of enough that have run on since before the doubt.
 */
final class LatestRunCheck {
  private final VoterContext context;

  /** By the doubt's epoch, and then by office. */
  private final Map<Long, Map<String, SeenRuns>> answers = new ConcurrentHashMap<>();

  LatestRunCheck(VoterContext context) {
    this.context = context;
  }

  /** A confirmed read of a state whose latest complete run may be named as that. */
  <T> T read(Function<LogState, T> reader) throws InterruptedException {
    if (context.log().readConfirmed(LogState::whyNoLatestRun).isPresent()) {
      var _ = askIfDue();
    }
    return context
        .log()
        .read(
            state -> {
              Optional<String> refusal = state.requireRestored().whyNoLatestRun();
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
    if (doubt == null) {
      return true;
    }
    answers.keySet().removeIf(it -> it < doubt.epoch());
    Map<String, SeenRuns> heard =
        answers.computeIfAbsent(doubt.epoch(), _ -> new ConcurrentHashMap<>());
    Roster roster = log.read(LogState::roster);
    var _ =
        Parallel.askEachUntilQuiet(
            roster.offices().stream().filter(it -> !heard.containsKey(it)).toList(),
            context.timing().slowLeader(),
            office -> {
              // An answer counts even if it comes after its round.
              heard.put(office, ask(office, doubt));
              return office;
            });
    Map<String, SeenRuns> seen = Map.copyOf(heard);
    boolean enough = areEnough(seen, roster, doubt);
    if (!doubt.hearing(log.read(state -> highestRun(seen, state)), enough).equals(doubt)) {
      // Confirmed, or a run that this copy has yet to apply would look like a lost one.
      long highest = log.readConfirmed(state -> highestRun(seen, state));
      log.submit(new Entry.NoteSeenRun(doubt.epoch(), highest, enough, context.clock().millis()));
    }
    return seen.keySet().containsAll(roster.offices());
  }

  /** A cutoff tells something only if the log has never had its run. */
  private static long highestRun(Map<String, SeenRuns> seen, LogState state) {
    long lastNumber = state.runs().lastNumber();
    return seen.values().stream()
        .mapToLong(it -> Math.max(it.announced(), it.cutoff() > lastNumber ? it.cutoff() : 0))
        .reduce(0, Math::max);
  }

  /** A published run has had every office's cutoff, and a {@link PublicationNotice}. */
  private static boolean areEnough(Map<String, SeenRuns> seen, Roster roster, RunDoubt doubt) {
    List<String> hearers = roster.officesWithoutVote();
    List<SeenRuns> sure =
        hearers.stream().filter(seen::containsKey).map(seen::get).filter(SeenRuns::ranOn).toList();
    return seen.keySet().containsAll(roster.offices())
        || sure.stream().anyMatch(it -> it.cutoff() < doubt.firstOpen())
        || sure.size() + PublicationNotice.needed(hearers.size()) > hearers.size();
  }

  private SeenRuns ask(String office, RunDoubt doubt) throws InterruptedException {
    return NodeCalls.SEEN_RUNS.ask(
        context.transport(), office, doubt.epoch(), context.timing().briefPatience());
  }
}
