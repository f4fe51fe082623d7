package nearjoin.join.signatures.plan;

/**
 * How much a signature says. Saying more removes few false candidates, as the later steps do that.
 * It buys the owner's time, and so it grows with the data: see journal/signature-order.md.
 */
final class Precision {
  private static final long FEW = 100_000;
  private static final long SOME = 1_000_000;
  private static final long MANY = 60_000_000;
  private static final long VERY_MANY = 200_000_000;

  private Precision() {}

  /** The ranks for each token of an average record. Doubling it costs a bit a token. */
  static int resolution(long records) {
    if (records < SOME) {
      return records < FEW ? 10 : 16;
    }
    return records < MANY ? 24 : records < VERY_MANY ? 32 : 48;
  }

  /** The tokens beyond the prefix. */
  static int margin(long records) {
    return records < FEW ? 2 : 3;
  }
}
