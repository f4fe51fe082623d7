package nearjoin.cluster.resultstore;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Protocol;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.PairDiffCounts;
import nearjoin.results.query.Result;
import nearjoin.results.update.Redating;
import nearjoin.results.update.Renaming;
import nearjoin.results.update.UpdateOptions;
import org.jspecify.annotations.Nullable;

/**
 * The leader's way from a join's deltas, one for each rule, to a result that the run log can name.
 */
public record Publisher(ResultStore store, Waits waits) {
  /** A complete run, and its result. */
  public record Base(RunReport report, Result result) {}

  /**
   * A result that a majority of the voters holds.
   *
   * @param rerun whether an earlier run began this night
   * @param changes since the night before
   */
  public record Prepared(Result result, boolean rerun, PairDiffCounts changes) {}

  /** The latest complete run. One that no voter has any more costs a run from nothing. */
  public Optional<Base> base() throws InterruptedException {
    return open(log().read(state -> state.runs().latestComplete()));
  }

  /** Builds a run's result and replicates it. It stays until the run ends, or the log drops it. */
  public Prepared prepare(RunReport run, Optional<Base> base, Map<String, ResultDelta> deltas)
      throws InterruptedException {
    boolean rerun = log().read(state -> state.isRerun(run));
    List<ResultStore.RuleChange> changes = new ArrayList<>();
    for (MatchSettings rule : run.settings().byRule()) {
      ResultDelta delta = Objects.requireNonNull(deltas.get(rule.rule()));
      Optional<Base> from = startOf(base, delta);
      Renaming.Judge judge =
          from.map(it -> judge(it.report(), run, rule, delta)).orElse(Renaming.Judge.NONE);
      changes.add(
          new ResultStore.RuleChange(
              rule.rule(),
              from,
              delta,
              options(from, delta, rule, rerun),
              judge,
              redater(from, run, rule, rerun, _ -> true)));
    }
    ResultStore.Built built = onOwnDisk(() -> store.build(changes, false));
    String baseDigest = base.map(it -> it.report().facts().digest()).orElse(null);
    replicate(built.result().digest(), run.run(), baseDigest, built.updates());
    return new Prepared(
        built.result(),
        rerun,
        onOwnDisk(() -> PairDiffCounts.between(nightBefore(rerun), built.result())));
  }

  /**
   * Builds a result on this voter alone. Another fetches it by its digest, when someone reads it
   * there. It stays until the next interim result is built, or for as long as the log names it.
   */
  public Result interim(
      RunReport run, Optional<Base> base, Map<String, ResultDelta> deltas, MatchSettings settings)
      throws InterruptedException {
    boolean rerun = log().read(state -> state.isRerun(run));
    List<ResultStore.RuleChange> changes = new ArrayList<>();
    for (MatchSettings rule : settings.byRule()) {
      ResultDelta delta = Objects.requireNonNull(deltas.get(rule.rule()));
      Optional<Base> from = startOf(base, delta);
      UpdateOptions options = options(from, delta, rule, rerun).withoutCompaction();
      // No office is asked, as its records may be as of another run than this.
      var redater = redater(from, run, rule, rerun, _ -> false);
      changes.add(
          new ResultStore.RuleChange(
              rule.rule(), from, delta, options, Renaming.Judge.NONE, redater));
    }
    return onOwnDisk(() -> store.build(changes, true)).result();
  }

  /** Replicates a file of the join's, and returns its digest. */
  public String saveFile(byte[] content) throws InterruptedException {
    String digest = onOwnDisk(() -> store.addFile(content));
    replicate(digest, 0, null, List.of());
    return digest;
  }

  /** Empty if no voter has the file any more. */
  public Optional<byte[]> file(String digest) throws InterruptedException {
    return onOwnDisk(() -> store.file(digest));
  }

  /**
   * From one run to the next, the signature protocol renames a record only if its tokens changed,
   * or if its office starts afresh. Asking any other office would waste bytes.
   */
  private Renaming.Judge judge(
      RunReport base, RunReport run, MatchSettings rule, ResultDelta delta) {
    boolean namesLast =
        log().read(state -> state.runs().areUnder(Protocol.SIGNATURES))
            && !delta.fromNothing()
            && run.run() == base.run() + 1;
    return new RenamingJudge(
        store.context(),
        base,
        run,
        rule,
        office -> !namesLast || delta.droppedOffices().contains(office));
  }

  /** A result that is built on the night before's needs none. Voters of 0.4.0 cannot apply one. */
  private Function<Result, Optional<Redating>> redater(
      Optional<Base> from,
      RunReport run,
      MatchSettings rule,
      boolean rerun,
      Predicate<String> asked)
      throws InterruptedException {
    Optional<Base> compared =
        open(log().read(state -> state.runs().nightBefore(rerun)))
            .filter(night -> from.isEmpty() || from.get().report().run() != night.report().run())
            .filter(_ -> allAreUpgraded());
    return result ->
        compared
            .map(
                night ->
                    Redating.of(
                        result,
                        night.result().ofRule(rule.rule()),
                        new RenamingJudge(store.context(), night.report(), run, rule, asked),
                        rerun))
            .filter(redating -> !redating.isEmpty());
  }

  /**
   * The result that a delta is applied to. One from nothing takes only its clusters' ages from it,
   * and those of a rerun with other settings would be wrong. Voters of 0.4.0 know only the base.
   */
  private Optional<Base> startOf(Optional<Base> base, ResultDelta delta)
      throws InterruptedException {
    if (delta.fromNothing() && allAreUpgraded()) {
      return open(log().read(state -> state.runs().nightBefore(false)));
    }
    // The base may have been open for hours. It is opened again, and so repaired if need be.
    return open(base.map(Base::report)).or(() -> base);
  }

  /** A rerun must not forget the ages that the next night needs. */
  private UpdateOptions options(
      Optional<Base> from, ResultDelta delta, MatchSettings rule, boolean rerun)
      throws InterruptedException {
    return UpdateOptions.of(resultOf(from).ofRule(rule.rule()), delta, rule.threshold())
        .newSince(nightBefore(rerun).ofRule(rule.rule()))
        .newSince(nightBefore(false).ofRule(rule.rule()))
        .withAllUpgraded(allAreUpgraded());
  }

  private boolean allAreUpgraded() {
    return log().read(state -> state.roster().clusterVersion()) >= Release.SECOND_VERSION;
  }

  private void replicate(
      String digest, long run, @Nullable String base, List<ResultStore.Update> updates)
      throws InterruptedException {
    ResultStore.Holding holding =
        new ResultStore.Holding(log().applied(), digest, run, base, updates);
    try {
      new Replication(store.context(), waits).spread(ResultStore.HOLD, holding);
    } catch (NearjoinException e) {
      // As the log would answer: this attempt ends, and the next takes up the runs still open.
      throw e.code() == ErrorCode.SUPERSEDED
          ? new NearjoinException(ErrorCode.NOT_LEADER, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private Result nightBefore(boolean rerun) throws InterruptedException {
    return resultOf(open(log().read(state -> state.runs().nightBefore(rerun))));
  }

  private Optional<Base> open(Optional<RunReport> run) throws InterruptedException {
    if (run.isEmpty()) {
      return Optional.empty();
    }
    String digest = run.get().facts().digest();
    try {
      return onOwnDisk(() -> store.secure(digest)).map(result -> new Base(run.get(), result));
    } catch (NearjoinException e) {
      throw new NearjoinException(
          e.code(),
          ("The result of run %d cannot be read. %s Use the release that wrote it. Or, to start from"
                  + " nothing, stop all voters and delete results/%s on each.")
              .formatted(run.get().run(), e.getMessage(), digest),
          e);
    }
  }

  /** A full disk holds a run up until there is room, and does not fail it. */
  private <T> T onOwnDisk(RetryPolicy.Request<T> work) throws InterruptedException {
    return waits.retryUntilSuccess(store.context().self(), work);
  }

  private static Result resultOf(Optional<Base> base) {
    return base.map(Base::result).orElse(Result.EMPTY);
  }

  private RunLog log() {
    return store.context().log();
  }
}
