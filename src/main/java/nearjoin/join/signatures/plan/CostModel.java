package nearjoin.join.signatures.plan;

/**
 * What a cell takes of its owner's link, cores and disk. The constants are measured on land records
 * at a threshold of 0.8: see journal/signature-cuts.md. Expect errors of a factor of two.
 *
 * @param ranks in an average signature
 */
record CostModel(long records, double ranks, int resolution) {
  /** The share of the records that is new in a night. */
  static final double NEW_IN_A_NIGHT = 1 / 80.0;

  /** Cutoffs, rounds of questions and publication, which no placement shortens. */
  static final double FIXED_SECONDS = 5;

  /** Headers and TLS. */
  private static final double TRANSPORT = 1.07;

  /** Candidates and their verification, for each record. */
  private static final double OTHER_BYTES = 2;

  private static final double JOIN_SECONDS_AT_A_MILLION = 15e-6;
  private static final double NIGHT_TO_FIRST_JOIN = 0.25;

  /** Ten times the signatures cost about 1.6 times as much each. */
  private static final double JOIN_GROWTH = 0.2;

  static CostModel of(RankOrder order, LengthRule lengths, long records) {
    return new CostModel(records, lengths.typicalLength(), order.resolution());
  }

  double bytes(CellLoad load) {
    double bitsPerRank = Math.log(Math.E * resolution) / Math.log(2);
    // Local ranks and the batch's order save about a seventh.
    return signatures(load) * (0.85 * ranks * bitsPerRank / Byte.SIZE + OTHER_BYTES) * TRANSPORT;
  }

  double linkSeconds(CellLoad load) {
    long link = load.owner().linkBitsPerSecond();
    return link <= 0 ? 0 : bytes(load) * Byte.SIZE / link;
  }

  double joinSeconds(CellLoad load) {
    double each = JOIN_SECONDS_AT_A_MILLION * Math.pow(signatures(load) / 1e6, JOIN_GROWTH);
    return signatures(load) * each / Math.max(1, load.owner().cores());
  }

  double firstRunSeconds(CellLoad load) {
    return linkSeconds(load) + joinSeconds(load);
  }

  double nightSeconds(CellLoad load) {
    return linkSeconds(load) * NEW_IN_A_NIGHT + joinSeconds(load) * NIGHT_TO_FIRST_JOIN;
  }

  /** Two bytes a rank and an id, and as much again while the table is rewritten. */
  double diskBytes(CellLoad load) {
    return 2 * signatures(load) * (Character.BYTES * ranks + 2 * Long.BYTES);
  }

  /** Above 1, the cell does not fit. */
  double diskUse(CellLoad load) {
    return diskBytes(load) / Math.max(1, load.owner().diskBytes());
  }

  private double signatures(CellLoad load) {
    return records * load.share();
  }
}
