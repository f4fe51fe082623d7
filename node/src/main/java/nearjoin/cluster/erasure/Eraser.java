package nearjoin.cluster.erasure;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import nearjoin.cluster.coordinator.Coordinator;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.entities.EntityEraser;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.resultstore.ResultEraser;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.RecordName;
import nearjoin.records.tokens.ValidRecord;

/**
 * A voter's part in erasures: it drives those that it is asked for, and sweeps for any. The leader
 * also goes on asking the members that were away.
 */
public final class Eraser implements AutoCloseable {
  private final StoreContext context;
  private final ResultStore results;
  private final Notes notes;
  private final EntityEraser entities;
  private final InstantSource clock;
  private final Turns turns = new Turns();
  private final BackgroundTask collector;

  /**
   * Registers the voter's routes.
   *
   * @param folders those in which this node may set files aside
   */
  public Eraser(
      StoreContext context,
      ResultStore results,
      Notes notes,
      EntityStore entities,
      Coordinator coordinator,
      InstantSource clock,
      Path... folders) {
    this.context = context;
    this.results = results;
    this.clock = clock;
    this.entities = new EntityEraser(entities);
    this.notes = notes;
    new ResultEraser(results).serve();
    ErasureCalls.SWEEP.serve(
        context.transport(),
        (_, logIndex) -> {
          context.log().awaitApplied(logIndex);
          ErasureCalls.SetAside old =
              Retry.within(context.timing(), () -> sweep(coordinator, folders));
          // Notes pass through the run log on their way into files.
          context.log().dropEntriesUpTo(context.log().applied());
          return old;
        });
    ErasureCalls.DROP_ENTRIES.serve(
        context.transport(),
        (_, logIndex) -> {
          context.log().awaitApplied(logIndex);
          context.log().dropEntriesUpTo(logIndex);
          return Call.Nothing.NOTHING;
        });
    collector =
        new BackgroundTask(context.self() + " finishes erasures", context.timing(), this::collect);
    collector.start();
  }

  /**
   * Does all that it can now. Another call does the rest.
   *
   * @param by who asks, for the verdicts' histories
   */
  public ErasureReceipt erase(String office, String id, String by) throws InterruptedException {
    return begin(office, id, by).make();
  }

  public Retry.Request<ErasureReceipt> begin(String office, String id, String by)
      throws InterruptedException {
    return begin(office, id, by, false);
  }

  /**
   * Has the office delete the record. Returns the rest, which is done with or without a client.
   *
   * @param withUnlistedNotes also erase the notes of earlier releases that may or may not be about
   *     it
   */
  public Retry.Request<ErasureReceipt> begin(
      String office, String id, String by, boolean withUnlistedNotes) throws InterruptedException {
    RecordName name = new RecordName(office, ValidRecord.checkId(id));
    ErasureAttempt attempt =
        new ErasureAttempt(context, results, notes, entities, clock, name, withUnlistedNotes);
    attempt.delete();
    return () -> {
      attempt.erasePresentNotes(by);
      return turns.take(() -> attempt.finish(by));
    };
  }

  @Override
  public void close() {
    collector.close();
  }

  private boolean collect() throws InterruptedException {
    Thread.sleep(context.timing().lull());
    if (context.log().leads()) {
      MemberRound.collect(
          context,
          context.log().read(state -> state.erasureDebts().all()),
          new NotReached(context));
    }
    return false;
  }

  private ErasureCalls.SetAside sweep(Coordinator coordinator, Path[] folders)
      throws InterruptedException {
    Optional<Progress> driven = coordinator.progress();
    if (driven.isPresent()
        && context.log().read(state -> state.runs().report(driven.get().run()).finished())) {
      throw new NearjoinException(ErrorCode.NOT_READY, "A failed run may still be writing files.");
    }
    results.sweepAfterErasure();
    notes.sweep();
    entities.sweep();
    return ErasureCalls.SetAside.in(folders);
  }
}
