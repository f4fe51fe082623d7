package nearjoin.cluster.resultstore;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.ResultReplacement;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.query.PairDiffCounts;
import nearjoin.results.query.Result;
import nearjoin.results.update.RecordRemoval;
import org.jspecify.annotations.Nullable;

/**
 * Builds the kept results anew without an erased record. Each voter builds the same files by
 * itself, so no result crosses a link.
 */
public record ResultEraser(ResultStore store) {
  static final Call<Removal, Nothing> REMOVE =
      new Call<>(15, ResultStore.PHASE, Removal.class, Nothing.class);

  /**
   * Asks a voter to make the result {@code to} out of {@code from}.
   *
   * @param onlyDead whether the result only loses the digests of versions that it no longer names
   */
  record Removal(
      @JsonProperty("logIndex") long logIndex,
      @JsonProperty("from") String from,
      @JsonProperty("to") String to,
      @JsonProperty("office") String office,
      @JsonProperty("id") String id,
      @JsonProperty("onlyDead") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean onlyDead) {}

  public void serve() {
    REMOVE.serve(store.context().transport(), (_, removal) -> remove(removal));
  }

  /**
   * Returns once a majority of the voters holds the new results.
   *
   * @param lastRun later runs were cut after the deletion, so a record with this id is a new one
   */
  public List<ResultReplacement> prepare(String office, String id, long lastRun)
      throws InterruptedException {
    List<ResultReplacement> replacements = new ArrayList<>();
    Map<Long, Result> byRun = new HashMap<>(Map.of(0L, Result.EMPTY));
    Set<Long> changed = new HashSet<>();
    for (RunReport run : store.context().log().read(state -> state.runs().held())) {
      String from = run.facts().digest();
      Result result = store.result(from).orElse(null);
      if (result == null) {
        continue;
      }
      String to = from;
      boolean onlyDead =
          run.run() > lastRun || result.records().versionsOf(office, id).findAny().isEmpty();
      if (!onlyDead || RecordRemoval.hasDigestOfDeadVersion(result, office, id)) {
        result = without(from, office, id, onlyDead);
        to = result.digest();
        new Replication(store.context(), Waits.briefly(store.context().timing()))
            .spread(
                REMOVE,
                new Removal(store.context().log().applied(), from, to, office, id, onlyDead));
        changed.add(run.run());
      }
      byRun.put(run.run(), result);
      // A run may have been counted against a base that an earlier pass has replaced since.
      if (changed.contains(run.run()) || changed.contains(run.base()) || wasReplaced(run.base())) {
        RunReport.Published facts = recounted(run.facts(), to, result, byRun.get(run.base()));
        if (!facts.equals(run.facts())) {
          replacements.add(new ResultReplacement(run.run(), from, facts));
        }
      }
    }
    return replacements;
  }

  private Result without(String digest, String office, String id, boolean onlyDead)
      throws InterruptedException {
    return store.amend(
        digest,
        (old, files) ->
            onlyDead
                ? RecordRemoval.ofDeadVersions(old, office, id, files)
                : RecordRemoval.of(old, office, id, files));
  }

  private boolean wasReplaced(long run) {
    return !store.context().log().read(state -> state.runs().formerDigests(run)).isEmpty();
  }

  /** New and gone pairs stay as they were counted if the night before is no longer held. */
  private static RunReport.Published recounted(
      RunReport.Published facts, String digest, Result result, @Nullable Result nightBefore) {
    long pairs = result.summary().pairs();
    PairDiffCounts changes =
        nightBefore == null
            ? new PairDiffCounts(Math.min(pairs, facts.newPairs()), facts.gonePairs())
            : PairDiffCounts.between(nightBefore, result);
    return facts.withResult(
        digest, pairs, changes.newPairs(), changes.gonePairs(), result.summary().largestCluster());
  }

  private Nothing remove(Removal removal) throws InterruptedException {
    store.context().log().awaitApplied(removal.logIndex());
    if (!without(removal.from(), removal.office(), removal.id(), removal.onlyDead())
        .digest()
        .equals(removal.to())) {
      throw new NearjoinException(
          ErrorCode.DAMAGED, "The voters differ on what the result is without the record.");
    }
    return NOTHING;
  }
}
