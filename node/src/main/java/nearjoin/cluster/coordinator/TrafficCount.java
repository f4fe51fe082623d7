package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.cluster.coordinator.TrafficMeter.Question;
import nearjoin.cluster.coordinator.TrafficMeter.Reading;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.common.concurrent.Parallel;

/** Adds up the nodes' {@link TrafficMeter}s at the end of a run. It waits for no absent node. */
final class TrafficCount {
  private static final String PUBLICATION = "publication";

  /** The result waits for the count. What a silent node sent is counted by its receivers. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  /** So many names cost about as much as another call. */
  private static final int MOST_NAMES = 25;

  private final VoterContext context;

  /** An earlier leader may have spent bytes, restarted, and only then been asked for its cutoff. */
  private final Set<String> doubtful = new TreeSet<>();

  /**
   * Hubs that did not answer as the run began. They have no count, and are not waited for again.
   */
  private final Set<String> absentHubs = new TreeSet<>();

  /** Starts the counts of the leader and the hubs, unless it is too late for that. */
  TrafficCount(VoterContext context, Attempt attempt) throws InterruptedException {
    this.context = context;
    long run = attempt.run();
    doubtful.addAll(context.log().read(state -> state.runs().earlierLeaders(attempt)));
    if (context.log().read(state -> state.runs().withoutCutoff(attempt)).contains(context.self())) {
      context.meter().mark(run);
    }
    if (context.log().read(state -> state.runs().report(run).cutoffs().isEmpty())) {
      beginAtHubs(run);
    }
    if (context.meter().markedRun() != run) {
      doubtful.add(context.self());
    }
  }

  private void beginAtHubs(long run) throws InterruptedException {
    List<String> hubs = new ArrayList<>(context.log().read(LogState::roster).hubs());
    if (hubs.remove(context.self())) {
      context.meter().mark(run);
    }
    Parallel.Asker<Nothing> begin =
        hub ->
            OfficeCalls.BEGIN_COUNT.ask(
                context.transport(), hub, run, context.timing().briefPatience());
    absentHubs.addAll(Parallel.askEachUntilQuiet(hubs, QUIET, begin).failures().keySet());
  }

  /**
   * All nodes are asked again if one turns out to have no count. So the absent ones are left out,
   * and those that may have restarted are asked first.
   *
   * @param checkpointBytes the size of what the join adds to the entry that publishes the run
   */
  RunTraffic collect(RunReport run, int checkpointBytes, ProgressBoard.Absences absences)
      throws InterruptedException {
    List<String> voters = context.voters();
    Set<String> nodes = new TreeSet<>(run.cutoffs().keySet());
    nodes.addAll(voters);
    Roster roster = context.log().read(LogState::roster);
    nodes.addAll(roster.hubs());
    nodes.removeAll(absentHubs);
    Set<String> unmarked = new TreeSet<>(doubtful);
    unmarked.addAll(absentHubs);
    absences.current().stream().filter(nodes::contains).forEach(unmarked::add);
    nodes.removeAll(absences.current());
    List<String> returned = absences.ever().stream().filter(nodes::contains).toList();
    if (!returned.isEmpty()) {
      Map<String, Reading> first = read(run, returned, unmarked);
      addUnmarked(returned, first, unmarked);
      nodes.removeIf(node -> returned.contains(node) && !first.containsKey(node));
    }
    Map<String, Reading> readings = read(run, nodes, unmarked);
    if (addUnmarked(nodes, readings, unmarked)) {
      readings.putAll(read(run, readings.keySet(), unmarked));
    }
    // The entry that holds the count cannot be counted afterwards, so its size is added ahead.
    long entryBytes =
        ControlCodec.encode(sum(readings, unmarked, 0, 0)).length + (long) checkpointBytes;
    long nearVoters = voters.stream().filter(roster.neighboursOf(context.self())::contains).count();
    return sum(readings, unmarked, entryBytes * (voters.size() - 1), entryBytes * nearVoters);
  }

  /** Returns whether there were any that had not been known. */
  private static boolean addUnmarked(
      Collection<String> asked, Map<String, Reading> readings, Set<String> unmarked) {
    return unmarked.addAll(
        asked.stream()
            .filter(node -> !readings.containsKey(node) || !readings.get(node).marked())
            .toList());
  }

  /** The leader reads its own meter last, so that it counts this round too. */
  private Map<String, Reading> read(RunReport run, Collection<String> nodes, Set<String> unmarked)
      throws InterruptedException {
    String leader = unmarked.contains(context.self()) ? null : context.self();
    Question question = new Question(run.run(), run.base(), leader, Set.copyOf(unmarked));
    Map<String, Reading> readings =
        Parallel.askEachUntilQuiet(nodes, QUIET, node -> ask(node, question)).answers();
    readings.put(context.self(), context.meter().read(question));
    return readings;
  }

  /** Telling every node of every absent one would grow with the square of the cluster. */
  private Reading ask(String node, Question question) throws InterruptedException {
    int version = context.clusterVersion();
    Duration patience = context.timing().briefPatience();
    Set<String> unmarked = question.unmarked();
    if (unmarked.size() > MOST_NAMES && version >= Release.THIRD_VERSION) {
      unmarked =
          new TreeSet<>(
              List.of(
                  OfficeCalls.SENDERS.ask(context.transport(), node, question.run(), patience)));
      unmarked.add(node);
      unmarked.retainAll(question.unmarked());
    }
    Question asked = new Question(question.run(), question.base(), question.leader(), unmarked);
    return OfficeCalls.TRAFFIC.ask(context.transport(), node, asked, version, patience);
  }

  private static RunTraffic sum(
      Map<String, Reading> readings,
      Set<String> unmarked,
      long publicationBytes,
      long publicationWithinSite) {
    Map<String, Long> byPhase = new TreeMap<>(Map.of(PUBLICATION, publicationBytes));
    Map<String, RunTraffic.Link> byNode = new TreeMap<>();
    readings.forEach(
        (node, reading) -> {
          reading.byPhase().forEach((phase, bytes) -> byPhase.merge(phase, bytes, Long::sum));
          byNode.put(node, reading.link());
        });
    return new RunTraffic(
        byPhase.values().stream().mapToLong(Long::longValue).sum(),
        byPhase,
        byNode,
        readings.values().stream().mapToLong(Reading::failedRunsBytes).sum(),
        readings.values().stream().mapToLong(Reading::otherBytes).sum(),
        List.copyOf(unmarked),
        publicationWithinSite
            + readings.values().stream().mapToLong(Reading::withinSiteBytes).sum());
  }
}
