package nearjoin.server.node;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;

/**
 * Has offices fetch their credentials, and keeps trying those that did not. The list is not logged:
 * after a restart, an office's next contact with any voter shows what it has missed.
 */
final class CredentialDelivery implements AutoCloseable {
  private final NodeContext context;
  private final KnownRoster roster;
  private final BackgroundTask task;

  /** Each with the change that it is to hear of, so that an earlier call does not settle it. */
  private final Map<String, Long> owed = new ConcurrentHashMap<>();

  private final AtomicLong changes = new AtomicLong();
  private volatile long changedNanos;

  CredentialDelivery(NodeContext context, KnownRoster roster) {
    this.context = context;
    this.roster = roster;
    task =
        new BackgroundTask(
            context.office() + " delivers credentials", context.timing(), this::retry);
    task.start();
  }

  Set<String> notTold() {
    return Set.copyOf(owed.keySet());
  }

  /** Returns the offices that have not saved their share by the time that the answers pause. */
  Set<String> tell(Collection<String> offices, Duration quiet) throws InterruptedException {
    long change = changes.incrementAndGet();
    changedNanos = System.nanoTime();
    offices.forEach(office -> owed.merge(office, change, Math::max));
    try {
      return Parallel.askEachUntilQuiet(offices, quiet, this::send).failures().keySet();
    } finally {
      task.wake();
    }
  }

  @Override
  public void close() {
    task.close();
  }

  private Nothing send(String office) throws InterruptedException {
    Long change = owed.get(office);
    if (change != null) {
      CredentialCalls.CHANGED.ask(
          context.transport(), office, Nothing.NOTHING, context.timing().briefPatience());
      owed.remove(office, change);
    }
    return Nothing.NOTHING;
  }

  private boolean retry() throws InterruptedException {
    Roster known = roster.get();
    owed.keySet().removeIf(office -> !known.hasMember(office) || !known.hasVoter(context.office()));
    if (!owed.isEmpty()) {
      Duration absence = Duration.ofNanos(System.nanoTime() - changedNanos);
      // A short absence costs seconds, and a long one few packets.
      Duration election = context.timing().election();
      Thread.sleep(
          Duration.ofNanos(
              Math.clamp(absence.toNanos() / 20, election.toNanos() / 5, election.toNanos() * 6)));
      Parallel.askEach(Set.copyOf(owed.keySet()), this::send);
    }
    return owed.isEmpty();
  }
}
