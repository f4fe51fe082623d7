package nearjoin.cluster.witness;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import nearjoin.cluster.log.Call;
import nearjoin.net.transport.Route;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/**
 * What a witness holds.
 *
 * @param positions by office. One for which it holds none is left out
 * @param caughtUpFrom the witnesses whose positions it has fetched since it started
 * @param caughtUpWith those of the offices asked about that have told it their positions since then
 */
public record Testimony(
    @JsonProperty("positions") Map<String, List<BranchPosition>> positions,
    @JsonProperty("caughtUpFrom") Set<String> caughtUpFrom,
    @JsonProperty("caughtUpWith") @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Set<String> caughtUpWith) {
  /** It goes to the witness's address, since a clone may hold less. */
  public static final Call<Question, Testimony> CALL =
      new Call<>(new Route(141, "positions"), Question.class, Testimony.class);

  /** From a witness to an office, which answers only if it has passed complete {@link Evidence}. */
  public static final Call<Call.Nothing, BranchPosition> OWN_POSITION =
      new Call<>(147, "positions", Call.Nothing.class, BranchPosition.class);

  public Testimony {
    caughtUpWith = Objects.requireNonNullElse(caughtUpWith, Set.of());
  }

  /**
   * Asks for a witness's positions.
   *
   * @param offices null for all, from a witness that catches up
   * @param unloggedOnly whether it may leave out a position that it sees in the run log. That saves
   *     each night the bytes of the offices that have not written
   * @param process from an office that checks in, since cluster version 4. It is random, and new
   *     whenever a process starts or gains the office's address
   */
  public record Question(
      @JsonProperty("offices") @Nullable List<String> offices,
      @JsonProperty("unloggedOnly") boolean unloggedOnly,
      @JsonProperty("process") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long process) {
    /** Shows only that the witness is there, and can save a position. */
    static final Question ABOUT_NOBODY = new Question(List.of(), true);

    public Question(@Nullable List<String> offices, boolean unloggedOnly) {
      this(offices, unloggedOnly, null);
    }
  }

  List<BranchPosition> positionsOf(String office) {
    return positions.getOrDefault(office, List.of());
  }
}
