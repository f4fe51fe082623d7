package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The result, complete or interim, that an auditor was looking at. */
public record JudgedResult(@JsonProperty("run") long run, @JsonProperty("digest") String digest) {

  /** Whether it is a complete run's, kept or not, and no erasure has replaced it. */
  boolean wasPublished(RunStateMachine runs) {
    return runs.find(run)
        .map(RunReport::published)
        .filter(it -> it.digest().equals(digest))
        .isPresent();
  }

  /** An erasure replaces kept results, and fails the runs that can have an interim one. */
  void requireCurrent(RunStateMachine runs) {
    if (runs.running().stream().noneMatch(it -> it.run() == run)
        && runs.kept().stream()
            .noneMatch(it -> it.run() == run && it.facts().digest().equals(digest))) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "The result of run " + run + " has just been replaced. Nothing was saved. Try again.");
    }
  }
}
