package nearjoin.cluster.witness;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.WitnessChoice;
import nearjoin.common.concurrent.Parallel;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * The leader's watch over the hubs and reserves that witness writes. An office that has lost one of
 * its witnesses has none to spare, and gives no cutoff once it and another have restarted. So one
 * that stays silent is suspended, and others take its place until it has been back for as long.
 *
 * <p>That gives up no evidence: an office's former witnesses count until it has released them. See
 * journal/a-lost-witness.md.
 */
public final class WitnessWatch implements AutoCloseable {
  /** By default they are a minute apart, so this outlasts the restart of a machine. */
  private static final int LOOKS = 10;

  private final Transport transport;
  private final Timing timing;
  private final RunLog log;
  private final BackgroundTask task;

  /** For each node, how many looks in a row have found it otherwise than the roster has it. */
  private final Map<String, Integer> streaks = new TreeMap<>();

  public WitnessWatch(Transport transport, Timing timing, RunLog log) {
    this.transport = transport;
    this.timing = timing;
    this.log = log;
    task = new BackgroundTask(transport.self() + " watches the witnesses", timing, this::look);
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean look() throws InterruptedException {
    Thread.sleep(timing.lull());
    Roster roster = log.read(LogState::roster);
    if (!log.leads() || log.obstacle().isPresent()) {
      streaks.clear();
      return false;
    }
    Set<String> watched = new TreeSet<>(roster.hubs());
    if (roster.clusterVersion() >= Release.FOURTH_VERSION) {
      watched.addAll(WitnessChoice.of(roster).reserves());
      watched.addAll(roster.suspended());
    }
    Parallel.Asker<Testimony> probe =
        node ->
            Testimony.CALL.ask(
                transport, node, Testimony.Question.ABOUT_NOBODY, timing.briefPatience());
    Set<String> silent = Parallel.askEach(watched, probe).failures().keySet();
    List<String> odd =
        watched.stream()
            .filter(node -> silent.contains(node) != roster.suspended().contains(node))
            .toList();
    streaks.keySet().retainAll(odd);
    Set<String> suspended = new TreeSet<>(roster.suspended());
    for (String node : odd) {
      if (streaks.merge(node, 1, Integer::sum) >= LOOKS && !suspended.remove(node)) {
        suspended.add(node);
      }
    }
    if (!suspended.equals(roster.suspended())) {
      change(roster, suspended, silent);
    }
    return false;
  }

  /**
   * Two absent witnesses of one office may hold writes that nobody else knows of. Only an operator
   * decides then.
   */
  private void change(Roster roster, Set<String> suspended, Set<String> silent)
      throws InterruptedException {
    Set<List<String>> absent = absentByPanel(roster, silent);
    Set<String> before = union(absent);
    Set<String> after = union(absentByPanel(roster.suspending(suspended), silent));
    boolean mends = !after.containsAll(before) || !suspended.containsAll(roster.suspended());
    if (mends
        && before.containsAll(after)
        && absent.stream()
            .allMatch(it -> it.size() < Math.max(2, WitnessChoice.of(roster).needed()))) {
      for (String node : before) {
        Departure.prepare(node, transport, timing, log);
      }
      log.append(new Entry.SuspendWitnesses(suspended));
    }
  }

  private static Set<List<String>> absentByPanel(Roster roster, Set<String> silent) {
    WitnessChoice choice = WitnessChoice.of(roster);
    return roster.offices().stream()
        .map(office -> choice.panelOf(office).named().stream().filter(silent::contains).toList())
        .collect(Collectors.toSet());
  }

  private static Set<String> union(Set<List<String>> lists) {
    return lists.stream().flatMap(List::stream).collect(Collectors.toSet());
  }
}
