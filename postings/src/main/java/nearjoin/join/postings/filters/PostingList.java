package nearjoin.join.postings.filters;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Postings of one token as they look at one level of the {@link RefinementLevels}, laid out for
 * searching.
 *
 * <p>Two postings are <em>refuted</em> if their tails provably differ by more than their slack
 * allows. Refutation is final: higher levels only raise the lower bound.
 *
 * <p>The members of one lead form a <em>band</em>, in order of tail length, and the band with most
 * slack comes first. So a search ends at the first band with too little slack, and in each band
 * before that it looks only at the lengths within reach. A very long band also has a {@link
 * SketchIndex}, for the searches whose radius is small enough.
 */
public final class PostingList implements Partners {
  /** A sort key is a lead, a tail length and an index. Extreme leads and lengths just tie. */
  private static final int INDEX_BITS = 29;

  private static final int LENGTH_BITS = 18;
  private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;
  private static final int BAND_SHIFT = LENGTH_BITS + INDEX_BITS;

  private static final int FIRST_STRETCH = 32;
  private static final int LONGEST_STRETCH = 512;
  private static final int LEAST_INDEXED_BAND = 16_384;

  /** Strangers disagree in about a third of their buckets, and matches in far fewer. */
  private static final int BUCKETS_PER_DIFFERENCE = 5;

  private static final int LEAST_TELLING_BUCKETS = 14;

  private final Bounds bounds;
  private final int level;
  private final Postings source;
  private final long[] sortKeys;
  private final int[] handles;
  private final int[] offices;
  private final int[] lengths;
  private final long[] slacks;
  private final long[] highs;
  private final WideSketch[] wides;

  /** Each sketch folded to 64 buckets at most: a weaker bound that fits one machine word. */
  private final long[] folded;

  /** Where each band starts, and then where the last one ends. */
  private final int[] bandStarts;

  private final long[] bandSlacks;
  private final @Nullable SketchIndex[] bandIndexes;

  public PostingList(Bounds bounds, int level, Postings source, int[] unsorted) {
    this.bounds = bounds;
    this.level = level;
    this.source = source;
    int size = unsorted.length;
    sortKeys = sortKeys(unsorted);
    handles = new int[size];
    offices = new int[size];
    lengths = new int[size];
    slacks = new long[size];
    highs = new long[size];
    wides = new WideSketch[size];
    folded = new long[size];
    for (int x = 0; x < size; x++) {
      place(x, unsorted[(int) (sortKeys[x] & ((1 << INDEX_BITS) - 1))]);
    }
    bandStarts = bandStarts();
    bandSlacks = new long[bandStarts.length - 1];
    bandIndexes = new SketchIndex[bandSlacks.length];
    for (int band = 0; band < bandSlacks.length; band++) {
      bandSlacks[band] = greatestSlack(bandStarts[band], bandStarts[band + 1]);
      bandIndexes[band] = index(bandStarts[band], bandStarts[band + 1]);
    }
  }

  /** Whether some member is not refuted by a posting from outside the list. */
  public boolean admits(Posting posting) {
    return anyUnrefuted(Tail.of(posting, bounds, level), _ -> true);
  }

  public static boolean canTellLikelyMatches(int level) {
    return RefinementLevels.buckets(level) >= LEAST_TELLING_BUCKETS;
  }

  /**
   * Whether every unrefuted pair agrees so closely that it is almost surely a true match. More bits
   * would then be wasted. A wrong guess only costs a verification.
   */
  public boolean holdsOnlyLikelyMatches() {
    int closeEnough =
        Math.floorDiv(
            RefinementLevels.buckets(level) - LEAST_TELLING_BUCKETS, BUCKETS_PER_DIFFERENCE);
    for (int x = 0; x < size(); x++) {
      Tail tail = tail(x);
      int office = offices[x];
      if (anyUnrefuted(tail, y -> offices[y] != office && distance(tail, y) > closeEnough)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean hasPartnerFor(int handle) {
    if (!couldAdmit(source.lead(handle))) {
      return false;
    }
    int office = source.office(handle);
    return anyUnrefuted(Tail.of(source, handle, bounds, level), y -> offices[y] != office);
  }

  /** Offers the members that a tail does not refute, by index, until one is accepted. */
  boolean anyUnrefuted(Tail tail, IntPredicate accepted) {
    int searched = 0;
    int band = 0;
    for (; band < bandSlacks.length && tail.slack() + bandSlacks[band] >= 0; band++) {
      if (bandStarts[band + 1] - bandStarts[band] > 2 * FIRST_STRETCH) {
        if (anyUnrefutedIn(searched, bandStarts[band], tail, accepted)
            || anyUnrefutedInLongBand(band, tail, accepted)) {
          return true;
        }
        searched = bandStarts[band + 1];
      }
    }
    return anyUnrefutedIn(searched, bandStarts[band], tail, accepted);
  }

  boolean unrefuted(Tail tail, int y) {
    return (long) bounds.weight() * distance(tail, y) <= tail.slack() + slacks[y]
        && !tail.wide().refutes(wides[y], bounds);
  }

  int size() {
    return handles.length;
  }

  int handle(int x) {
    return handles[x];
  }

  Tail tail(int x) {
    return new Tail(slacks[x], lengths[x], folded[x] ^ highs[x], highs[x], wides[x]);
  }

  /** Whether a pair of these two members could be new to the result. */
  boolean couldBeNewPair(int x, int y) {
    return offices[x] != offices[y] && (source.isNew(handles[x]) || source.isNew(handles[y]));
  }

  /** Whether a posting with this lead could be in doubt, whatever its tail. */
  private boolean couldAdmit(int lead) {
    return size() > 0 && bounds.greatestSlack(lead) + bandSlacks[0] >= 0;
  }

  private boolean anyUnrefutedInLongBand(int band, Tail tail, IntPredicate accepted) {
    long radius = (tail.slack() + bandSlacks[band]) / bounds.weight();
    int to = bandStarts[band + 1];
    int start = search(bandStarts[band], to, lengthKey(tail.length() - radius));
    int last = search(start, to, lengthKey(tail.length() + radius) + (1L << INDEX_BITS));
    SketchIndex index = bandIndexes[band];
    if (index == null || !index.beatsScan(radius, last - start)) {
      return scan(start, last, radius, tail, accepted);
    }
    return index.search(
        (int) radius,
        tail.low() ^ tail.high(),
        y -> y >= start && y < last && unrefuted(tail, y) && accepted.test(y));
  }

  /**
   * The hot loop of the whole join. A search either ends almost at once or finds nothing, so it
   * screens ever longer stretches, and looks closely only at those that pass.
   */
  private boolean scan(int first, int last, long radius, Tail tail, IntPredicate accepted) {
    for (int start = first, stretch = FIRST_STRETCH; start < last; ) {
      int end = Math.min(last, start + stretch);
      if ((stretch == FIRST_STRETCH
              || SketchIndex.anyWithin(radius, tail.low() ^ tail.high(), folded, start, end))
          && anyUnrefutedIn(start, end, tail, accepted)) {
        return true;
      }
      start = end;
      stretch = Math.min(LONGEST_STRETCH, 4 * stretch);
    }
    return false;
  }

  private boolean anyUnrefutedIn(int from, int to, Tail tail, IntPredicate accepted) {
    long sketch = tail.low() ^ tail.high();
    long weight = bounds.weight();
    long slack = tail.slack();
    for (int y = from; y < to; y++) {
      if (weight * Long.bitCount(sketch ^ folded[y]) - slacks[y] <= slack
          && unrefuted(tail, y)
          && accepted.test(y)) {
        return true;
      }
    }
    return false;
  }

  private int distance(Tail tail, int y) {
    int byBuckets =
        Long.bitCount(tail.low() ^ folded[y] ^ highs[y]) + Long.bitCount(tail.high() ^ highs[y]);
    return Math.max(Math.abs(tail.length() - lengths[y]), byBuckets);
  }

  /** The first member, in a stretch of one band, whose length key is not below this one. */
  private int search(int from, int to, long lengthKey) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if ((sortKeys[middle] & ((1L << BAND_SHIFT) - 1)) < lengthKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long lengthKey(long length) {
    return (long) Math.clamp(length, 0, MAX_LENGTH) << INDEX_BITS;
  }

  private long[] sortKeys(int[] unsorted) {
    long[] keys = new long[unsorted.length];
    for (int i = 0; i < keys.length; i++) {
      int lead = source.lead(unsorted[i]);
      int length = Tail.lengthOf(lead, source.size(unsorted[i]), bounds, level);
      long band = Math.clamp(-lead, Short.MIN_VALUE, Short.MAX_VALUE);
      keys[i] = band << BAND_SHIFT | lengthKey(length) | i;
    }
    Arrays.sort(keys);
    return keys;
  }

  private void place(int x, int handle) {
    Tail tail = Tail.of(source, handle, bounds, level);
    handles[x] = handle;
    offices[x] = source.office(handle);
    lengths[x] = tail.length();
    slacks[x] = tail.slack();
    highs[x] = tail.high();
    wides[x] = tail.wide();
    folded[x] = tail.low() ^ tail.high();
  }

  private int[] bandStarts() {
    IntArrayList starts = new IntArrayList();
    for (int x = 0; x < size(); x++) {
      if (x == 0 || sortKeys[x] >> BAND_SHIFT != sortKeys[x - 1] >> BAND_SHIFT) {
        starts.add(x);
      }
    }
    starts.add(size());
    return starts.toArray();
  }

  private @Nullable SketchIndex index(int from, int to) {
    return to - from < LEAST_INDEXED_BAND || level <= RefinementLevels.SIZE
        ? null
        : new SketchIndex(folded, from, to, Math.min(Long.SIZE, RefinementLevels.buckets(level)));
  }

  private long greatestSlack(int from, int to) {
    long greatest = slacks[from];
    for (int x = from + 1; x < to; x++) {
      greatest = Math.max(greatest, slacks[x]);
    }
    return greatest;
  }
}
