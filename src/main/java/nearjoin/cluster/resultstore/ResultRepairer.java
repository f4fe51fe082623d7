package nearjoin.cluster.resultstore;

import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ResultStore} in step with the run log, from the moment that the log is current.
 */
public final class ResultRepairer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ResultRepairer.class.getName());

  private final StoreContext context;
  private final ResultStore store;
  private final BackgroundTask chore;
  private long seenIndex = -1;
  private volatile @Nullable Holdings secured;

  private record Holdings(Set<String> digests, boolean runUnderWay) {
    static Holdings of(RunStateMachine runs) {
      return new Holdings(runs.files(), runs.underWay());
    }
  }

  public ResultRepairer(StoreContext context, ResultStore store) {
    this.context = context;
    this.store = store;
    chore = new BackgroundTask(context.self() + " keeps results", context.timing(), this::tend);
    chore.start();
  }

  /** Why the store may be incomplete, if it may. */
  public Optional<String> obstacle() {
    return Optional.ofNullable(chore.trouble())
        .or(() -> secured == null ? Optional.of("It is checking its results.") : Optional.empty());
  }

  @Override
  public void close() {
    chore.close();
  }

  private boolean tend() throws InterruptedException {
    long index = context.log().applied();
    if (index != seenIndex && context.log().obstacle().isEmpty()) {
      Holdings wanted = context.log().read(state -> Holdings.of(state.runs()));
      if (!wanted.equals(secured)) {
        secure(wanted.digests());
        store.sweep();
        secured = wanted;
        prepareLatestForReaders();
      }
      seenIndex = index;
    }
    return false;
  }

  /** Grouping a large result takes seconds, which its first reader should not wait for. */
  private void prepareLatestForReaders() throws InterruptedException {
    Optional<RunReport> latest = context.log().read(state -> state.runs().latestComplete());
    if (latest.isPresent()) {
      store
          .result(latest.get().facts().digest())
          .ifPresent(result -> Thread.ofPlatform().daemon().start(result::clusters));
    }
  }

  private void secure(Set<String> digests) throws InterruptedException {
    Holdings before = secured;
    for (String digest : digests) {
      if ((before == null || !before.digests().contains(digest)) && !store.secure(digest)) {
        LOG.log(Level.ERROR, "No voter has an intact copy of the file {0}.", digest);
      }
    }
  }
}
