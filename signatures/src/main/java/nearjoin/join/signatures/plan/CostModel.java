package nearjoin.join.signatures.plan;

/**
 * What a cell takes of its owner's link, cores and disk. The constants are measured on land records
 * at a threshold of 0.8: see journal/signature-cuts.md and journal/owner-join.md. Expect errors of
 * a factor of two.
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

  /** For each signature: decoding, storing and grouping it, and its share of crowds and pairs. */
  private static final double FIRST_SECONDS_EACH = 27e-6;

  private static final double NIGHT_SECONDS_EACH = 5e-6;

  /** For each pair of signatures, times the square of the resolution. */
  private static final double FIRST_PAIR_SECONDS = 350e-12;

  /** The old row of a pair probes even if it is the larger, and then has more keys. */
  private static final double NIGHT_PAIR_SECONDS = 550e-12;

  /** A first join that does not fit the heap groups each signature again for half of the blocks. */
  private static final double REGROUPING_SECONDS_EACH = 8e-6;

  /** The heap that a block of the join takes for each signature, and the most that one holds. */
  private static final double HEAP_BYTES_EACH = 400;

  private static final double MOST_IN_A_BLOCK = 68e6;

  static CostModel of(RankOrder order, LengthRule lengths, long records) {
    return new CostModel(records, lengths.typicalLength(), order.resolution());
  }

  /** Those that cross the owner's link. */
  double bytes(CellLoad load) {
    return signatures(load) * bytesOfARecord(0);
  }

  /** In one cell, whose head passes each signature on so many times. */
  double bytesOfARecord(double forwards) {
    double bitsPerRank = Math.log(Math.E * resolution) / Math.log(2);
    // Local ranks and the batch's order save about a seventh.
    return ((1 + forwards) * 0.85 * ranks * bitsPerRank / Byte.SIZE + OTHER_BYTES) * TRANSPORT;
  }

  double linkSeconds(CellLoad load) {
    long link = load.owner().linkBitsPerSecond();
    return link <= 0 ? 0 : bytes(load) * Byte.SIZE / link / load.partOfSite();
  }

  double joinSeconds(CellLoad load) {
    double count = signatures(load);
    double held = Quorums.shareOfEach(load.width());
    double block = Math.clamp(load.owner().memoryBytes() / HEAP_BYTES_EACH, 1, MOST_IN_A_BLOCK);
    double regroupings = Math.max(0, count * held / block - 2) / 2;
    double each =
        held * (FIRST_SECONDS_EACH + REGROUPING_SECONDS_EACH * regroupings)
            + FIRST_PAIR_SECONDS * count / 2 / load.width() / (resolution * resolution);
    return count * each / load.cores();
  }

  double firstRunSeconds(CellLoad load) {
    return linkSeconds(load) + joinSeconds(load);
  }

  double nightSeconds(CellLoad load) {
    double count = signatures(load);
    double each =
        NIGHT_SECONDS_EACH
            + NIGHT_PAIR_SECONDS * count * NEW_IN_A_NIGHT / (resolution * resolution);
    return linkSeconds(load) * NEW_IN_A_NIGHT + count * each / load.cores() / load.slices();
  }

  /** Two bytes a rank and an id, and as much again while the table is rewritten. */
  double diskBytes(CellLoad load) {
    return 2
        * signatures(load)
        * Quorums.shareOfEach(load.width())
        * (Character.BYTES * ranks + 2 * Long.BYTES);
  }

  /** Above 1, the cell does not fit. */
  double diskUse(CellLoad load) {
    return diskBytes(load) / load.diskBytes();
  }

  private double signatures(CellLoad load) {
    return records * load.share();
  }
}
