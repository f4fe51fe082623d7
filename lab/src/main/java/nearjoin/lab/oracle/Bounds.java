package nearjoin.lab.oracle;

/** What a threshold of p/q implies for one record of n tokens, whatever its partner. */
record Bounds(long p, long q) {
  /** A partner shares at least n p/q tokens, so the first of them is among this many. */
  int prefix(int n) {
    return n == 0 ? 0 : n + 1 - (int) Math.ceilDiv(n * p, q);
  }

  /** The same for a partner that is no smaller, which shares at least 2 n p/(p + q). */
  int shortPrefix(int n) {
    return n + 1 - (int) Math.ceilDiv(2L * n * p, p + q);
  }

  /** The union is at most n q/p, and at most (q - p)/q of it lies outside the overlap. */
  int maxDifference(int n) {
    return (int) (n * (q - p) / p);
  }

  /** overlap / (n + m - overlap) >= p/q, solved for the overlap. */
  int leastOverlap(int n, int m) {
    return (int) Math.ceilDiv(p * (n + m), p + q);
  }

  boolean reached(int overlap, int union) {
    return overlap * q >= union * p;
  }
}
