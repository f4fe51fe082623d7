package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether the run log has lost published runs. Voters that all start on old disks cannot tell, but
 * offices hear of each run before it is published.
 *
 * @param epoch that of the roster when the doubt arose. It names the doubt
 * @param firstOpen the lowest run that lost entries may have published
 * @param lastRun the highest number that the log had used when the doubt arose
 * @param announced the highest run of which the log had had offices told by then
 * @param lost the highest run that offices remember and the log lacks, or 0
 * @param answered whether so many offices have answered that no higher one can have been published
 * @param accepted whether an operator has given up whatever runs are lost
 */
public record RunDoubt(
    @JsonProperty("epoch") long epoch,
    @JsonProperty("firstOpen") long firstOpen,
    @JsonProperty("lastRun") long lastRun,
    @JsonProperty("announced") long announced,
    @JsonProperty("lost") long lost,
    @JsonProperty("answered") boolean answered,
    @JsonProperty("accepted") boolean accepted) {

  /** Each start asks anew, since the log may have gone back to just after the last answer. */
  static RunDoubt after(
      @Nullable RunDoubt earlier,
      long epoch,
      RunStateMachine runs,
      long announced,
      boolean accepted) {
    long last = runs.lastNumber();
    long firstOpen = runs.unfinished().stream().mapToLong(RunReport::run).min().orElse(last + 1);
    if (earlier != null && earlier.refusal(runs.latestCompleteNumber()).isPresent()) {
      return new RunDoubt(epoch, earlier.firstOpen, last, announced, earlier.lost, false, accepted);
    } else if (earlier != null) {
      // What an operator has given up stays so.
      firstOpen = Math.max(firstOpen, Math.max(earlier.firstOpen, earlier.lost + 1));
    }
    return new RunDoubt(epoch, firstOpen, last, announced, 0, false, accepted);
  }

  /** With the highest run that offices remember from before the doubt. */
  public RunDoubt hearing(long run, boolean fromEnough) {
    long highest = run < firstOpen ? lost : Math.max(lost, run);
    return new RunDoubt(
        epoch, firstOpen, lastRun, announced, highest, answered || fromEnough, accepted);
  }

  /** Whether an office's memory of the run proves lost entries, beyond what is known. */
  public boolean showsNewLoss(long run) {
    return run >= firstOpen && run > Math.max(lost, announced);
  }

  /** Refuses nothing until an office proves a loss, so that it waits for no absent one. */
  RunDoubt onlyAsking() {
    long first = Math.max(firstOpen, announced + 1);
    return new RunDoubt(epoch, first, lastRun, announced, lost, true, accepted);
  }

  RunDoubt accepting() {
    return new RunDoubt(epoch, firstOpen, lastRun, announced, lost, answered, true);
  }

  Optional<String> refusal(long latestComplete) {
    if (accepted || (answered && lost <= latestComplete)) {
      return Optional.empty();
    } else if (lost <= latestComplete) {
      return Optional.of(
          "All voters have restarted, and too few offices have confirmed their latest run. Start the absent offices, or trust this voter.");
    }
    // The voters may also have stopped between telling the offices and publishing.
    return Optional.of(
        "The run log %s gone back, and lacks runs that offices have seen. Make a new run, or trust this voter to serve an older one as the latest."
            .formatted(lost > announced ? "has" : "may have"));
  }
}
