package nearjoin.verdicts.store;

import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.results.query.Result;
import nearjoin.verdicts.model.RunSubjects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link VerdictIndex} of the latest run up to date in the background. At the registry's
 * size, making it takes seconds, which no reader should wait for.
 */
public final class VerdictIndexer implements AutoCloseable {
  private final VerdictStore store;
  private final ResultStore results;
  private final BackgroundTask task;
  private volatile boolean triedOnce;
  private @Nullable Moment indexed;

  private record Moment(RunReport run, long serial) {}

  public VerdictIndexer(VerdictStore store, ResultStore results) {
    this.store = store;
    this.results = results;
    StoreContext context = store.context();
    task = new BackgroundTask(context.self() + " indexes verdicts", context.timing(), this::step);
    task.start();
  }

  /** A voter that has just started sends readers to the others, until they need not wait for it. */
  public Optional<String> obstacle() {
    return triedOnce || latest().isEmpty()
        ? Optional.empty()
        : Optional.of("It is indexing its verdicts.");
  }

  @Override
  public void close() {
    task.close();
  }

  private boolean step() throws InterruptedException {
    if (store.context().log().obstacle().isPresent()) {
      return false;
    }
    try {
      Moment now = latest().orElse(null);
      if (now != null && !now.equals(indexed)) {
        index(now.run());
        indexed = now;
      }
    } finally {
      triedOnce = true;
    }
    return false;
  }

  private void index(RunReport run) throws InterruptedException {
    Optional<Result> result = results.result(run.facts().digest());
    if (result.isPresent()) {
      VerdictReader reader =
          new VerdictReader(store, store.view(), new RunSubjects(run, result.get()));
      Indexed<RunVerdicts> marked = reader.index();
      var _ = reader.formerFindings();
      store.index().saved().saveIfDue(marked);
    }
  }

  /** Empty while there is no verdict, since there is then little to prepare. */
  private Optional<Moment> latest() {
    return store
        .context()
        .log()
        .read(
            state ->
                state
                    .runs()
                    .latestComplete()
                    .map(run -> new Moment(run, state.verdictLog().head().serial()))
                    .filter(it -> it.serial() > 0));
  }
}
