package nearjoin.cluster.entities;

import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.EntityLog;
import nearjoin.cluster.resultstore.StoreContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link EntityStore} in step with the run log, from the moment that the log is current.
 */
public final class EntityKeeper implements AutoCloseable {
  private final EntityStore store;
  private final BackgroundTask task;
  private volatile @Nullable EntityLog secured;

  public EntityKeeper(EntityStore store) {
    this.store = store;
    StoreContext context = store.context();
    task = new BackgroundTask(context.self() + " keeps entities", context.timing(), this::catchUp);
    task.start();
  }

  /** Why the store may be incomplete, if it may. */
  public Optional<String> obstacle() {
    return Optional.ofNullable(task.lastError())
        .or(() -> Optional.of("It is checking its entities.").filter(_ -> secured == null));
  }

  /** Whether it has fetched all that the log names now, as a voter must before another leaves. */
  public boolean isCurrent() {
    EntityLog held = secured;
    EntityLog head = store.head();
    return held != null && held.version() == head.version() && held.tables().equals(head.tables());
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean catchUp() throws InterruptedException {
    if (store.context().log().obstacle().isEmpty() && !isCurrent()) {
      EntityLog head = store.head();
      store.sweep();
      // An upgraded voter is not ready, and so the upgrade not done, while a folder alone has
      // links.
      new LinkBook(store).copyEarlierLinks();
      secured = head;
    }
    return false;
  }
}
