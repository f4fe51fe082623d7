package nearjoin.audit;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshots;
import org.jspecify.annotations.Nullable;

/** A node's part in audits: it answers as an office, and as a voter performs one at a time. */
public final class Audits implements AutoCloseable {
  public static final int USUAL_SAMPLE = 1_000;
  public static final int LARGEST_SAMPLE = 10_000;

  static final String PHASE = "audit";

  /** Opens the run to audit. */
  public interface RunSource {
    PublishedRun open() throws InterruptedException;
  }

  private record Job(String key, FutureTask<AuditReport> report) {}

  private final ComputePool pool = new ComputePool();
  private final OfficeCalls offices;
  private final Traffic traffic;
  private @Nullable Job latest;

  /** The transport must admit voters only, since the answers tell of records. */
  public Audits(Transport transport, Snapshots store, Traffic traffic, Timing timing) {
    this.traffic = traffic;
    offices = new OfficeCalls(transport, timing, pool);
    var office = new OfficeAudit(store);
    transport.serve(
        DrawRequest.ROUTE,
        (_, request) -> pool.compute(() -> office.draw(DrawRequest.decode(request)).encode()));
    transport.serve(
        ScanRequest.ROUTE,
        (_, request) -> pool.compute(() -> office.scan(ScanRequest.decode(request)).encode()));
  }

  /** Starts an audit, unless the latest has this key. Empty if it does not end within the wait. */
  public Optional<AuditReport> audit(
      String key, RunSource source, int sample, long seed, Duration wait)
      throws InterruptedException {
    if (sample < 1 || sample > LARGEST_SAMPLE) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A sample is 1 to " + LARGEST_SAMPLE + " records; found " + sample + ".");
    }
    try {
      return Optional.of(
          jobFor(key, source, sample, seed).report().get(wait.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException stillRunning) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw Parallel.explain(e.getCause() == null ? e : e.getCause());
    }
  }

  @Override
  public synchronized void close() {
    if (latest != null) {
      latest.report().cancel(true);
    }
    pool.close();
  }

  private synchronized Job jobFor(String key, RunSource source, int sample, long seed)
      throws InterruptedException {
    if (latest != null && latest.key().equals(key)) {
      return latest;
    }
    if (latest != null && !latest.report().isDone()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "Another audit is under way on this voter.");
    }
    var audit = new Audit(source.open(), sample, seed, offices, this::bytesMoved);
    latest = new Job(key, new FutureTask<>(audit::perform));
    Thread.startVirtualThread(latest.report());
    return latest;
  }

  /** The voter is one end of all that an audit sends. */
  private long bytesMoved() {
    return traffic.byPhase().entrySet().stream()
        .filter(phase -> phase.getKey().equals(PHASE) || phase.getKey().equals(Traffic.HANDSHAKE))
        .mapToLong(phase -> phase.getValue().sent() + phase.getValue().received())
        .sum();
  }
}
