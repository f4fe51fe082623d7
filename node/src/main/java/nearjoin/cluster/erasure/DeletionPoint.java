package nearjoin.cluster.erasure;

import nearjoin.cluster.erasure.ErasureCalls.Deletion;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.entities.RecordName;
import nearjoin.records.store.Position;
import nearjoin.results.query.Result;
import org.jspecify.annotations.Nullable;

/**
 * Where an erasure's deletion lies among the office's writes and among the runs. What comes after
 * it is a new record under the same id, which the erasure spares.
 *
 * @param deletion null for a retired office, which has no later writes
 * @param latestBefore the latest complete run before the deletion
 * @param newestAtDeletion the newest run that had been asked for after it
 */
record DeletionPoint(
    StoreContext context,
    ResultStore results,
    RecordName name,
    @Nullable Deletion deletion,
    int incarnation,
    long latestBefore,
    long newestAtDeletion) {

  /** To be called as soon as the office has answered. */
  static DeletionPoint after(
      StoreContext context,
      ResultStore results,
      RecordName name,
      @Nullable Deletion deletion,
      long latestBefore)
      throws InterruptedException {
    int incarnation = incarnationOf(context, name);
    long newest =
        context
            .log()
            .readConfirmed(
                it -> it.runs().newest(1).stream().mapToLong(RunReport::run).max().orElse(0));
    return new DeletionPoint(context, results, name, deletion, incarnation, latestBefore, newest);
  }

  /** Runs may have completed while this waited for its turn, with a new record under the id. */
  long lastRunBefore(long lastRun) throws InterruptedException {
    for (RunReport run : context.log().read(state -> state.runs().held()).reversed()) {
      if (run.run() <= lastRun && !followsDeletion(run) && !hasANewerRecord(run)) {
        return run.run();
      }
    }
    return 0;
  }

  /** For a run that may have waited for its cutoff until after the deletion, and has lost that. */
  private boolean hasANewerRecord(RunReport run) throws InterruptedException {
    int itsIncarnation =
        run.facts().losses().stream()
            .filter(loss -> loss.office().equals(name.office()))
            .mapToInt(AcceptedLoss::incarnation)
            .max()
            .orElse(0);
    return run.run() > latestBefore
        && run.cutoffs().isEmpty()
        && results.result(run.facts().digest()).map(Result::records).stream()
            .flatMapToLong(all -> all.versionsOf(name.office(), name.id()).mapToLong(all::sequence))
            .min()
            .stream()
            .anyMatch(oldest -> isNewerWrite(itsIncarnation, oldest));
  }

  boolean isNewerRun(long number) {
    return context
        .log()
        .read(state -> state.runs().find(number))
        .filter(run -> run.published() != null && followsDeletion(run))
        .isPresent();
  }

  /** Without versions there was no deletion now, and so no place in the office's writes. */
  boolean isNewerWrite(int itsIncarnation, long sequence) {
    return deletion != null
        && deletion.versions() > 0
        && itsIncarnation == incarnation
        && sequence > deletion.sequence();
  }

  private boolean followsDeletion(RunReport run) {
    if (deletion == null || run.run() <= latestBefore) {
      return false;
    }
    Position cutoff = run.cutoffs().get(name.office());
    // A run that is no longer kept has lost its cutoffs, but one asked for later was cut later.
    return cutoff == null
        ? run.run() > newestAtDeletion && incarnationOf(context, name) == incarnation
        : isNewerCutoff(cutoff);
  }

  boolean isNewerCutoff(Position cutoff) {
    return deletion != null
        && cutoff.incarnation() == incarnation
        && cutoff.sequence() >= deletion.sequence();
  }

  private static int incarnationOf(StoreContext context, RecordName name) {
    return context
        .log()
        .read(it -> it.position(name.office()))
        .map(Position::incarnation)
        .orElse(0);
  }
}
