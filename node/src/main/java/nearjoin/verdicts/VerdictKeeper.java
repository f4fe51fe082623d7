package nearjoin.verdicts;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.verdicts.carrying.DigestRecorder;
import nearjoin.verdicts.carrying.VerdictCarrier;
import nearjoin.verdicts.legacy.VerdictImporter;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictFlusher;
import nearjoin.verdicts.store.VerdictIndexer;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;

/**
 * A voter's background work on verdicts. Every voter keeps its files in step with the run log. The
 * leader also files new events, carries verdicts to each new result, and records their digests.
 */
public final class VerdictKeeper implements AutoCloseable {
  private final VerdictStore store;
  private final ResultStore results;
  private final RunLog log;
  private final BackgroundTask filing;
  private final BackgroundTask carrying;
  private final BackgroundTask recording;
  private final VerdictIndexer indexer;
  private final BulkWatch bulk;
  private volatile long securedVersion = -1;
  private long filedSerial = -1;

  private long importedRun;
  private final InRole<VerdictCarrier> carrier;
  private final InRole<DigestRecorder> recorder;

  public VerdictKeeper(VerdictStore store, ResultStore results) {
    this.store = store;
    this.results = results;
    StoreContext context = store.context();
    log = context.log();
    bulk = new BulkWatch(context.timing().election().multipliedBy(2), System::nanoTime);
    filing = new BackgroundTask(context.self() + " keeps verdicts", context.timing(), this::file);
    carrying =
        new BackgroundTask(context.self() + " carries verdicts", context.timing(), this::carry);
    recording =
        new BackgroundTask(
            context.self() + " records what was judged", context.timing(), this::record);
    carrier = new InRole<>(log, log::leads, () -> new VerdictCarrier(store, results));
    recorder = new InRole<>(log, log::leads, () -> new DigestRecorder(store, results));
    indexer = new VerdictIndexer(store, results);
    filing.start();
    carrying.start();
    recording.start();
  }

  /** Why this voter may lack verdicts, if it may. */
  public Optional<String> obstacle() {
    return isCurrent()
        ? indexer.obstacle()
        : Optional.ofNullable(filing.lastError())
            .or(() -> Optional.of("It is checking its verdicts.").filter(_ -> securedVersion < 0));
  }

  /** Whether it has fetched the files that the log names now. */
  public boolean isCurrent() {
    return securedVersion == head().filesVersion();
  }

  @Override
  public void close() {
    indexer.close();
    recording.close();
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
      boolean inBulk = bulk.isArriving(head);
      if (!log.leads() || head.serial() == filedSerial) {
        break;
      }
      VerdictView view = store.view();
      VerdictFlusher flusher = new VerdictFlusher(store.context(), store.files());
      if (!Parallel.onPlatformThread(
              () -> inBulk ? flusher.flushIfUrgent(view) : flusher.flushIfDue(view))
          && inBulk) {
        break;
      }
      filedSerial = view.serial();
    } while (true);
    new VerdictRescuer(store).rescue();
    return false;
  }

  private boolean carry() throws InterruptedException {
    Optional<VerdictCarrier> own = carrier.get();
    if (own.isPresent()) {
      importOldVerdicts();
      requireNone(own.get().carry(), "Some verdicts wait for ");
    }
    return false;
  }

  private boolean record() throws InterruptedException {
    Optional<DigestRecorder> own = recorder.get();
    if (own.isPresent() && !bulk.isArriving(head())) {
      requireNone(own.get().record(), "The digests of some verdicts wait for ");
    }
    return false;
  }

  private void importOldVerdicts() throws InterruptedException {
    long latest =
        log.read(state -> state.verdicts().isEmpty() ? 0 : state.runs().latestCompleteNumber());
    if (importedRun < latest) {
      for (RunSubjects run : RunSubjects.ofKept(log, results).reversed()) {
        new VerdictImporter(store).importInto(run);
      }
      importedRun = latest;
    }
  }

  private static void requireNone(Set<String> absent, String what) {
    if (!absent.isEmpty()) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, what + String.join(", ", absent) + ".");
    }
  }

  /** A worker that remembers how far it has come. It begins anew if this voter's role does. */
  private static final class InRole<T> {
    private final RunLog log;
    private final BooleanSupplier hasRole;
    private final Supplier<T> maker;
    private @Nullable T worker;
    private List<Long> begunUnder = List.of();

    InRole(RunLog log, BooleanSupplier hasRole, Supplier<T> maker) {
      this.log = log;
      this.hasRole = hasRole;
      this.maker = maker;
    }

    /** Empty also while there is no verdict. */
    Optional<T> get() {
      if (log.obstacle().isPresent()
          || !hasRole.getAsBoolean()
          || !log.read(VerdictStore::hasVerdicts)) {
        worker = null;
        return Optional.empty();
      }
      // Once another voter's state is adopted, a serial number may stand for another event. And
      // offices of a later version can tell more.
      List<Long> now =
          log.read(
              state ->
                  List.of(
                      state.reconciliation().lastAdopted(),
                      (long) state.roster().clusterVersion()));
      worker = worker == null || !now.equals(begunUnder) ? maker.get() : worker;
      begunUnder = now;
      return Optional.of(worker);
    }
  }

  private VerdictLog.Head head() {
    return log.read(state -> state.verdictLog().head());
  }
}
