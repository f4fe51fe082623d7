package nearjoin.server.node.hub;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a hub's copies of the roster and the credentials current, and starts its byte counts. An
 * office does both along with its writes and cutoffs, which a hub does not have.
 */
public final class HubRole implements AutoCloseable {
  /** A hub that the voters have forgotten gets no call from them, so it must ask. */
  private static final Duration LONGEST_SILENCE = Duration.ofHours(6);

  private final NodeContext context;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final CredentialCopy credentials;
  private final BackgroundTask checkingIn;
  private final BackgroundTask keeping;
  private volatile @Nullable Instant lastCheckIn;

  public HubRole(
      NodeContext context, KnownRoster roster, AnyVoter voters, CredentialCopy credentials) {
    this.context = context;
    this.roster = roster;
    this.voters = voters;
    this.credentials = credentials;
    checkingIn =
        new BackgroundTask(context.office() + " checks in", context.timing(), this::checkIn);
    keeping =
        new BackgroundTask(context.office() + " keeps its copies", context.timing(), this::keep);
    roster.onDoubt(checkingIn::wake);
    checkingIn.start();
    keeping.start();
  }

  public void serve(Transport forVoters, TrafficMeter meter) {
    OfficeCalls.serveRosters(forVoters, roster, (_, offered) -> adopt(offered));
    OfficeCalls.TRAFFIC.serve(forVoters, (_, question) -> meter.read(question));
    OfficeCalls.SENDERS.serve(forVoters, (_, run) -> meter.sendersIn(run));
    OfficeCalls.BEGIN_COUNT.serve(
        forVoters,
        (_, run) -> {
          meter.mark(run);
          return Nothing.NOTHING;
        });
    OfficeCalls.CUTOFF.serve(
        forVoters,
        (_, _) -> {
          throw new NearjoinException(ErrorCode.NOT_READY, context.office() + " runs as a hub.");
        });
  }

  public Optional<NearjoinException> obstacle() {
    if (roster.excludesThisOffice()) {
      return Optional.of(roster.outsider());
    } else if (lastCheckIn == null || !roster.get().hasMember(context.office())) {
      return Optional.of(
          new NearjoinException(
              ErrorCode.NOT_READY,
              context.office() + " has not yet heard from the voters that it is a member."));
    }
    return roster.wrongKind();
  }

  @Override
  public void close() {
    keeping.close();
    checkingIn.close();
  }

  private Nothing adopt(Roster offered) throws InterruptedException {
    credentials.checkUnlessNext(offered);
    roster.adopt(offered);
    // A joining voter cannot check in before the caller has added it.
    if (roster.differsFrom(offered.version()) && !roster.get().hasVoter(context.office())) {
      // Either the offer is late or the run log has gone back, and only a quorum can tell which.
      var _ = checkIn();
    }
    // The run log may have gone back, and lack this hub's release.
    checkingIn.wake();
    roster.requireSaved();
    return Nothing.NOTHING;
  }

  private boolean checkIn() throws InterruptedException {
    NodeCalls.CheckIn answer = roster.checkIn(voters, null);
    if (answer.member()) {
      credentials.compareConfirmed(answer.credentials());
      if (!roster.isSaved()) {
        roster.save();
      }
    }
    lastCheckIn = context.clock().instant();
    return true;
  }

  private boolean keep() throws InterruptedException {
    Thread.sleep(context.timing().patience().dividedBy(10));
    Instant last = lastCheckIn;
    Duration gap = obstacle().isPresent() ? context.timing().patience() : LONGEST_SILENCE;
    if (last != null
        && Duration.between(last, context.clock().instant()).abs().compareTo(gap) > 0) {
      checkingIn.wake();
    }
    credentials.catchUp();
    roster.requireSaved();
    return false;
  }
}
