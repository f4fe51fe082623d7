package nearjoin.lab.oracle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.LongPredicate;

/**
 * The count and checksum of a set of pairs, scores included. Both are kept by bucket of the pairs'
 * hashes, so that two tallies that disagree also tell where to look.
 */
public final class PairTally {
  private static final int BUCKET_BITS = 11;

  private final long[] counts = new long[1 << BUCKET_BITS];
  private final long[] sums = new long[1 << BUCKET_BITS];

  void add(long pairHash) {
    counts[bucketOf(pairHash)]++;
    sums[bucketOf(pairHash)] += pairHash;
  }

  static PairTally sum(Collection<PairTally> parts) {
    var total = new PairTally();
    for (PairTally part : parts) {
      Arrays.setAll(total.counts, bucket -> total.counts[bucket] + part.counts[bucket]);
      Arrays.setAll(total.sums, bucket -> total.sums[bucket] + part.sums[bucket]);
    }
    return total;
  }

  public long pairs() {
    return Arrays.stream(counts).sum();
  }

  public long checksum() {
    return Arrays.stream(sums).sum();
  }

  public boolean agreesWith(PairTally other) {
    return Arrays.equals(counts, other.counts) && Arrays.equals(sums, other.sums);
  }

  /** Selects buckets that differ from the other's, until they hold about so many pairs. */
  LongPredicate suspects(PairTally other, long mostPairs) {
    var buckets = new BitSet();
    long pairs = 0;
    for (int bucket = 0; bucket < counts.length && pairs < mostPairs; bucket++) {
      if (counts[bucket] != other.counts[bucket] || sums[bucket] != other.sums[bucket]) {
        buckets.set(bucket);
        pairs += counts[bucket] + other.counts[bucket];
      }
    }
    return hash -> buckets.get(bucketOf(hash));
  }

  private static int bucketOf(long pairHash) {
    return (int) (pairHash >>> (Long.SIZE - BUCKET_BITS));
  }
}
