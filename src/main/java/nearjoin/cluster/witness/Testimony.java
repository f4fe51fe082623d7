package nearjoin.cluster.witness;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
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
 */
public record Testimony(
    @JsonProperty("positions") Map<String, List<BranchPosition>> positions,
    @JsonProperty("caughtUpFrom") Set<String> caughtUpFrom) {
  /** It goes to the witness's address, since a clone may hold less. */
  public static final Call<Question, Testimony> CALL =
      new Call<>(new Route(141, "positions"), Question.class, Testimony.class);

  /**
   * Asks for a witness's positions.
   *
   * @param offices null for all, from a witness that catches up
   * @param unloggedOnly whether it may leave out a position that it sees in the run log. That saves
   *     each night the bytes of the offices that have not written
   */
  public record Question(
      @JsonProperty("offices") @Nullable List<String> offices,
      @JsonProperty("unloggedOnly") boolean unloggedOnly) {
    /** Shows only that the witness is there. */
    static final Question ABOUT_NOBODY = new Question(List.of(), true);
  }

  List<BranchPosition> positionsOf(String office) {
    return positions.getOrDefault(office, List.of());
  }
}
