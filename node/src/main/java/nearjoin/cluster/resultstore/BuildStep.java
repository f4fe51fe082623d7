package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;

/**
 * One thing that a voter does to get the leader's new result.
 *
 * @param rule and {@code base}, the digest of the result that its parts apply to, are empty for the
 *     kinds that have no use for them
 */
record BuildStep(
    @JsonProperty("kind") Kind kind,
    @JsonProperty("digest") String digest,
    @JsonProperty("rule") String rule,
    @JsonProperty("base") String base) {
  /** What the digest names. */
  enum Kind {
    /** A part of a rule's update, which the voter applies. */
    PART,
    /** What the rule's parts must make. It is empty if the leader has corrected that since. */
    RULE,
    /** A finished file, which the voter copies. */
    FILE,
    /** The manifest. The voter copies whatever it still lacks. No step follows. */
    RESULT
  }

  static BuildStep of(Kind kind, String digest) {
    return new BuildStep(kind, digest, "", "");
  }

  /** For a result that the leader has finished. */
  static List<BuildStep> allOf(ResultStore.Holding holding) {
    List<BuildStep> steps = new ArrayList<>();
    for (ResultStore.Update update : holding.updates()) {
      for (String part : update.parts()) {
        steps.add(new BuildStep(Kind.PART, part, update.rule(), update.base()));
      }
      if (!update.parts().isEmpty()) {
        String made = update.redating() == null ? update.digest() : "";
        steps.add(new BuildStep(Kind.RULE, made, update.rule(), ""));
      }
    }
    steps.add(of(Kind.RESULT, holding.digest()));
    return steps;
  }
}
