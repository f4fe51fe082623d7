package nearjoin.join.signatures.plan;

/**
 * How much a signature says. Saying more removes few false candidates, as the later steps do that.
 * It buys the owner's time, and so it grows with the data: see journal/signature-order.md.
 */
final class Precision {
  private static final long FEW = 100_000;
  private static final long MANY = 20_000_000;
  private static final long VERY_MANY = 150_000_000;

  /** Strangers lack a record's local tokens, so this many do the work of a token of margin. */
  private static final double LOCAL_TOKENS = 3;

  private Precision() {}

  /** The ranks for each token of an average record. Doubling it costs a bit a token. */
  static int resolution(long records) {
    return records < FEW ? 16 : records < MANY ? 24 : records < VERY_MANY ? 32 : 48;
  }

  /** The tokens beyond the prefix. The owner can group signatures one level deeper for each. */
  static int margin(long records, double localTokens) {
    if (records < MANY) {
      return records < FEW ? 2 : 3;
    }
    return (records < VERY_MANY ? 4 : 5) - (localTokens >= LOCAL_TOKENS ? 1 : 0);
  }
}
