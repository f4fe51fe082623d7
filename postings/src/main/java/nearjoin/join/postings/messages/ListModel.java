package nearjoin.join.postings.messages;

import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.Sketch;

/**
 * Codes a sketch by how it differs from a <em>pattern</em>: the majority of the like sketches
 * before it in its list. A bit splits a bucket, and seldom differs unless that bucket did. So a
 * near-copy pays about seven bits for each token that it differs in. Each message has one.
 */
final class ListModel {
  /** A list may hold several clusters, among strangers. */
  private static final int PATTERNS = 8;

  private static final int MOST_VOTES = 15;
  private static final int DEPTHS = 8;
  private static final int DISTANCES = 8;
  private static final int CERTAINTIES = 5;

  /** Codes whether a bit goes against the pattern, and returns that. */
  private interface Coder {
    boolean miss(int bit, int context, boolean expected);
  }

  private static final class Pattern {
    final byte[] votes = new byte[Sketch.BUCKETS];
    Sketch majority = Sketch.EMPTY;
    int members;

    void add(Sketch sketch, int buckets) {
      long low = 0;
      long high = 0;
      for (int bit = 0; bit < buckets; bit++) {
        int vote = sketch.bits(bit, bit + 1) == 1 ? 1 : -1;
        votes[bit] = (byte) Math.clamp(votes[bit] + vote, -MOST_VOTES, MOST_VOTES);
        long value = votes[bit] > 0 ? 1L << bit : 0;
        low |= bit < Long.SIZE ? value : 0;
        high |= bit < Long.SIZE ? 0 : value;
      }
      majority = new Sketch(low, high);
      members++;
    }
  }

  private final BitModel bits = new BitModel(DEPTHS * DISTANCES * CERTAINTIES * 4);
  private final Pattern[] patterns = new Pattern[PATTERNS];
  private int count;

  /** For the start of a list. */
  void reset() {
    count = 0;
  }

  /** Both ends know the bits below {@code from}, which is at least 1. */
  void write(RangeEncoder out, Sketch whole, int from, int to) {
    var _ =
        code(
            whole,
            from,
            to,
            (bit, context, expected) -> {
              boolean miss = (whole.bits(bit, bit + 1) == 1) != expected;
              out.bit(bits, context, miss);
              return miss;
            });
  }

  Sketch read(RangeDecoder in, Sketch known, int from, int to) {
    return code(known, from, to, (_, context, _) -> in.bit(bits, context));
  }

  private Sketch code(Sketch known, int from, int to, Coder coder) {
    Sketch sketch = known.first(from);
    Pattern pattern = count == 0 ? new Pattern() : patterns[nearest(sketch, from)];
    Sketch difference = sketch.xor(pattern.majority);
    long oddBuckets = difference.lowParities(from);
    int distance = difference.oddBuckets(from);
    int backed = pattern.members > 2 ? 2 : 0;
    for (int bit = from; bit < to; bit++) {
      int split = bit - Integer.highestOneBit(bit);
      int odd = (int) (oddBuckets >>> split & 1);
      int context = (magnitude(bit) * DISTANCES + distanceClass(distance)) * CERTAINTIES;
      context = (context + magnitude(Math.abs(pattern.votes[bit]))) * 4 + backed + odd;
      boolean expected = pattern.votes[bit] > 0;
      boolean miss = coder.miss(bit, context, expected);
      if (miss) {
        oddBuckets ^= 1L << split | (bit < Long.SIZE ? 1L << bit : 0);
        distance += odd == 1 ? 0 : 2;
      }
      sketch = miss == expected ? sketch : sketch.with(bit, 1);
    }
    learn(sketch, to);
    return sketch;
  }

  /** Strangers differ in about half of few buckets, and in a third of many. */
  private void learn(Sketch sketch, int buckets) {
    int at = nearest(sketch, buckets);
    if (count == 0 || distance(sketch, at, buckets) > 2 + buckets / 8) {
      at = count < PATTERNS ? count++ : smallest();
      patterns[at] = new Pattern();
    }
    patterns[at].add(sketch, buckets);
  }

  /** A large pattern is the likelier, where few bits are known. */
  private int nearest(Sketch sketch, int buckets) {
    int best = 0;
    int least = Integer.MAX_VALUE;
    for (int at = 0; at < count; at++) {
      int cost = 2 * distance(sketch, at, buckets) - magnitude(patterns[at].members);
      if (cost < least) {
        least = cost;
        best = at;
      }
    }
    return best;
  }

  private int smallest() {
    int best = 0;
    for (int at = 1; at < count; at++) {
      best = patterns[at].members <= patterns[best].members ? at : best;
    }
    return best;
  }

  private int distance(Sketch sketch, int pattern, int buckets) {
    return sketch.xor(patterns[pattern].majority).oddBuckets(buckets);
  }

  private static int distanceClass(int distance) {
    return distance < 4 ? distance : Math.min(DISTANCES - 1, magnitude(distance) + 1);
  }

  private static int magnitude(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }
}
