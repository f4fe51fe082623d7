package nearjoin.join.signatures.messages;

/**
 * A question about one end of a candidate pair. The office first drops the tokens that the
 * signatures show the other end to lack. Of the rest, it gives power sums or a digest.
 *
 * @param step the step of the signature that {@code dropped} refers to
 * @param dropped ascending positions in that signature. Every token of their ranks is dropped
 * @param wantsName whether the answer also names the record's version
 */
@SuppressWarnings("ArrayRecordComponent")
public record Check(long place, int step, int[] dropped, Wanted wanted, boolean wantsName) {
  /** What is wanted of the tokens that are not dropped. */
  public sealed interface Wanted {}

  /** Their power sums, leaving out those that the owner has. */
  public record Sums(int from, int to) implements Wanted {}

  /** A digest of those that are not roots of a locator, which may be empty. */
  public record Digest(char[] locator) implements Wanted {}

  /**
   * Whether that digest is one that the owner knows, from the pair's other end. See {@link
   * Confirmations}.
   *
   * @param digest only its lowest {@code tagBits} travel
   */
  public record Confirm(char[] locator, long digest, int tagBits) implements Wanted {
    boolean hasTagOf(long other) {
      return Long.numberOfTrailingZeros(digest ^ other) >= tagBits;
    }
  }
}
