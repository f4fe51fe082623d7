package nearjoin.cluster.witness;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.WitnessChoice;
import nearjoin.common.concurrent.Parallel;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * The leader's watch over the hubs that witness writes. An office that has lost one of its
 * witnesses has none to spare, and gives no cutoff once it and another have restarted. So a hub
 * that stays silent is suspended, and other hubs take its place until it has been back for as long.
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

  /** For each hub, how many looks in a row have found it otherwise than the roster has it. */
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
    Parallel.Asker<Testimony> probe =
        hub ->
            Testimony.CALL.ask(
                transport, hub, Testimony.Question.ABOUT_NOBODY, timing.briefPatience());
    Set<String> silent = Parallel.askEach(roster.hubs(), probe).failures().keySet();
    List<String> odd =
        roster.hubs().stream()
            .filter(hub -> silent.contains(hub) != roster.suspended().contains(hub))
            .toList();
    streaks.keySet().retainAll(odd);
    Set<String> suspended = new TreeSet<>(roster.suspended());
    for (String hub : odd) {
      if (streaks.merge(hub, 1, Integer::sum) >= LOOKS && !suspended.remove(hub)) {
        suspended.add(hub);
      }
    }
    if (!suspended.equals(roster.suspended())) {
      change(roster, suspended, silent);
    }
    return false;
  }

  /**
   * Two absent witnesses may hold writes that nobody else knows of. Only an operator decides then.
   */
  private void change(Roster roster, Set<String> suspended, Set<String> silent)
      throws InterruptedException {
    List<String> absent =
        silent.stream().filter(WitnessChoice.of(roster).hubs()::contains).toList();
    WitnessChoice next = WitnessChoice.of(roster.suspending(suspended));
    boolean mends = !absent.isEmpty() || !suspended.containsAll(roster.suspended());
    if (mends
        && absent.size() < Math.max(1, next.needed())
        && Collections.disjoint(silent, next.hubs())) {
      for (String hub : absent) {
        Departure.prepare(hub, transport, timing, log);
      }
      log.append(new Entry.SuspendWitnesses(suspended));
    }
  }
}
