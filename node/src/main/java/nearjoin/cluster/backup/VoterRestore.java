package nearjoin.cluster.backup;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.resultstore.Replication;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Waits;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;

/** A voter's side of a restore. Every step is safe to repeat, through any voter. */
public final class VoterRestore {
  private static final Call<Long, Nothing> SECURE =
      new Call<>(28, "result-copies", Long.class, Nothing.class);

  private final ClusterId cluster;
  private final Collection<String> founders;
  private final StoreContext context;
  private final ResultStore results;
  private final VerdictFolder verdicts;
  private final EntityStore entities;

  /**
   * @param founders the offices in this voter's founding file
   */
  public VoterRestore(
      ClusterId cluster,
      Collection<String> founders,
      StoreContext context,
      ResultStore results,
      VerdictFolder verdicts,
      EntityStore entities) {
    this.cluster = cluster;
    this.founders = founders;
    this.context = context;
    this.results = results;
    this.verdicts = verdicts;
    this.entities = entities;
    SECURE.serve(context.transport(), (_, logIndex) -> secure(logIndex));
  }

  /**
   * Throws unless the backup may be restored here.
   *
   * @param adopt whether it may be another cluster's
   */
  public void check(SavedState saved, boolean adopt) throws InterruptedException {
    if (!adopt && !saved.cluster().equals(cluster)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The backup is of cluster %s, and this is %s. Nothing was changed. If this cluster takes that one's place, add --adopt."
              .formatted(saved.cluster(), cluster));
    }
    String digest = saved.digest();
    context
        .log()
        .readConfirmed(
            state -> {
              state.requireRestorable(digest);
              return NOTHING;
            });
  }

  /** Keeps one of the backup's files on this voter. The others fetch it once the log names it. */
  public void take(BackupEntry entry, byte[] content) throws InterruptedException {
    entry.check(content);
    switch (entry.kind()) {
      case BLOB, RESULT ->
          results.restore(entry.digest(), content, entry.kind() == BackupEntry.Kind.RESULT);
      case VERDICTS -> verdicts.restore(content);
      case ENTITIES -> entities.restore(content);
      case STATE ->
          throw new NearjoinException(
              ErrorCode.BAD_INPUT, "The state is restored last, by a call of its own.");
    }
  }

  /**
   * Logs the state. The restore is complete once {@link #awaitCopies} says so.
   *
   * @param lacking the runs whose results the backup itself lacks
   */
  public void finish(SavedState saved, boolean adopt, Collection<Long> lacking, long atMillis)
      throws InterruptedException {
    check(saved, adopt);
    gatherResults(saved, lacking);
    String backup = saved.digest();
    Optional<Roster> before =
        context
            .log()
            .read(state -> Optional.of(state.roster()).filter(_ -> !state.wasRestoredFrom(backup)));
    if (before.isPresent()) {
      for (Entry entry :
          new RestoreEntries(
                  before.get(),
                  context.log().read(LogState::foundedFrom),
                  founders,
                  saved,
                  atMillis)
              .inOrder(!saved.cluster().equals(cluster))) {
        context.log().submit(entry);
      }
    }
  }

  /**
   * Whether a majority of the voters has every file that the log names, by the end of the wait.
   * They go on copying afterwards, since each repairs itself.
   */
  public boolean awaitCopies(Duration wait) throws InterruptedException {
    Replication replication = new Replication(context, Waits.briefly(context.timing()));
    FutureTask<Nothing> copies =
        new FutureTask<>(
            () -> {
              replication.spread(SECURE, context.log().applied(), Duration.ZERO);
              return NOTHING;
            });
    Thread.startVirtualThread(copies);
    try {
      var _ = copies.get(wait.toSeconds(), TimeUnit.SECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      throw Parallel.explain(e);
    } finally {
      copies.cancel(true);
    }
  }

  /** The files may lie on several voters, or have been lost with one. */
  private void gatherResults(SavedState saved, Collection<Long> lacking)
      throws InterruptedException {
    String backup = saved.digest();
    RunStateMachine runs = saved.state().runs();
    for (RunReport run : runs.held()) {
      String result = run.facts().digest();
      boolean outdated =
          context
              .log()
              .read(
                  state -> state.wasRestoredFrom(backup) && !state.runs().files().contains(result));
      // The night before the oldest kept run is only counted against, so it is no reason to wait.
      if (!outdated
          && !lacking.contains(run.run())
          && !results.gatherForRestore(result)
          && runs.kept().contains(run)) {
        throw new NearjoinException(
            ErrorCode.NOT_READY,
            "No voter has all files of the result of run %d. Repeat the restore."
                .formatted(run.run()));
      }
    }
  }

  private Nothing secure(long logIndex) throws InterruptedException {
    context.log().awaitApplied(logIndex);
    verdicts.secure();
    results.secureAll();
    var _ = entities.filesOf(entities.head());
    // Throws if they are lost, so that no restore ends without them unnoticed.
    var _ = entities.latest();
    return NOTHING;
  }
}
