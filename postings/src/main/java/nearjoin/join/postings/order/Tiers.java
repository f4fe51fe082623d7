package nearjoin.join.postings.order;

import nearjoin.records.tokens.TokenSet;

/**
 * The coarse part of the token order. Each position in a prefix has less slack than the one before,
 * so the tokens that cost least to compare go first, and those that many offices share go last.
 */
final class Tiers {
  static final int BITS = 5;

  /** Not listed, and shaped like an identifier. */
  static final int IDENTIFIER = 0;

  /** Listed as used mostly by one office. */
  static final int LOCAL = 1;

  /** Any other token that is not listed. */
  static final int RARE = 2;

  static final int LAST = 22;

  private Tiers() {}

  /** One tier for each doubling over the count of the rarest listed token. */
  static int ofCommon(int timesTheRarest) {
    return Math.min(LAST, RARE + Integer.SIZE - Integer.numberOfLeadingZeros(timesTheRarest));
  }

  /** Parcel, document and phone numbers and coordinates are identifiers; dates and sums are not. */
  static boolean isIdentifier(TokenSet tokens, int index) {
    int length = tokens.length(index);
    int digits = 0;
    int run = 0;
    int longestRun = 0;
    for (int at = 0; at < length; at++) {
      byte character = tokens.byteAt(index, at);
      boolean isDigit = character >= '0' && character <= '9';
      digits += isDigit ? 1 : 0;
      run = isDigit ? run + 1 : 0;
      longestRun = Math.max(longestRun, run);
    }
    return digits >= 9 || (longestRun >= 5 && longestRun < length);
  }
}
