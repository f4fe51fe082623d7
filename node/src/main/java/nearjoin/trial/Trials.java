package nearjoin.trial;

import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import nearjoin.audit.DrawRequest;
import nearjoin.audit.OfficeAudit;
import nearjoin.audit.OfficeCalls;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.LatestJob;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.RecordStore;

/** A node's part in trials: it answers as an office, and as a voter performs one at a time. */
public final class Trials implements AutoCloseable {
  static final String PHASE = "trial";

  /** Says what to try. It is asked once for each trial. */
  public interface SpecSource {
    TrialSpec get() throws InterruptedException;
  }

  private final ComputePool pool = new ComputePool();
  private final LatestJob<TrialReport> job =
      new LatestJob<>("Another trial is under way on this voter.");
  private final Transport transport;
  private final OfficeCalls calls;
  private final Traffic traffic;

  /** The transport must admit voters only, since the answers tell of records. */
  public Trials(Transport transport, Traffic traffic, Timing timing) {
    this.transport = transport;
    this.traffic = traffic;
    calls = new OfficeCalls(transport, timing, pool, "The trial needs %s's records.");
  }

  /**
   * Has this node answer for its records.
   *
   * @param requireIntact throws {@code RECORDS_LOST} while the office is known to lack some
   */
  public void serve(RecordStore store, Runnable requireIntact) {
    var office = new OfficeTrial(store);
    serve(
        CensusRequest.ROUTE,
        bytes -> {
          requireIntact.run();
          return office.census(CensusRequest.decode(bytes)).encode();
        });
    serve(RuleTrial.SAMPLE, bytes -> office.sample(SampleRequest.decode(bytes)));
    serve(ProbeRequest.ROUTE, bytes -> office.draw(ProbeRequest.decode(bytes)).encode());
    serve(SweepRequest.ROUTE, bytes -> office.sweep(SweepRequest.decode(bytes)).encode());
    serve(
        PairScorer.DRAW, bytes -> new OfficeAudit(store).draw(DrawRequest.decode(bytes)).encode());
    serve(MeasureRequest.ROUTE, bytes -> office.measure(MeasureRequest.decode(bytes)).encode());
  }

  /** Starts a trial, unless the latest has this key. Empty if it does not end within the wait. */
  public Optional<TrialReport> trial(String key, SpecSource spec, Duration wait)
      throws InterruptedException {
    return job.await(
        key,
        () -> new Trial(spec.get(), calls, () -> OfficeCalls.bytesMoved(traffic, PHASE))::perform,
        wait);
  }

  @Override
  public void close() {
    job.close();
    pool.close();
  }

  private void serve(Route route, UnaryOperator<byte[]> answer) {
    transport.serve(route, (_, request) -> pool.compute(() -> answer.apply(request)));
  }
}
