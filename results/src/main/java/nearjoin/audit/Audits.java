package nearjoin.audit;

import java.time.Duration;
import java.util.Optional;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.LatestJob;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshots;

/** A node's part in audits: it answers as an office, and as a voter performs one at a time. */
public final class Audits implements AutoCloseable {
  public static final int USUAL_SAMPLE = 1_000;
  public static final int LARGEST_SAMPLE = 10_000;

  static final String PHASE = "audit";

  /** Opens the run to audit. */
  public interface RunSource {
    PublishedRun open() throws InterruptedException;

    /**
     * Throws if the opened result and the offices' records may have parted for another reason than
     * a fault.
     */
    default void requireUndisturbed() throws InterruptedException {}
  }

  private final ComputePool pool = new ComputePool();
  private final OfficeCalls offices;
  private final Traffic traffic;
  private final LatestJob<AuditReport> job =
      new LatestJob<>("Another audit is under way on this voter.");

  /** The transport must admit voters only, since the answers tell of records. */
  public Audits(Transport transport, Snapshots store, Traffic traffic, Timing timing) {
    this.traffic = traffic;
    offices =
        new OfficeCalls(transport, timing, pool, "The audit needs %s's records as of the run.");
    var office = new OfficeAudit(store);
    transport.serve(
        DrawRequest.ROUTE,
        (_, request) -> pool.compute(() -> office.draw(DrawRequest.decode(request)).encode()));
    transport.serve(
        ScanRequest.ROUTE,
        (_, request) -> pool.compute(() -> office.scan(ScanRequest.decode(request)).encode()));
  }

  /**
   * Starts an audit, unless the latest has this key. Empty if it does not end within the wait.
   *
   * @param partial whether to go on without the offices that cannot answer
   */
  public Optional<AuditReport> audit(
      String key, RunSource source, int sample, long seed, boolean partial, Duration wait)
      throws InterruptedException {
    requireValidSample(sample);
    return job.await(
        key,
        () -> {
          var audit =
              new Audit(
                  source.open(),
                  sample,
                  seed,
                  new AuditedOffices(offices, partial),
                  this::bytesMoved);
          return () -> {
            AuditReport report = audit.perform();
            if (!report.disagreements().isEmpty()) {
              source.requireUndisturbed();
            }
            return report;
          };
        },
        wait);
  }

  public static void requireValidSample(int sample) {
    if (sample < 1 || sample > LARGEST_SAMPLE) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A sample is 1 to " + LARGEST_SAMPLE + " records; found " + sample + ".");
    }
  }

  @Override
  public void close() {
    job.close();
    pool.close();
  }

  private long bytesMoved() {
    return OfficeCalls.bytesMoved(traffic, PHASE);
  }
}
