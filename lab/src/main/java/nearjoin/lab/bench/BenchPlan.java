package nearjoin.lab.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;

/**
 * What to measure.
 *
 * @param workingDay null to load the days after the first in bulk too
 * @param launcher the command that starts the build under test
 * @param folder where the cluster's files go; it exists and is empty
 * @param upOptions passed on to {@code cluster up}
 * @param rules set before the first run
 * @param probe whether to time the largest office's single writes, and its restart
 * @param deadline for each run, and for the peer
 * @param rival null to measure no baselines
 */
public record BenchPlan(
    BenchInput input,
    @Nullable WorkingDay workingDay,
    List<String> launcher,
    Path folder,
    List<String> upOptions,
    RuleBook rules,
    boolean harsh,
    boolean probe,
    Faults faults,
    Duration deadline,
    Check check,
    @Nullable Rival rival) {

  String largestOffice() {
    List<Long> sizes =
        IntStream.range(0, input.offices().size()).mapToObj(at -> input.writeCount(at, 0)).toList();
    return input.offices().get(sizes.indexOf(Collections.max(sizes)));
  }

  /**
   * How the baselines are measured.
   *
   * @param sampleRecords compress about this many records at most, and scale the result
   * @param peer a {@code set_sim_join} binary to time beside the oracle
   */
  public record Rival(long sampleRecords, @Nullable Path peer) {
    public Rival {
      if (sampleRecords < 1) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, "A sample is 1 record or more; found " + sampleRecords + ".");
      }
    }
  }
}
