package nearjoin.cluster.verdicts;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A voter's background work on verdicts. Every voter keeps its files in step with the run log. The
 * leader also files new events, and carries verdicts to each new run.
 */
public final class VerdictKeeper implements AutoCloseable {
  private final VerdictStore store;
  private final ResultStore results;
  private final RunLog log;
  private final BackgroundTask filing;
  private final BackgroundTask carrying;
  private final VerdictIndexer indexer;
  private volatile long securedVersion = -1;
  private long filedSerial = -1;

  private long importedRun;
  private @Nullable VerdictCarrier unfinished;

  public VerdictKeeper(VerdictStore store, ResultStore results) {
    this.store = store;
    this.results = results;
    StoreContext context = store.context();
    log = context.log();
    filing = new BackgroundTask(context.self() + " keeps verdicts", context.timing(), this::file);
    carrying =
        new BackgroundTask(context.self() + " carries verdicts", context.timing(), this::carry);
    indexer = new VerdictIndexer(store, results);
    filing.start();
    carrying.start();
  }

  /** Why this voter may lack verdicts, if it may. */
  public Optional<String> obstacle() {
    return securedVersion >= 0 && securedVersion == head().filesVersion()
        ? indexer.obstacle()
        : Optional.ofNullable(filing.lastError())
            .or(() -> Optional.of("It is checking its verdicts.").filter(_ -> securedVersion < 0));
  }

  @Override
  public void close() {
    indexer.close();
    carrying.close();
    filing.close();
  }

  private boolean file() throws InterruptedException {
    if (log.obstacle().isPresent()) {
      return false;
    }
    do {
      VerdictLog.Head head = head();
      if (head.filesVersion() != securedVersion) {
        var _ = store.view();
        store.files().sweep();
        securedVersion = head.filesVersion();
      }
      if (!log.leads() || head.serial() == filedSerial) {
        break;
      }
      VerdictView view = store.view();
      Parallel.onPlatformThread(
          () -> new VerdictFlusher(store.context(), store.files()).flushIfDue(view));
      filedSerial = view.serial();
    } while (true);
    new VerdictRescuer(store).rescue();
    return false;
  }

  private boolean carry() throws InterruptedException {
    long latest =
        log.read(
            state ->
                state
                    .runs()
                    .latestComplete()
                    .filter(_ -> VerdictStore.hasVerdicts(state))
                    .map(RunReport::run)
                    .orElse(0L));
    if (latest == 0 || log.obstacle().isPresent()) {
      return false;
    }
    if (log.leads() && (head().carriedRun() < latest || importedRun < latest)) {
      Parallel.onPlatformThread(() -> carryTo(latest));
    } else {
      // It holds result files open.
      unfinished = null;
    }
    return false;
  }

  private Nothing carryTo(long latest) throws InterruptedException {
    List<RunSubjects> kept = keptRuns();
    if (kept.isEmpty() || kept.getFirst().report().run() != latest) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "Run " + latest + " is gone, or no longer the latest.");
    }
    for (RunSubjects run : importedRun < latest ? kept : List.<RunSubjects>of()) {
      new VerdictImporter(store).importInto(run);
    }
    importedRun = latest;
    VerdictView view = store.view();
    if (view.head().carriedRun() < latest) {
      VerdictCarrier carrier =
          unfinished != null && unfinished.fits(kept, view)
              ? unfinished
              : new VerdictCarrier(store, kept, view);
      unfinished = carrier;
      Set<String> absent = carrier.carry();
      unfinished = absent.isEmpty() ? null : carrier;
      if (absent.isEmpty() || head().triedRun() < latest) {
        log.append(new Entry.CarriedVerdicts(latest, view.serial(), absent.isEmpty()));
      }
      if (!absent.isEmpty()) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE, "Some verdicts wait for " + String.join(", ", absent) + ".");
      }
    }
    return NOTHING;
  }

  /** Newest first. */
  private List<RunSubjects> keptRuns() throws InterruptedException {
    return RunSubjects.ofKept(log, results).reversed();
  }

  private VerdictLog.Head head() {
    return log.read(state -> state.verdictLog().head());
  }
}
