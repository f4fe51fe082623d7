package nearjoin.cluster.entities;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.EntityLog;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.Replication;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Waits;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Outlook;
import nearjoin.entities.Decision;
import nearjoin.entities.EntityTable;
import nearjoin.entities.EntityUpdate;
import nearjoin.entities.Link;
import nearjoin.entities.Recipe;
import nearjoin.records.store.Position;
import nearjoin.results.ResultHeap;
import nearjoin.results.query.Result;
import org.jspecify.annotations.Nullable;

/** The leader's way from a run's result to a table of entities that the run log can name. */
public record EntityPublisher(EntityStore store, DistinctPairs.Source distinct) {
  /** The note of a run that should have had entities. */
  public static final String WHY_NONE = "entities";

  private static final System.Logger LOG = System.getLogger(EntityPublisher.class.getName());
  private static final Call<Holding, Nothing> HOLD =
      new Call<>(184, EntityStore.PHASE, Holding.class, Nothing.class);

  /** From this many new clusters on, it is worth a call to have all voters build at once. */
  private static final int CLUSTERS_WORTH_A_HEAD_START = 20_000;

  /**
   * Asks a voter to make a table.
   *
   * @param table its digest. Without one, the leader is still making its own
   */
  private record Holding(
      @JsonProperty("logIndex") long logIndex,
      @JsonProperty("version") long version,
      @JsonProperty("recipe") Recipe recipe,
      @JsonProperty("table") @Nullable String table) {}

  /** A table that a majority of the voters holds, or else why the run has none. */
  public record Prepared(EntityLog.@Nullable Publication publication, @Nullable String whyNone) {
    /** The run's notes. */
    public Map<String, String> addTo(Map<String, String> notes) {
      Map<String, String> all = new LinkedHashMap<>(notes);
      Optional.ofNullable(whyNone).ifPresent(it -> all.put(WHY_NONE, it));
      return all;
    }
  }

  static void serve(EntityStore store) {
    HOLD.serve(
        store.context().transport(),
        (leader, asked) -> {
          store.context().log().awaitApplied(asked.logIndex());
          String decision = asked.recipe().decision();
          String table = asked.table();
          if (decision != null) {
            store.folder().copy(leader, decision, asked.version());
          }
          if (table == null) {
            store.tryToBuild(asked.recipe(), asked.version());
          } else {
            store.hold(table, asked.recipe(), asked.version());
          }
          return NOTHING;
        });
  }

  /** Takes a result that a majority holds. The table stays until the log's tables change. */
  public Prepared prepare(RunReport run, Result result, Waits waits) throws InterruptedException {
    RunLog log = store.context().log();
    if (log.read(state -> state.roster().clusterVersion() < Release.THIRD_VERSION)) {
      return new Prepared(null, null);
    }

    try (ExecutorService others = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Prepared prepared =
            waits.retryUntilSuccess(
                store.context().self(), () -> makeIfPossible(run, result, others));
        EntityLog.Publication made = prepared.publication();
        if (made != null) {
          // A late voter makes the table from the log's recipe, so it is not worth a long wait.
          new Replication(store.context(), waits)
              .spread(
                  HOLD,
                  new Holding(log.applied(), made.version(), made.recipe(), made.table()),
                  store.context().timing().election());
        }
        return prepared;
      } catch (NearjoinException e) {
        // As the log would answer: this attempt ends, and the next takes up the runs still open.
        throw e.code() == ErrorCode.SUPERSEDED
            ? new NearjoinException(ErrorCode.NOT_LEADER, String.valueOf(e.getMessage()), e)
            : e;
      } finally {
        others.shutdownNow();
      }
    }
  }

  /**
   * A failure that waiting cannot mend, such as a lost file of verdicts, must not cost the pairs.
   */
  private Prepared makeIfPossible(RunReport run, Result result, ExecutorService others)
      throws InterruptedException {
    try {
      return make(run, result, others);
    } catch (RuntimeException e) {
      NearjoinException failure = Parallel.explain(e);
      if (Outlook.of(failure.code()) != Outlook.LASTING) {
        throw failure;
      }
      String advice = "Run %d has no entities. %s".formatted(run.run(), failure.getMessage());
      LOG.log(Level.ERROR, advice, failure.code() == ErrorCode.INTERNAL ? failure : null);
      return new Prepared(null, advice);
    }
  }

  private Prepared make(RunReport run, Result result, ExecutorService others)
      throws InterruptedException {
    LinkBook links = new LinkBook(store);
    links.copyEarlierLinks();
    EntityLog head = store.head();
    EntityTable before =
        head.latest().isEmpty()
            ? EntityTable.EMPTY
            : store.open(head.latest().get(), head).orElse(null);
    if (before == null) {
      throw new NearjoinException(ErrorCode.DAMAGED, EntityStore.lossOf(head.tables().lastKey()));
    }
    Recipe recipe = decide(run, result, head, before);
    if (isLarge(recipe, result)) {
      giveHeadStart(
          new Holding(store.context().log().applied(), head.version(), recipe, null), others);
    }
    String table = store.build(recipe, head.version()).digest();
    return new Prepared(
        new EntityLog.Publication(
            head.version(),
            table,
            recipe,
            head.links().size(),
            links.isCopyWhole(before.links(), head)),
        null);
  }

  private Recipe decide(RunReport run, Result result, EntityLog head, EntityTable before)
      throws InterruptedException {
    RunLog log = store.context().log();
    Map<String, Position> earlierCutoffs =
        head.tables().isEmpty()
            ? Map.of()
            : log.read(it -> it.runs().find(head.tables().lastKey()))
                .<Map<String, Position>>map(RunReport::cutoffs)
                .orElse(Map.of());
    Parallel.Both<DistinctPairs, List<Link>> said =
        Parallel.both(
            () -> distinct.in(run, result),
            () ->
                new LinkStates(store.context(), run, result, earlierCutoffs)
                    .changes(before.links(), head.changesTo(before.links())));
    Decision decision = Decision.of(before, result, said.first()::exclusions, said.second());
    if (log.read(state -> state.roster().clusterVersion() >= Release.FIFTH_VERSION)) {
      decision =
          decision.with(
              new UnreadRecords(store.context(), run, result, before).find(runOf(head)), before);
    }
    return new Recipe(
        run.run(),
        // Voters that have gone back to a snapshot may publish one run twice, and cannot know it.
        new SecureRandom().nextLong(),
        head.latest().orElse(null),
        head.latest().isEmpty() ? null : baseOf(before).orElse(null),
        result.digest(),
        decision.equals(Decision.NO_CHANGE)
            ? null
            : store.folder().add(decision.encode(), head.version()).digest(),
        said.first().revision(),
        EntityUpdate.batchBytesOn(ResultHeap.OF_THIS_NODE),
        log.read(state -> state.runs().kept().stream().mapToLong(RunReport::run).min().orElse(0)),
        log.read(state -> state.roster().clusterVersion() >= Release.FOURTH_VERSION) ? true : null);
  }

  /** That of the latest table, if it is kept. */
  private Optional<UnreadRecords.Base> runOf(EntityLog head) throws InterruptedException {
    RunReport run =
        store.context().log().read(state -> state.runs().kept()).stream()
            .filter(it -> !head.tables().isEmpty() && it.run() == head.tables().lastKey())
            .findAny()
            .orElse(null);
    return run == null
        ? Optional.empty()
        : store.results().result(run.facts().digest()).map(it -> new UnreadRecords.Base(run, it));
  }

  /** An erasure marks the entities that it changes, but one that has not ended may have yet to. */
  private Optional<String> baseOf(EntityTable table) throws InterruptedException {
    RunLog log = store.context().log();
    Optional<String> digest =
        log.read(state -> state.runs().latestComplete())
            .filter(it -> it.run() == table.cursor().run())
            .map(it -> it.facts().digest());
    Optional<Result> base =
        digest.isEmpty() ? Optional.empty() : store.results().result(digest.get());
    return digest.filter(
        it ->
            base.isPresent()
                && (it.equals(table.manifest().result())
                    || (!log.read(state -> state.openErasures().any())
                        && EntityUpdate.hasTheJudgedClusters(table, base.get()))));
  }

  private boolean isLarge(Recipe recipe, Result result) throws InterruptedException {
    String digest = recipe.base();
    Result base =
        digest == null ? Result.EMPTY : store.results().result(digest).orElse(Result.EMPTY);
    return result.segments().clustersNotIn(base.segments()).stream()
            .mapToLong(BitSet::cardinality)
            .sum()
        >= CLUSTERS_WORTH_A_HEAD_START;
  }

  private void giveHeadStart(Holding early, ExecutorService threads) {
    StoreContext context = store.context();
    for (String voter : context.voters()) {
      if (!voter.equals(context.self())) {
        var _ =
            threads.submit(
                () -> HOLD.ask(context.transport(), voter, early, context.timing().patience()));
      }
    }
  }
}
