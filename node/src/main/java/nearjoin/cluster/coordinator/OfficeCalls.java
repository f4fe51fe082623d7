package nearjoin.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.CompactCall;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RosterDelta;
import nearjoin.cluster.witness.Evidence;
import nearjoin.net.transport.Transport;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/** What the leader asks of the members in a run. */
public final class OfficeCalls {
  public static final CompactCall<CutoffRequest, Cutoff> CUTOFF =
      new CompactCall<>(
          new Call<>(10, "cutoff", CutoffRequest.class, Cutoff.class),
          OfficeLayouts.REQUEST,
          OfficeLayouts.CUTOFF);

  /** Sent only to an office whose copy is old, or whose standing has changed. */
  public static final Call<Roster, Nothing> ROSTER =
      new Call<>(11, "members", Roster.class, Nothing.class);

  /** The same from cluster version 3 on. It answers whether the delta was enough. */
  public static final Call<RosterDelta, Boolean> ROSTER_DELTA =
      new Call<>(21, "members", RosterDelta.class, Boolean.class);

  public static final CompactCall<TrafficMeter.Question, TrafficMeter.Reading> TRAFFIC =
      new CompactCall<>(
          new Call<>(12, "byte-count", TrafficMeter.Question.class, TrafficMeter.Reading.class),
          OfficeLayouts.QUESTION,
          OfficeLayouts.READING);

  /** Asks from whom a node has received bytes in this run. */
  public static final Call<Long, String[]> SENDERS =
      new Call<>(20, "byte-count", Long.class, String[].class);

  /** Starts a hub's byte count for this run, as the request for its cutoff starts an office's. */
  public static final Call<Long, Nothing> BEGIN_COUNT =
      new Call<>(81, "byte-count", Long.class, Nothing.class);

  private OfficeCalls() {}

  public static void serveRosters(
      Transport voters, Supplier<Roster> known, Call.Answerer<Roster, Nothing> adopt) {
    ROSTER.serve(voters, adopt);
    ROSTER_DELTA.serve(
        voters,
        (voter, delta) -> {
          Optional<Roster> whole = delta.appliedTo(known.get());
          if (whole.isPresent()) {
            adopt.answer(voter, whole.get());
          }
          return whole.isPresent();
        });
  }

  /**
   * Asks for an office's position now.
   *
   * @param identity tells this run from another of the same number
   * @param logged a point through which its history must pass, if any is known
   * @param displaced another such point, after a restore of the voters
   * @param oldestKept its cutoff in the oldest kept run; versions dead by then may be dropped
   * @param settings the run's, or null for the default ones
   * @param credentials the tag of the office's share; null from a leader of release 0.4.0
   * @param witnessed what its witnesses hold besides; null if that is nothing, and enough answered
   */
  public record CutoffRequest(
      @JsonProperty("run") long run,
      @JsonProperty("identity") long identity,
      @JsonProperty("logged") @Nullable BranchPosition logged,
      @JsonProperty("displaced") @Nullable BranchPosition displaced,
      @JsonProperty("oldestKept") @Nullable Position oldestKept,
      @JsonProperty("settings") @Nullable MatchSettings settings,
      @JsonProperty("credentials") @Nullable Integer credentials,
      @JsonProperty("witnessed") @Nullable Evidence witnessed) {}

  /**
   * An office's answer.
   *
   * @param position null if the office has seen another run of this number or a higher one
   * @param lastRun the highest that it has seen
   * @param passedWitnesses whether it was sent its witnesses' evidence, and has passed it. A
   *     release without witnesses ignores the evidence
   */
  public record Cutoff(
      @JsonProperty("position") @Nullable BranchPosition position,
      @JsonProperty("lastRun") long lastRun,
      @JsonProperty("rosterVersion") long rosterVersion,
      @JsonProperty("input") @Nullable InputReport input,
      @JsonProperty("passedWitnesses") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          boolean passedWitnesses) {}
}
