package nearjoin.server.node.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.config.Timing;

/**
 * Tells members of a change, and keeps trying those that have not saved it. The run log lists the
 * members that lack an urgent change, and whichever voter leads tries them. A voter may also owe
 * members a call from memory.
 *
 * <p>Every debt has a number, which is read before the call. So a call that began before a change
 * never settles that change's debt.
 */
public final class Announcer implements AutoCloseable {
  private final Topic topic;
  private final Timing timing;
  private final Supplier<Optional<RunLog>> runLog;
  private final BackgroundTask task;
  private final Map<String, Long> owed = new ConcurrentHashMap<>();

  /** Those of the log's debts that this voter has paid, until the log has heard of it. */
  private final Map<String, Long> paid = new ConcurrentHashMap<>();

  private final Set<String> beingCalled = ConcurrentHashMap.newKeySet();
  private final AtomicLong changes = new AtomicLong();
  private final AtomicReference<Predicate<Roster>> owesAll = new AtomicReference<>(_ -> false);
  private List<Long> newestSeen = List.of(0L, 0L);
  private long changedNanos = System.nanoTime();
  private long retryNanos = changedNanos;

  /**
   * Those that have been called in vain since the last change, and rest until {@link #retryNanos}.
   */
  private final Set<String> tried = new HashSet<>();

  /** One kind of fact of which members keep a copy. */
  public interface Topic {
    /** The members that the log lists, each with a number that rises at every change. */
    Map<String, Long> debts(RunLog log);

    /** Begins a round of calls. Each returns once the member has saved every change so far. */
    Parallel.Asker<Call.Nothing> beginRound() throws InterruptedException;

    /** The entries that take these debts off the log's list. */
    List<Entry> receipts(Map<String, Long> paid);
  }

  /**
   * @param runLog empty while this node has none to go by
   */
  public Announcer(String name, Topic topic, Timing timing, Supplier<Optional<RunLog>> runLog) {
    this.topic = topic;
    this.timing = timing;
    this.runLog = runLog;
    task = new BackgroundTask(name, timing, this::step);
    task.start();
  }

  /** This voter keeps trying them until it stops, whether or not the log lists them. */
  public void owe(Collection<String> members) {
    long change = changes.incrementAndGet();
    members.forEach(member -> owed.merge(member, change, Math::max));
  }

  /** Likewise for all members, if the roster passes the test once the log has caught up. */
  public void oweAllIf(Predicate<Roster> test) {
    owesAll.set(test);
  }

  public Set<String> notTold() {
    Set<String> members = new TreeSet<>(owed.keySet());
    members.addAll(unpaid().keySet());
    return members;
  }

  /** One round of calls, for the caller to make. Each success settles that member's debts. */
  public Parallel.Asker<Call.Nothing> beginRound() throws InterruptedException {
    Map<String, Long> fromMemory = Map.copyOf(owed);
    Map<String, Long> logged = unpaid();
    Parallel.Asker<Call.Nothing> call = topic.beginRound();
    return member -> {
      beingCalled.add(member);
      try {
        var _ = call.ask(member);
        owed.remove(member, fromMemory.get(member));
        Optional.ofNullable(logged.get(member)).ifPresent(it -> paid.merge(member, it, Math::max));
        return Call.Nothing.NOTHING;
      } finally {
        beingCalled.remove(member);
      }
    };
  }

  /** Also happens by itself, a moment later. */
  void logReceipts(RunLog log) throws InterruptedException {
    Map<String, Long> delivered = Map.copyOf(paid);
    if (!delivered.isEmpty()) {
      for (Entry receipt : topic.receipts(delivered)) {
        log.submit(receipt);
      }
      delivered.forEach(paid::remove);
    }
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean step() throws InterruptedException {
    Map<String, Long> logged = unpaid();
    RunLog log = runLog.get().filter(it -> it.obstacle().isEmpty()).orElse(null);
    if (log == null) {
      return false;
    }
    Roster roster = log.read(LogState::roster);
    if (owesAll.getAndSet(_ -> false).test(roster)) {
      owe(roster.members().keySet());
    }
    // A member may have joined since the roster above was read.
    owed.keySet().removeIf(member -> !log.read(LogState::roster).hasMember(member));
    noteChanges(logged);
    Set<String> due = new TreeSet<>(owed.keySet());
    if (log.leads()) {
      due.addAll(logged.keySet());
    }
    if (System.nanoTime() - retryNanos >= 0) {
      tried.clear();
    }
    due.removeIf(member -> beingCalled.contains(member) || tried.contains(member));
    if (!due.isEmpty()) {
      // Calls to silent members run on, so that those hold up no later change.
      Replies<Call.Nothing> replies = Parallel.askEachUntilQuiet(due, timing.pause(), beginRound());
      tried.addAll(replies.failures().keySet());
      long now = System.nanoTime();
      retryNanos = now + timing.pauseForUntold(Duration.ofNanos(now - changedNanos)).toNanos();
    }
    logReceipts(log);
    return false;
  }

  private void noteChanges(Map<String, Long> logged) {
    List<Long> newest = List.of(changes.get(), logged.values().stream().reduce(0L, Math::max));
    if (!newest.equals(newestSeen)) {
      newestSeen = newest;
      tried.clear();
      changedNanos = System.nanoTime();
    }
  }

  private Map<String, Long> unpaid() {
    Map<String, Long> settled = Map.copyOf(paid);
    Map<String, Long> debts = new HashMap<>(runLog.get().map(topic::debts).orElse(Map.of()));
    settled.forEach(debts::remove);
    return debts;
  }
}
