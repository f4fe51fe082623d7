package nearjoin.suggest;

import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import nearjoin.audit.OfficeCalls;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.LatestJob;
import nearjoin.common.concurrent.Parallel;
import nearjoin.config.Timing;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.RecordStore;
import nearjoin.trial.RollCall;

/** A node's part in suggestions: it answers as an office, and as a voter makes one at a time. */
public final class Suggestions implements AutoCloseable {
  static final String PHASE = "suggestion";

  /** Says what to suggest. It is asked once for each suggestion. */
  public interface SpecSource {
    SuggestionSpec get() throws InterruptedException;
  }

  private final ComputePool pool = new ComputePool();
  private final LatestJob<Suggestion> job =
      new LatestJob<>("Another suggestion is under way on this voter.");
  private final OfficeCalls calls;
  private final InstantSource clock;

  /** The transport must admit voters only, since the answers tell of records. */
  public Suggestions(Transport transport, Timing timing, InstantSource clock) {
    this.clock = clock;
    calls = new OfficeCalls(transport, timing, pool, "The suggestion needs %s's records.");
  }

  /**
   * Has this node answer for its records.
   *
   * @param requireIntact throws {@code RECORDS_LOST} while the office is known to lack some
   */
  public void serve(RecordStore store, Runnable requireIntact) {
    var office = new OfficeAnswers(store);
    serve(
        OfficeAnswers.PROFILE,
        _ -> {
          requireIntact.run();
          return office.profile(store.position());
        });
    serve(SketchRequest.ROUTE, message -> office.sketches(SketchRequest.decode(message)));
    serve(PairRequest.ROUTE, message -> office.pairs(PairRequest.decode(message)));
  }

  /** Starts one, unless the latest has this key. Empty if it does not end within the wait. */
  public Optional<Suggestion> suggest(String key, SpecSource source, Duration wait)
      throws InterruptedException {
    return job.await(
        key,
        () -> {
          SuggestionSpec spec = source.get();
          // The model computes for seconds, and a virtual thread is never preempted.
          return () -> Parallel.onPlatformThread(() -> suggest(spec));
        },
        wait);
  }

  @Override
  public void close() {
    job.close();
    pool.close();
  }

  private Suggestion suggest(SuggestionSpec spec) throws InterruptedException {
    RollCall roll = RollCall.of(spec.offices(), calls);
    Map<String, String> absent = new TreeMap<>(roll.absent());
    Map<String, byte[]> profiles =
        calls.askEachIntact(
            roll.present().keySet(), OfficeAnswers.PROFILE, _ -> new byte[0], absent);
    int year = clock.instant().atOffset(ZoneOffset.UTC).getYear();
    return new Suggester(spec, profiles, absent, calls::askEach, year).suggest();
  }

  private void serve(Route route, UnaryOperator<byte[]> answer) {
    calls.transport().serve(route, (_, request) -> pool.compute(() -> answer.apply(request)));
  }
}
