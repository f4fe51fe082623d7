package nearjoin.join.postings.filters;

import java.util.stream.IntStream;

/**
 * The parities of a token set hashed into buckets. A bucket whose parities differ holds a token of
 * the difference, so the number of such buckets is a lower bound on the distance of two sets.
 *
 * <p>The 128 bits are kept in <em>nested</em> order, in which the first B bits give the sketch with
 * B buckets, and no bit is ever sent twice. Bit 0 is the parity of the whole set. Bit {@code 2^k +
 * j} splits bucket j in two, and is the parity of the new half.
 */
public record Sketch(long low, long high) {
  public static final int BUCKETS = 128;
  public static final Sketch EMPTY = new Sketch(0, 0);
  private static final Sketch[] OF_TOKEN =
      IntStream.range(0, BUCKETS)
          .mapToObj(bucket -> of(new byte[] {(byte) bucket}))
          .toArray(Sketch[]::new);

  /** The sketch of some tokens, each given as its bucket. */
  public static Sketch of(byte[] buckets) {
    long low = 0;
    long high = 0;
    for (byte bucket : buckets) {
      long bit = 1L << bucket;
      low ^= bit;
      high ^= bit & -(bucket >> 6);
    }
    for (int half = 32; half > 0; half >>= 1) {
      low ^= low >>> half & mask(half);
    }
    return new Sketch(low, high);
  }

  /** The bits that flip when a token of this bucket joins a set or leaves it. */
  public static Sketch ofToken(int bucket) {
    return OF_TOKEN[bucket];
  }

  /** The nested bits from {@code from} up to {@code to}, which lie in one 64-bit word. */
  public long bits(int from, int to) {
    return (from < Long.SIZE ? low : high) >>> from & mask(to - from);
  }

  public Sketch with(int from, long bits) {
    return from < Long.SIZE
        ? new Sketch(low | bits << from, high)
        : new Sketch(low, high | bits << from);
  }

  /** Without the bits from this one on. */
  public Sketch first(int buckets) {
    return new Sketch(low & mask(buckets), highParities(buckets));
  }

  /** That of the tokens which only one of the two sets has. */
  public Sketch xor(Sketch other) {
    return new Sketch(low ^ other.low, high ^ other.high);
  }

  /** How many buckets hold an odd number of tokens, when there are this many in all. */
  public int oddBuckets(int buckets) {
    return Long.bitCount(lowParities(buckets)) + Long.bitCount(highParities(buckets));
  }

  /** The parities of buckets 0 to 63, when there are this many in all. */
  public long lowParities(int buckets) {
    long parities = low & mask(buckets);
    parities ^= parities >>> 1 & 0x1;
    parities ^= parities >>> 2 & 0x3;
    parities ^= parities >>> 4 & 0xf;
    parities ^= parities >>> 8 & 0xff;
    parities ^= parities >>> 16 & 0xffff;
    parities ^= parities >>> 32;
    return parities ^ highParities(buckets);
  }

  long highParities(int buckets) {
    return high & mask(Math.max(0, buckets - Long.SIZE));
  }

  private static long mask(int bits) {
    return bits >= Long.SIZE ? -1 : (1L << bits) - 1;
  }
}
