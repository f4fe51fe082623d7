package nearjoin.server.node;

import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.trail.AuditTrail;

/** Makes the trail's copies equal at the start and after a gap, as soon as both disks work. */
final class TrailKeeper implements AutoCloseable {
  private static final String FOLDER = "trail";

  private final BackgroundTask task;
  private final AuditTrail trail;

  TrailKeeper(NodeContext context) {
    String name = context.transport().self() + " keeps the trail";
    task = new BackgroundTask(name, context.timing(), this::catchUp);
    trail =
        new AuditTrail(
            context.data().resolve(FOLDER), context.mirror().resolve(FOLDER), task::wake);
    task.start();
  }

  AuditTrail trail() {
    return trail;
  }

  Optional<String> problem() {
    return Optional.ofNullable(task.lastError());
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean catchUp() {
    return trail.catchUp();
  }
}
