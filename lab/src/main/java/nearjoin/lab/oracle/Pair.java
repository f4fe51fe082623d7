package nearjoin.lab.oracle;

import com.fasterxml.jackson.annotation.JsonInclude;
import nearjoin.records.tokens.Rule;
import nearjoin.results.PairChecksum;

/** A pair as {@code pairs} prints it. */
public record Pair(
    String officeA,
    String idA,
    String officeB,
    String idB,
    int overlap,
    int union,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule) {
  public Pair(String officeA, String idA, String officeB, String idB, int overlap, int union) {
    this(officeA, idA, officeB, idB, overlap, union, Rule.NONE);
  }

  /** What the pair adds to a checksum. */
  public long hash() {
    return hash(
            PairChecksum.ofRecord(officeA, idA),
            PairChecksum.ofRecord(officeB, idB),
            overlap,
            union)
        * PairChecksum.ofRule(rule);
  }

  static long hash(long keyA, long keyB, int overlap, int union) {
    return keyA * keyB * PairChecksum.ofScore(overlap, union);
  }

  @Override
  public String toString() {
    return "%s %s and %s %s, sharing %d of %d tokens"
            .formatted(officeA, idA, officeB, idB, overlap, union)
        + (rule.isEmpty() ? "" : " under " + rule);
  }
}
