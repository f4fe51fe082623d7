package nearjoin.audit;

import java.util.List;

/**
 * What an audit checked and found. The two bounds hold with 95% confidence, if it agrees.
 *
 * @param unchecked the offices that could not answer. The rest of the report is of the others
 * @param sampledWithPartners the sampled records for which the scan found a partner
 * @param pairsCompared the sampled records' pairs, by the scan
 * @param pairsRescored other published pairs, whose scores were computed again
 * @param wrongRecordsBound fewer than this share of all records have wrong or missing partners
 * @param missRateBound fewer than this share of the records that have partners lack one in the run
 * @param disagreements the first of {@code disagreementCount}, in words
 * @param bytesMoved between nodes, by the auditing voter's own count
 */
public record AuditReport(
    long run,
    boolean agrees,
    List<AuditReport.Unchecked> unchecked,
    long seed,
    long records,
    int sampled,
    int sampledWithPartners,
    long pairsCompared,
    int pairsRescored,
    double wrongRecordsBound,
    double missRateBound,
    long disagreementCount,
    List<String> disagreements,
    long bytesMoved,
    long dataBytes,
    double seconds) {

  /** An office whose records and pairs were left out. */
  public record Unchecked(String office, String reason) {}

  /** The share of faulty ones at which so many draws would all be sound once in 20 audits. */
  static double bound(long draws, boolean drewAll) {
    return drewAll ? 0 : draws == 0 ? 1 : 1 - Math.pow(0.05, 1.0 / draws);
  }
}
