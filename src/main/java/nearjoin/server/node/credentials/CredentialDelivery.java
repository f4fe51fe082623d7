package nearjoin.server.node.credentials;

import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.voter.Voter;
import nearjoin.server.node.voter.VoterLifecycle;

/**
 * Has offices fetch their credentials, and keeps trying those that did not. The voter that took a
 * change does so from memory. The run log also lists those that lack a revocation, and whichever
 * voter leads tries them.
 */
public final class CredentialDelivery implements AutoCloseable {
  private final NodeContext context;
  private final KnownRoster roster;
  private final VoterLifecycle voter;
  private final BackgroundTask task;

  /** Each with the change that it is to hear of, so that an earlier call does not settle it. */
  private final Map<String, Long> owed = new ConcurrentHashMap<>();

  /** Those of the log's debts that this voter has paid, until the log has heard of it. */
  private final Map<String, Long> paid = new ConcurrentHashMap<>();

  private final AtomicLong changes = new AtomicLong();
  private volatile long changedNanos = System.nanoTime();
  private long revocationsSeen;
  private boolean mayHaveForgotten;

  public CredentialDelivery(NodeContext context, KnownRoster roster, VoterLifecycle voter) {
    this.context = context;
    this.roster = roster;
    this.voter = voter;
    mayHaveForgotten = Files.exists(context.data().resolve(ClusterCopies.CREDENTIALS));
    task =
        new BackgroundTask(
            context.office() + " delivers credentials", context.timing(), this::step);
    task.start();
  }

  Set<String> notTold() {
    Set<String> offices = new HashSet<>(owed.keySet());
    offices.addAll(unpaid().keySet());
    return offices;
  }

  /** Returns the offices that have not saved their share by the time that the answers pause. */
  Set<String> tell(Collection<String> offices, Duration quiet) throws InterruptedException {
    owe(offices);
    Map<String, Long> debts = unpaid();
    return Parallel.askEachUntilQuiet(offices, quiet, office -> send(office, debts))
        .failures()
        .keySet();
  }

  @Override
  public void close() {
    task.close();
  }

  private void owe(Collection<String> offices) {
    long change = changes.incrementAndGet();
    changedNanos = System.nanoTime();
    offices.forEach(office -> owed.merge(office, change, Math::max));
  }

  /**
   * @param debts the log's, as read before this call
   */
  private Nothing send(String office, Map<String, Long> debts) throws InterruptedException {
    Long change = owed.get(office);
    Long debt = debts.get(office);
    if (change != null || debt != null) {
      CredentialCalls.CHANGED.ask(
          context.transport(), office, Nothing.NOTHING, context.timing().briefPatience());
      if (change != null) {
        owed.remove(office, change);
      }
      if (debt != null) {
        paid.merge(office, debt, Math::max);
      }
    }
    return Nothing.NOTHING;
  }

  private boolean step() throws InterruptedException {
    Roster known = roster.get();
    owed.keySet().removeIf(office -> !known.hasMember(office) || !known.hasVoter(context.office()));
    RunLog log = caughtUpLog().orElse(null);
    if (log == null) {
      return false;
    }
    noteNews(log);
    if (!due(log).isEmpty()) {
      Duration absence = Duration.ofNanos(System.nanoTime() - changedNanos);
      // A short absence costs seconds, and a long one few packets.
      Duration election = context.timing().election();
      Thread.sleep(
          Duration.ofNanos(
              Math.clamp(absence.toNanos() / 20, election.toNanos() / 5, election.toNanos() * 6)));
      Map<String, Long> debts = unpaid();
      Parallel.askEach(due(log), office -> send(office, debts));
    }
    Map<String, Long> delivered = Map.copyOf(paid);
    if (!delivered.isEmpty()) {
      log.submit(new Entry.CredentialsDelivered(delivered));
      delivered.forEach(paid::remove);
    }
    return false;
  }

  private void noteNews(RunLog log) {
    Roster logged = log.read(LogState::roster);
    if (mayHaveForgotten && logged.clusterVersion() < Release.SECOND_VERSION) {
      // Such a log lists no debts, and this voter's own list went when it stopped.
      owe(logged.members().keySet());
    }
    mayHaveForgotten = false;
    long revocations = log.read(state -> state.credentials().debts().revocations());
    if (revocations != revocationsSeen) {
      revocationsSeen = revocations;
      changedNanos = System.nanoTime();
    }
  }

  private Set<String> due(RunLog log) {
    return log.leads() ? notTold() : Set.copyOf(owed.keySet());
  }

  private Map<String, Long> unpaid() {
    Map<String, Long> settled = Map.copyOf(paid);
    Map<String, Long> debts = new HashMap<>();
    caughtUpLog().ifPresent(log -> debts.putAll(log.read(it -> it.credentials().debts().owed())));
    settled.forEach(debts::remove);
    return debts;
  }

  private Optional<RunLog> caughtUpLog() {
    return voter.current().map(Voter::log).filter(log -> log.obstacle().isEmpty());
  }
}
