package nearjoin.cluster.resultstore;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.PairDiffCounts;
import nearjoin.results.query.Result;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.UpdateOptions;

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

  /** Whether every office can send digests, and every voter can read results that have them. */
  public static boolean writesDigests(LogState state) {
    return state.roster().clusterVersion() >= Release.THIRD_VERSION;
  }

  /** The latest complete run. One that no voter has any more costs a run from nothing. */
  public Optional<Base> base() throws InterruptedException {
    return open(log().read(state -> state.runs().latestComplete()));
  }

  /** Builds a run's result and replicates it. It stays until the run ends, or the log drops it. */
  public Prepared prepare(RunReport run, Optional<Base> base, Map<String, ResultDelta> deltas)
      throws InterruptedException {
    boolean rerun = log().read(state -> state.isRerun(run));
    List<ResultStore.RuleChange> changes =
        changes(run.settings(), base, deltas, rerun, UnaryOperator.identity());
    long dataBytes = run.cutoffs().values().stream().mapToLong(Position::dataBytes).sum();
    Delivery delivery =
        Delivery.choose(log().read(LogState::roster), store.context().self(), dataBytes, changes);
    try (BuildFeeds.Feed feed = store.feeds().open(run.run(), delivery.followers())) {
      ResultStore.Built built = onOwnDisk(() -> build(changes, delivery, feed));
      replicate(built.result().digest(), run.run(), built.updates());
      return new Prepared(
          built.result(),
          rerun,
          onOwnDisk(() -> PairDiffCounts.between(nightBefore(rerun), built.result())));
    }
  }

  /**
   * Builds a result on this voter alone. Another fetches it by its digest, when someone reads it
   * there. It stays until the next interim result is built, or for as long as the log names it.
   */
  public Result interim(
      RunReport run, Optional<Base> base, Map<String, ResultDelta> deltas, MatchSettings settings)
      throws InterruptedException {
    boolean rerun = log().read(state -> state.isRerun(run));
    List<ResultStore.RuleChange> changes =
        changes(settings, base, deltas, rerun, UpdateOptions::withoutCompaction);
    return onOwnDisk(() -> store.build(changes, true, false, _ -> {})).result();
  }

  /** Replicates a file of the join's, and returns its digest. */
  public String saveFile(byte[] content) throws InterruptedException {
    String digest = onOwnDisk(() -> store.addFile(content));
    replicate(digest, 0, List.of());
    return digest;
  }

  /** Empty if no voter has the file any more. */
  public Optional<byte[]> file(String digest) throws InterruptedException {
    return onOwnDisk(() -> store.file(digest));
  }

  /** Only the first try is followed, or a full disk would cost the same bytes again and again. */
  private ResultStore.Built build(
      List<ResultStore.RuleChange> changes, Delivery delivery, BuildFeeds.Feed feed)
      throws InterruptedException {
    try {
      return store.build(changes, false, !delivery.asFiles(), feed::add);
    } catch (NearjoinException e) {
      feed.close();
      throw e;
    }
  }

  private List<ResultStore.RuleChange> changes(
      MatchSettings settings,
      Optional<Base> base,
      Map<String, ResultDelta> deltas,
      boolean rerun,
      UnaryOperator<UpdateOptions> adjustment)
      throws InterruptedException {
    boolean withDigests = log().read(Publisher::writesDigests);
    // The base may have been open for hours. It is opened again, and so repaired if need be.
    Optional<Base> latest = open(base.map(Base::report)).or(() -> base);
    Optional<Base> night = open(log().read(state -> state.runs().nightBefore(rerun)));
    List<ResultStore.RuleChange> changes = new ArrayList<>();
    for (MatchSettings rule : settings.byRule()) {
      ResultDelta delta = Objects.requireNonNull(deltas.get(rule.rule()));
      // Births come from the base, and those of a rerun with other settings would be wrong.
      Optional<Base> from =
          !withDigests && delta.fromNothing()
              ? open(log().read(state -> state.runs().nightBefore(false)))
              : latest;
      UpdateOptions options =
          UpdateOptions.of(resultOf(from).ofRule(rule.rule()), delta, rule.threshold());
      if (!withDigests) {
        // A rerun must not forget the births that the next night needs.
        options =
            options.withoutDigests(
                nightBefore(rerun).ofRule(rule.rule()), nightBefore(false).ofRule(rule.rule()));
      }
      NightBefore compared = compared(withDigests ? night : from, rule);
      changes.add(
          new ResultStore.RuleChange(
              rule.rule(), from, delta, adjustment.apply(options), compared));
    }
    return changes;
  }

  private NightBefore compared(Optional<Base> night, MatchSettings rule) {
    if (night.isEmpty()) {
      return NightBefore.of(Result.EMPTY);
    }
    RunReport then = night.get().report();
    Map<String, Long> lastSurviving =
        log().read(LogState::losses).stream()
            .filter(loss -> !then.facts().losses().contains(loss))
            .collect(
                Collectors.toMap(AcceptedLoss::office, AcceptedLoss::survivingSequence, Math::min));
    Optional<MatchSettings> before = then.settings().ofRule(rule.rule());
    Set<String> readAlike =
        then.cutoffs().keySet().stream()
            .filter(
                office ->
                    before
                        .filter(it -> rule.at(office).makesTheTokensOf(it.at(office)))
                        .isPresent())
            .collect(Collectors.toSet());
    return new NightBefore(
        night.get().result().ofRule(rule.rule()),
        lastSurviving,
        readAlike::contains,
        new OfficeDigests(store.context(), then, rule));
  }

  private void replicate(String digest, long run, List<ResultStore.Update> updates)
      throws InterruptedException {
    ResultStore.Holding holding = new ResultStore.Holding(log().applied(), digest, run, updates);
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
