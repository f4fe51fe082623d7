package nearjoin.trial;

import java.time.Duration;
import java.util.List;
import nearjoin.audit.Audits;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * What to try, and on which cluster.
 *
 * @param settings with or without rules
 * @param sample the probes for each rule
 * @param planned null to estimate for the records that are loaded
 * @param owners the nodes that may own a cell
 * @param deadline the time that a run may take
 * @param questions how many pairs to name that would be worth a label
 * @param randomLabels the user's statement that the labelled duplicates are a random sample of all
 */
public record TrialSpec(
    MatchSettings settings,
    int sample,
    long seed,
    @Nullable Size planned,
    List<String> offices,
    List<String> owners,
    Duration deadline,
    List<Label> labels,
    int questions,
    boolean randomLabels) {
  public static final int USUAL_SAMPLE = 2_000;

  /** A hundred times the registry that nearjoin is built for. */
  private static final long MOST_RECORDS = 240_000_000_000L;

  public boolean isAboutLabels() {
    return !labels.isEmpty() || questions > 0;
  }

  public TrialSpec {
    Audits.requireValidSample(sample);
    if (planned != null && (planned.offices() < 2 || planned.records() > MOST_RECORDS)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A planned registry has two offices or more, and at most 240 billion records.");
    }
  }
}
