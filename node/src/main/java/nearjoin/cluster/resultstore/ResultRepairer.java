package nearjoin.cluster.resultstore;

import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ResultStore} in step with the run log, from the moment that the log is current.
 */
public final class ResultRepairer implements AutoCloseable {
  private final StoreContext context;
  private final ResultStore store;
  private final BackgroundTask task;
  private long seenIndex = -1;
  private volatile @Nullable Holdings secured;

  public ResultRepairer(StoreContext context, ResultStore store) {
    this.context = context;
    this.store = store;
    task = new BackgroundTask(context.self() + " keeps results", context.timing(), this::catchUp);
    task.start();
  }

  /** Why the store may be incomplete, if it may. */
  public Optional<String> obstacle() {
    return Optional.ofNullable(task.lastError())
        .or(() -> secured == null ? Optional.of("It is checking its results.") : Optional.empty());
  }

  /** Whether it has fetched all that the log names now, as a voter must before another leaves. */
  public boolean isCurrent() {
    Holdings held = secured;
    return held != null
        && held.files().containsAll(context.log().read(state -> state.runs().files()));
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean catchUp() throws InterruptedException {
    store.expireChecks();
    long index = context.log().applied();
    if (index != seenIndex && context.log().obstacle().isEmpty()) {
      Holdings wanted = context.log().read(state -> Holdings.of(state.runs()));
      if (!wanted.equals(secured)) {
        secure(wanted);
        store.sweep();
        secured = wanted;
      }
      seenIndex = index;
    }
    return false;
  }

  private void secure(Holdings wanted) throws InterruptedException {
    Holdings before = secured;
    for (String digest : wanted.files()) {
      if (before == null || !before.files().contains(digest)) {
        store.secure(digest, wanted);
      }
    }
  }
}
