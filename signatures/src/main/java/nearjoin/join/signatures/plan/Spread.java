package nearjoin.join.signatures.plan;

/** How one token or stem is spread over the sampled offices. */
final class Spread {
  private double rate;
  private double rateAtHome;
  private double rateIfHome;
  private double bitsSaved;

  /**
   * Adds an office that has it.
   *
   * @param weight the office's share of all records
   * @param officeRate the uses in each of its records
   */
  void add(double weight, double officeRate, int resolution) {
    rate += weight * officeRate;
    rateAtHome += weight * officeRate * weight * officeRate;
    rateIfHome += weight * officeRate * weight;
    double rank = Math.min(1, officeRate) * resolution + 1;
    bitsSaved += weight * officeRate * Math.log(rank) / Math.log(2);
  }

  /** Uses in an average record. */
  double rate() {
    return rate;
  }

  /** Given a record that has it, the uses in an average record of another office. */
  double rateAbroad() {
    return Math.max(0, rate * rate - rateAtHome) / (rate - rateIfHome);
  }

  /** For an average record, against a token that its office's code cannot foresee. */
  double bitsSaved() {
    return bitsSaved;
  }
}
