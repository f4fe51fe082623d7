package nearjoin.join.signatures.plan;

/**
 * One office's answer to the first question.
 *
 * @param weight the share of all records that it stands for. The weights add up to 1
 */
record OfficeSample(double weight, TokenCounts counts) {
  /** Uses in each of its records. */
  double rate(int count) {
    return (double) count / counts.records();
  }
}
