package nearjoin.cluster.coordinator;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import nearjoin.cluster.log.Call;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Passes the lead on when the leader's own disk or network holds the runs up. For one thread. */
final class LeadershipTransfer {
  private static final System.Logger LOG = System.getLogger(LeadershipTransfer.class.getName());

  private final VoterContext context;
  private long heldUpRun;
  private int tries;

  LeadershipTransfer(VoterContext context) {
    this.context = context;
  }

  /**
   * A new leader fetches all findings again, and its disk may be full too. So the wait doubles with
   * each try for the same run.
   */
  void transferIfDue(long oldestRun, Duration diskHasFailedFor) throws InterruptedException {
    tries = oldestRun == heldUpRun ? tries : 0;
    heldUpRun = oldestRun;
    if (diskHasFailedFor.compareTo(context.timing().election().multipliedBy(1L << tries)) < 0) {
      return;
    }
    tries++;
    transferToOneOf(context.log().voters(), "This disk takes no result");
  }

  void transferToOneOf(Collection<String> voters, String why) throws InterruptedException {
    for (String voter : successorsAmong(voters)) {
      try {
        requirePresent(voter);
        context.log().handOverTo(voter);
        LOG.log(Level.WARNING, "{0}, so {1} leads now.", why, voter);
        return;
      } catch (NearjoinException e) {
        LOG.log(Level.INFO, "{0} has not taken the lead: {1}", voter, e.getMessage());
      }
    }
  }

  /** The log serves no read while it waits for a successor. Any answer will do, a refusal too. */
  private void requirePresent(String voter) throws InterruptedException {
    try {
      var _ =
          MedianClock.TIME.ask(
              context.transport(), voter, Call.Nothing.NOTHING, context.timing().briefPatience());
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.UNREACHABLE) {
        throw e;
      }
    }
  }

  /** In a ring, so that two full or cut-off voters do not pass the lead back and forth. */
  private List<String> successorsAmong(Collection<String> voters) {
    return voters.stream()
        .filter(it -> !it.equals(context.self()))
        .sorted(
            Comparator.comparing((String it) -> it.compareTo(context.self()) < 0)
                .thenComparing(Comparator.naturalOrder()))
        .toList();
  }
}
