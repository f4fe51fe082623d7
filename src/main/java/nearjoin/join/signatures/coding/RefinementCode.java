package nearjoin.join.signatures.coding;

import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/** The longer or finer signatures of crowded records, given those of the step before. */
public final class RefinementCode {
  private RefinementCode() {}

  public static byte[] encode(
      Plan plan, int cell, int step, String office, SignatureList known, SignatureList finer) {
    return BatchCode.encode(plan, cell, office, finer).bytes();
  }

  public static SignatureList decode(
      Plan plan, int cell, int step, String office, SignatureList known, byte[] bytes) {
    return BatchCode.decode(plan, cell, office, bytes);
  }
}
