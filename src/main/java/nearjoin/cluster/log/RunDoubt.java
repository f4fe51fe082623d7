package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether the run log has lost runs. Voters that all start on old disks cannot tell, but each
 * office remembers the last run to which it gave a cutoff.
 *
 * @param lastRun the highest number that is known to have been used before the doubt arose
 * @param accepted whether an operator has given up whatever runs are lost
 */
public record RunDoubt(
    @JsonProperty("lastRun") long lastRun,
    @JsonProperty("stage") Stage stage,
    @JsonProperty("accepted") boolean accepted) {

  /** What the offices have said. */
  public enum Stage {
    UNASKED,
    NONE_LOST,
    SOME_LOST
  }

  /** A further start ends no earlier doubt. */
  static RunDoubt after(@Nullable RunDoubt earlier, long lastNumber, boolean accepted) {
    if (earlier == null) {
      return new RunDoubt(lastNumber, Stage.UNASKED, accepted);
    }
    return accepted || earlier.stage == Stage.NONE_LOST
        ? new RunDoubt(Math.max(lastNumber, earlier.lastRun), Stage.UNASKED, accepted)
        : earlier;
  }

  /** The offices remember no run that the log lacks. */
  RunDoubt answered() {
    return stage == Stage.UNASKED ? new RunDoubt(lastRun, Stage.NONE_LOST, accepted) : this;
  }

  RunDoubt losing(long run) {
    return new RunDoubt(
        Math.max(lastRun, run), accepted ? Stage.NONE_LOST : Stage.SOME_LOST, accepted);
  }

  RunDoubt accepting() {
    return new RunDoubt(lastRun, stage == Stage.SOME_LOST ? Stage.NONE_LOST : stage, true);
  }

  /** Present while no run may be named as the latest. */
  public Optional<String> refusal() {
    if (accepted || stage == Stage.NONE_LOST) {
      return Optional.empty();
    }
    return Optional.of(
        stage == Stage.UNASKED
            ? "All voters have restarted, and no other office has yet confirmed their latest run. Start one, or trust this voter."
            : "The run log has gone back, and lacks runs that offices have seen. Make a new run, or trust this voter to serve an older one as the latest.");
  }
}
