package nearjoin.server.node.office;

import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.KnownRoster;

/**
 * Keeps this node's copies of the roster and the credentials current. Every contact with a voter
 * shows its {@link CopyVersions}. What then fails, such as a fetch or a write to a full disk, is
 * repeated here, and an office that has heard nothing for long checks in.
 */
public final class CopyKeeper implements AutoCloseable {
  private final NodeContext context;
  private final KnownRoster roster;
  private final CredentialCopy credentials;
  private final WriteGate gate;

  private final BackgroundTask task;

  public CopyKeeper(
      NodeContext context, KnownRoster roster, CredentialCopy credentials, WriteGate gate) {
    this.context = context;
    this.roster = roster;
    this.credentials = credentials;
    this.gate = gate;
    task = new BackgroundTask(context.office() + " keeps its copies", context.timing(), this::step);
    task.start();
  }

  /** Catches up with what a voter has shown in an answer that followed a commit. */
  void compare(CopyVersions versions) throws InterruptedException {
    if (roster.differsFrom(versions.rosterVersion())) {
      gate.checkIn();
    } else {
      credentials.compareConfirmed(versions.credentials());
    }
  }

  /** A voter checks in only with its own log, which no longer reaches it if it has moved. */
  void noteRefusal(CopyVersions versions) throws InterruptedException {
    if (versions.rosterVersion() > roster.get().version()
        && roster.get().hasVoter(context.office())) {
      roster.refresh();
    }
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean step() throws InterruptedException {
    Thread.sleep(context.timing().patience().dividedBy(10));

    gate.checkInIfDue();
    credentials.catchUp();
    roster.requireSaved();
    return false;
  }
}
