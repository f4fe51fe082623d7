package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Values;
import org.jspecify.annotations.Nullable;

/**
 * A run as the run log holds it. Times are the leader's wall clock; no promise rests on them.
 *
 * @param base the run that began the night before, against which pairs are new or gone; or 0
 * @param cutoffs those logged so far; empty in lists of runs, and once the run is no longer kept
 * @param inputs of the offices that had something to tell at their cutoff; dropped with the cutoffs
 * @param finishedAtMillis 0 until the run is complete or failed
 * @param failure why it failed
 * @param published what it found; present exactly when it is complete
 */
public record RunReport(
    @JsonProperty("run") long run,
    @JsonProperty("state") State state,
    @JsonProperty("base") long base,
    @JsonProperty("settings") MatchSettings settings,
    @JsonProperty("requestedAtMillis") long requestedAtMillis,
    @JsonProperty("deadlineAtMillis") long deadlineAtMillis,
    @JsonProperty("finishedAtMillis") long finishedAtMillis,
    @JsonProperty("cutoffs") SortedMap<String, Position> cutoffs,
    @JsonProperty("inputs") SortedMap<String, InputReport> inputs,
    @JsonProperty("failure") @Nullable String failure,
    @JsonProperty("published") @Nullable Published published) {

  public RunReport {
    // Reports that 0.3.0 stored have no inputs, and it read all values as written.
    if (inputs == null && state == State.COMPLETE) {
      settings = settings.with(Values.AS_WRITTEN);
    }
    inputs = Objects.requireNonNullElseGet(inputs, TreeMap::new);
  }

  /** A queued run waits for the one before it, so that its cutoff comes after its request. */
  public enum State {
    QUEUED,
    RUNNING,
    COMPLETE,
    FAILED
  }

  /**
   * The facts of a complete run.
   *
   * @param digest names the result's content; equal on every voter
   * @param notes from the join and the result, such as the number of shards
   * @param losses every loss accepted so far at the run's offices
   */
  public record Published(
      @JsonProperty("records") long records,
      @JsonProperty("dataBytes") long dataBytes,
      @JsonProperty("pairs") long pairs,
      @JsonProperty("newPairs") long newPairs,
      @JsonProperty("gonePairs") long gonePairs,
      @JsonProperty("largestCluster") long largestCluster,
      @JsonProperty("digest") String digest,
      @JsonProperty("traffic") RunTraffic traffic,
      @JsonProperty("notes") Map<String, String> notes,
      @JsonProperty("losses") List<AcceptedLoss> losses) {

    /** The same run with another result. */
    public Published withResult(
        String otherDigest, long allPairs, long gained, long lost, long largest) {
      return new Published(
          records, dataBytes, allPairs, gained, lost, largest, otherDigest, traffic, notes, losses);
    }

    Published with(RunTraffic other) {
      return new Published(
          records,
          dataBytes,
          pairs,
          newPairs,
          gonePairs,
          largestCluster,
          digest,
          other,
          notes,
          losses);
    }
  }

  public boolean finished() {
    return state == State.COMPLETE || state == State.FAILED;
  }

  /** The facts of a run that is known to be complete. */
  public Published facts() {
    return Objects.requireNonNull(published, "the run is not complete");
  }

  /** The same without the parts that grow with the number of offices. */
  public RunReport brief() {
    Published facts = published == null ? null : published.with(published.traffic().brief());
    ColumnMaps maps = settings.columns();
    return begun(base, maps == null ? settings : settings.withColumns(maps.digestOnly()))
        .changed(state, finishedAtMillis, new TreeMap<>(), new TreeMap<>(), failure, facts);
  }

  /** For one that is running, with the base that it will have once it is complete. */
  public RunReport against(long nightBefore) {
    return begun(nightBefore, settings);
  }

  static RunReport queued(long run, MatchSettings settings, long atMillis, long deadlineAtMillis) {
    return new RunReport(
        run,
        State.QUEUED,
        0,
        settings,
        atMillis,
        deadlineAtMillis,
        0,
        new TreeMap<>(),
        new TreeMap<>(),
        null,
        null);
  }

  RunReport begun(long baseRun, MatchSettings current) {
    return new RunReport(
        run,
        State.RUNNING,
        baseRun,
        current,
        requestedAtMillis,
        deadlineAtMillis,
        0,
        cutoffs,
        inputs,
        null,
        null);
  }

  /** For a running one that 0.3.0 published: it read all values as written. */
  RunReport readAsWritten() {
    return begun(base, settings.with(Values.AS_WRITTEN));
  }

  RunReport withCutoffs(Map<String, Position> more, Map<String, InputReport> told) {
    SortedMap<String, Position> all = new TreeMap<>(cutoffs);
    all.putAll(more);
    SortedMap<String, InputReport> allTold = new TreeMap<>(told);
    allTold.keySet().retainAll(more.keySet());
    allTold.putAll(inputs);
    return changed(state, 0, all, allTold, null, null);
  }

  RunReport asOf(SortedMap<String, Position> others) {
    return changed(state, 0, others, inputs, null, null);
  }

  RunReport completed(long nightBefore, Published facts, long atMillis) {
    return begun(nightBefore, settings)
        .changed(State.COMPLETE, atMillis, cutoffs, inputs, null, facts);
  }

  RunReport with(Published facts) {
    return changed(state, finishedAtMillis, cutoffs, inputs, failure, facts);
  }

  RunReport failed(String reason, long atMillis) {
    return changed(State.FAILED, atMillis, cutoffs, inputs, reason, null);
  }

  private RunReport changed(
      State now,
      long endMillis,
      SortedMap<String, Position> logged,
      SortedMap<String, InputReport> told,
      @Nullable String reason,
      @Nullable Published facts) {
    return new RunReport(
        run,
        now,
        base,
        settings,
        requestedAtMillis,
        deadlineAtMillis,
        endMillis,
        logged,
        told,
        reason,
        facts);
  }
}
