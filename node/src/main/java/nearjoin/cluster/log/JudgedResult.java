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

  /**
   * An erasure replaces kept results, and takes away the interim one. That outlasts its run's
   * failure, but voters of the first version then refuse verdicts on it.
   */
  void requireCurrent(RunStateMachine runs, int clusterVersion) {
    boolean offered =
        clusterVersion >= Release.SECOND_VERSION
            && runs.interim().filter(it -> it.facts().run() == run).isPresent();
    if (!offered
        && runs.running().stream().noneMatch(it -> it.run() == run)
        && runs.kept().stream()
            .noneMatch(it -> it.run() == run && it.facts().digest().equals(digest))) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "The result of run " + run + " has just been replaced. Nothing was saved. Try again.");
    }
  }
}
