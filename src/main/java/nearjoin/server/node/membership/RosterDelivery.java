package nearjoin.server.node.membership;

import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.NearjoinException;

/**
 * Sends members the roster. The run log lists those that still lack an urgent change, such as a
 * revocation, and whichever voter leads keeps trying them.
 */
public final class RosterDelivery implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RosterDelivery.class.getName());

  private final VoterContext voter;
  private final BackgroundTask task;
  private final Set<String> toldSinceStart = ConcurrentHashMap.newKeySet();
  private volatile boolean tellsAll;

  public RosterDelivery(VoterContext voter) {
    this.voter = voter;
    task = new BackgroundTask(voter.self() + " delivers the roster", voter.timing(), this::step);
    task.start();
  }

  /** Returns the absent offices. Each learns the news at its next contact with a voter. */
  Set<String> tell(Collection<String> offices) throws InterruptedException {
    Map<String, NearjoinException> failures = send(offices).failures();
    failures.forEach(
        (office, e) -> LOG.log(Level.INFO, "{0} is told later: {1}", office, e.getMessage()));
    return failures.keySet();
  }

  /**
   * For an only voter that has restarted. Its log may have gone back, and it begins no epoch, which
   * would have the offices lodge their positions again.
   */
  public void tellAllOnce() {
    tellsAll = true;
  }

  Set<String> notTold() {
    return voter.log().read(state -> state.members().notTold());
  }

  @Override
  public void close() {
    task.close();
  }

  private Replies<Nothing> send(Collection<String> offices) throws InterruptedException {
    Roster roster = voter.log().read(LogState::roster);
    Parallel.Asker<Nothing> sending =
        office -> voter.sendRoster(office, roster, voter.timing().briefPatience());
    // This node first, for it needs the address of an office that has just joined.
    Parallel.askEach(List.of(voter.self()), sending);
    Replies<Nothing> replies = Parallel.askEach(offices, sending);
    toldSinceStart.addAll(replies.answers().keySet());
    Set<String> told = notTold();
    told.retainAll(replies.answers().keySet());
    if (!told.isEmpty()) {
      voter.log().submit(new Entry.RosterDelivered(told, roster.version()));
    }
    return replies;
  }

  private boolean step() throws InterruptedException {
    voter.rosters().see(voter.log().read(LogState::roster));
    if (voter.log().obstacle().isEmpty() && voter.log().leads()) {
      Set<String> due = due();
      if (!due.isEmpty() && !send(due).failures().isEmpty()) {
        // An absent one needs time.
        Thread.sleep(voter.timing().briefPatience());
      }
    }
    return false;
  }

  private Set<String> due() {
    Set<String> due = notTold();
    if (tellsAll) {
      voter.log().read(LogState::roster).members().keySet().stream()
          .filter(office -> !toldSinceStart.contains(office))
          .forEach(due::add);
    }
    return due;
  }
}
