package nearjoin.results.coding;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.PairSink;

/**
 * Codes the scores of a cluster's pairs, and whether two of its records are a pair at all.
 *
 * <p>Overlap plus union is the sum of the two records' sizes, so each record costs that once. Union
 * less overlap is their distance, which their distances to a common partner all but give away.
 * Sizes are guessed from the cluster's first pair. A wrong guess is too high for every second level
 * of the walk and too low for the others, until a pair within one level corrects it.
 */
final class ScoreModel {
  private static final int FARTHEST = 15;

  private final MixingCoder coder;
  private final PairSink pairs;
  private final int[] sizes;
  private final byte[] signs;

  /** For each record, its nearest partner so far, and their distance. */
  private final int[] nearest;

  private final byte[] distances;

  /** For each record, a bit for each of the latest 64 visited ones that is its partner. */
  private final long[] partners;

  private int correction;
  private int corrected;
  private int visits;
  private long lastSum;
  private int lastDistance;
  private int outcomes;

  ScoreModel(MixingCoder coder, int records, PairSink pairs) {
    this.coder = coder;
    this.pairs = pairs;
    sizes = new int[records];
    signs = new byte[records];
    nearest = new int[records];
    distances = new byte[records];
    partners = new long[records];
  }

  void startCluster(int root) {
    signs[root] = 1;
    distances[root] = FARTHEST;
    correction = 0;
    corrected = 0;
  }

  /** The pairs that follow are one record's. */
  void startRecord() {
    visits++;
    lastDistance = FARTHEST;
    outcomes = 1;
  }

  int distanceToNearest(int record) {
    return distances[record];
  }

  boolean codeIsPair(int a, int b, boolean isPair) {
    int common = Long.bitCount(partners[a] & partners[b]);
    int apart = Long.bitCount(partners[a] ^ partners[b]);
    coder.field(Fields.IS_PAIR).given(triangle(a, b)).given(common, apart, outcomes & 3);
    coder.given(Math.min(common, 3), Math.min(apart, 3), distances[a] + distances[b], size(a) / 4);
    coder.given(outcomes & 63, Math.abs(size(a) - size(b)), common == 0 ? 0 : 1);
    boolean found = coder.bit(isPair);
    outcomes = outcomes << 1 | (found ? 1 : 0);
    return found;
  }

  /** A pair whose second record has had none so far. */
  void codeNew(int a, int b, int overlap, int union) {
    long sum = (long) overlap + union;
    if (sizes[a] == 0) {
      sum = coder.field(Fields.FIRST_SIZES).number(sum);
      sizes[a] = (int) (sum / 2);
    } else {
      coder.field(Fields.NEW_SIZE).given(size(a) / 4).given(lastDistance, lastSum - 2L * size(a));
      sum = 2L * size(a) + coder.signed(sum - 2L * size(a));
    }
    signs[b] = (byte) -signs[a];
    sizes[b] = (int) sum - size(a) - signs[b] * correction;
    distances[b] = FARTHEST;
    coder.field(Fields.NEW_DISTANCE).given(sum).given(lastDistance, sum & 1, distances[a]);
    coder.given(Math.abs(size(a) - size(b)), sum / 8, lastDistance);
    codeDistance(a, b, sum, union - overlap);
  }

  /** A pair of two records that have both had one before. */
  void codeKnown(int a, int b, int overlap, int union) {
    long expected = (long) size(a) + size(b);
    int sign = signs[a] + signs[b];
    coder.field(Fields.KNOWN_SIZES).given(sign, corrected);
    long surplus = coder.signed((long) overlap + union - expected);
    if (sign != 0) {
      correction += (int) (surplus / sign);
      corrected = 1;
    }
    long sum = expected + surplus;
    int sizeGap = Math.abs(size(a) - size(b));
    coder.field(Fields.KNOWN_DISTANCE).given(triangle(a, b), sizeGap).given(sum, distances[b]);
    coder.given(triangle(a, b), lastDistance, sum & 1);
    coder.given(lastDistance, distances[b], sizeGap, outcomes & 7);
    codeDistance(a, b, sum, union - overlap);
  }

  /** The distance is odd if the sum is. */
  private void codeDistance(int a, int b, long sum, int given) {
    long distance = 2L * coder.below(Integer.MAX_VALUE, given / 2) + (sum & 1);
    if (distance >= sum || sum > Integer.MAX_VALUE) {
      throw ByteReader.malformed("a pair with nothing in common");
    }
    pairs.accept(
        Math.min(a, b), Math.max(a, b), (int) (sum - distance) / 2, (int) ((sum + distance) / 2));
    lastSum = sum;
    lastDistance = (int) Math.min(FARTHEST, distance);
    partners[b] |= 1L << visits;
    if (lastDistance <= distances[b]) {
      distances[b] = (byte) lastDistance;
      nearest[b] = a;
    }
  }

  private int size(int record) {
    return sizes[record] + signs[record] * correction;
  }

  private int triangle(int a, int b) {
    return (distances[a] << 4 | distances[b]) << 1 | (nearest[a] == nearest[b] ? 1 : 0);
  }
}
