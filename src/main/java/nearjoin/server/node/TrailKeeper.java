package nearjoin.server.node;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Release;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.TrailReport;
import nearjoin.server.trail.AuditTrail;
import nearjoin.server.trail.TrailId;

/**
 * Makes the trail's copies equal at the start and after a gap, as soon as both disks work. It also
 * asks the voters, after each start and change of the roster, whether this office has had another
 * trail. A restored backup comes with a new roster, and may know of one.
 */
final class TrailKeeper implements AutoCloseable {
  private static final String FOLDER = "trail";

  private final KnownRoster roster;
  private final AnyVoter voters;
  private final BackgroundTask task;
  private final BackgroundTask reporting;
  private final AuditTrail trail;
  private final TrailId id;

  TrailKeeper(NodeContext context, KnownRoster roster, AnyVoter voters) {
    this.roster = roster;
    this.voters = voters;
    String self = context.transport().self();
    Path folder = context.data().resolve(FOLDER);
    Path mirror = context.mirror().resolve(FOLDER);
    task = new BackgroundTask(self + " keeps the trail", context.timing(), this::catchUp);
    reporting = new BackgroundTask(self + " reports its trail", context.timing(), this::report);
    trail = new AuditTrail(folder, mirror, task::wake);
    id = new TrailId(trail, List.of(folder, mirror));
    roster.onChange(reporting::wake);
    task.start();
    reporting.start();
  }

  AuditTrail trail() {
    return trail;
  }

  Optional<String> problem() {
    return Optional.ofNullable(task.lastError());
  }

  @Override
  public void close() {
    reporting.close();
    task.close();
  }

  private boolean catchUp() {
    return trail.catchUp();
  }

  private boolean report() throws InterruptedException {
    if (roster.get().clusterVersion() >= Release.THIRD_VERSION && !roster.excludesThisOffice()) {
      id.adopt(voters.askEachOnce(TrailReport.CALL, id.get()));
    }
    return true;
  }
}
