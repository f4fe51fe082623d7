package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.search.PairSink;

/**
 * Collects one pass's pairs, and marks a row as crowded when it has too many. A row that is not
 * crowded gets all its pairs, so the outcome does not depend on the order in which they come.
 */
final class Candidates implements PairSink {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int CROWDED = 0;

  /** So many pairs cost about the kilobyte that one more member of a large cluster may. */
  static final int HUB_PAIRS = 256;

  /** In a set that may double before its next purge, and then as ids. */
  private static final int PAIR_BYTES = 96;

  private static final int COUNT_BYTES = 32;
  private static final int LEAST_STRIPE_BYTES = 1 << 15;

  /** A share of the pairs and of the counts, with a lock of its own. */
  private static final class Stripe {
    final LongHashSet pairs = new LongHashSet();
    final IntIntHashMap counts = new IntIntHashMap();
    int purgeAt = 1 << 8;
  }

  private final int crowdLimit;
  private final long[] crowded;
  private final Stripe[] stripes;
  private final long stripeBytes;
  private volatile boolean hasOverflowed;

  /** Once its pairs take more than so much heap, it fails the search. */
  Candidates(BitSet alreadyCrowded, int rows, int crowdLimit, long roomBytes) {
    this.crowdLimit = crowdLimit;
    crowded = Arrays.copyOf(alreadyCrowded.toLongArray(), Math.ceilDiv(rows, Long.SIZE));
    long most = Math.min(rows / 512, roomBytes / LEAST_STRIPE_BYTES);
    stripes = new Stripe[Integer.highestOneBit(Math.clamp(most, 1, 1024))];
    stripeBytes = Math.max(roomBytes / stripes.length, LEAST_STRIPE_BYTES);
    Arrays.setAll(stripes, _ -> new Stripe());
  }

  @Override
  public int label(int row) {
    return isCrowded(row) ? CROWDED : NO_LABEL;
  }

  @Override
  public void accept(int row, int other) {
    long pair = RowPairs.of(row, other);
    Stripe stripe = stripe(pair);
    synchronized (stripe) {
      // Checked under the lock, or a pair that was just purged could be counted again.
      if (isPassedOver(pair) || !stripe.pairs.add(pair)) {
        return;
      }
      if (stripe.pairs.size() >= stripe.purgeAt) {
        stripe.pairs.removeAll(this::isPassedOver);
        stripe.purgeAt = Math.max(stripe.purgeAt, 2 * stripe.pairs.size());
        requireRoom(stripe);
      }
    }
    count(row);
    count(other);
  }

  /**
   * Call it once all pairs are in. A cluster that lies mostly in one office gives that office's
   * rows only a few pairs in each join, so they are crowded for being the partners of a hub.
   */
  void crowdPartnersOfHubs() {
    long[] pairs = pairs();
    IntIntHashMap counts = new IntIntHashMap();
    for (long pair : pairs) {
      int row = crowdedEndOf(pair);
      if (isCrowded(row)) {
        counts.addTo(row, 1);
      }
    }
    long[] ofHubs =
        Arrays.stream(pairs).filter(pair -> counts.get(crowdedEndOf(pair)) >= HUB_PAIRS).toArray();
    for (long pair : ofHubs) {
      markCrowded(RowPairs.low(pair));
      markCrowded(RowPairs.high(pair));
    }
  }

  /** Those with an end that is not crowded, as {@link RowPairs}. */
  long[] pairs() {
    LongArrayList all = new LongArrayList();
    for (Stripe stripe : stripes) {
      stripe.pairs.removeAll(this::isPassedOver);
      all.addAll(stripe.pairs);
    }
    return all.toArray();
  }

  BitSet crowded() {
    return BitSet.valueOf(crowded);
  }

  boolean hasOverflowed() {
    return hasOverflowed;
  }

  private void count(int row) {
    if (isCrowded(row)) {
      return;
    }
    Stripe stripe = stripe(row);
    synchronized (stripe) {
      if (stripe.counts.addTo(row, 1) >= crowdLimit) {
        markCrowded(row);
        stripe.counts.remove(row);
      }
      requireRoom(stripe);
    }
  }

  /** No purge so far has left more than half of the pairs that set off the next. */
  private void requireRoom(Stripe stripe) {
    if ((long) PAIR_BYTES * stripe.purgeAt / 2 + (long) COUNT_BYTES * stripe.counts.size()
        > stripeBytes) {
      hasOverflowed = true;
      throw new NearjoinException(ErrorCode.OVER_LIMIT, "A pass has too many pairs.");
    }
  }

  private void markCrowded(int row) {
    WORDS.getAndBitwiseOr(crowded, row >>> 6, 1L << row);
  }

  /** Either end, if neither is crowded. */
  private int crowdedEndOf(long pair) {
    return isCrowded(RowPairs.low(pair)) ? RowPairs.low(pair) : RowPairs.high(pair);
  }

  private boolean isPassedOver(long pair) {
    return isCrowded(RowPairs.low(pair)) && isCrowded(RowPairs.high(pair));
  }

  private boolean isCrowded(int row) {
    return ((long) WORDS.getOpaque(crowded, row >>> 6) >>> row & 1) != 0;
  }

  private Stripe stripe(long key) {
    return stripes[(int) (Hashes.mix(key) >>> 40) & (stripes.length - 1)];
  }
}
