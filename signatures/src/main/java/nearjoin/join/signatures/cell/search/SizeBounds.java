package nearjoin.join.signatures.cell.search;

import nearjoin.records.tokens.Threshold;

/**
 * What the threshold p/q implies for records of given sizes. A record's <em>skips</em> are its
 * ranks that a partner lacks, as far as both signatures go. In a pair in doubt, each has at most
 * its size less the {@link #overlap}.
 */
record SizeBounds(long p, long q) {
  SizeBounds(Threshold threshold) {
    this(threshold.p(), threshold.q());
  }

  /** The fewest common tokens with which records of these sizes match. */
  int overlap(int size, int otherSize) {
    return (int) ((p * ((long) size + otherSize) + p + q - 1) / (p + q));
  }

  int smallestPartner(int size) {
    return (int) ((p * size + q - 1) / q);
  }

  /** The size of the largest partner that a record with so many skips can have. */
  int largestPartner(int size, int skips) {
    return Math.clamp((p + q) * (size - skips) / p - size, 0, Integer.MAX_VALUE);
  }

  /** The most skips against any partner of at least the given size. */
  int mostSkips(int size, int leastPartnerSize) {
    return size - Math.max(smallestPartner(size), overlap(size, leastPartnerSize));
  }

  /**
   * How many ranks a signature shares with any partner whose own does not end before it. So a pair
   * in doubt shares at least the lower of its two numbers.
   */
  int fewestCommon(int size, int length) {
    return length - (size - smallestPartner(size));
  }

  /** Whether {@code length - mostSkips(size, leastPartnerSize) >= common}, without dividing. */
  boolean sharesAtLeast(int common, int size, int length, int leastPartnerSize) {
    long tooFew = (long) size - length + common - 1;
    return p * size > q * tooFew || p * ((long) size + leastPartnerSize) > (p + q) * tooFew;
  }

  /** A signature's term in {@link #fewestCommonWith}. The lowest one bounds a set of them. */
  long weight(int size, int length) {
    return p * size - (p + q) * (size - length);
  }

  /** As {@link #fewestCommon}, for a partner of a known size. */
  int fewestCommonWith(long weight, int partnerSize) {
    return (int) Math.ceilDiv(weight + p * partnerSize, p + q);
  }
}
