package nearjoin.join.postings.messages;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.CountedKeys;

/** A sparse set of ranks, as runs. A run's key is the number of ranks left out before it. */
public final class Ranks {
  private final CountedKeys.Writer runs = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
  private final CountAndChecksum tally = new CountAndChecksum();
  private int runLength;
  private int next;

  /** Ranks must ascend. */
  public void add(int rank) {
    if (rank != next) {
      endRun();
    }
    tally.add(rank);
    runLength++;
    next = rank + 1;
  }

  public CountAndChecksum tally() {
    return tally;
  }

  public byte[] finish() {
    endRun();
    return runs.finish();
  }

  public static BitSet read(byte[] bytes, int limit) {
    BitSet ranks = new BitSet();
    CountedKeys.Reader runs = new CountedKeys.Reader(bytes, limit, CountedKeys.ONE_CONTEXT);
    for (long taken = 0; runs.next(); taken += runs.count()) {
      long start = runs.key() + taken;
      if (start + runs.count() > limit) {
        throw ByteReader.malformed("a rank past the last of " + limit);
      }
      ranks.set((int) start, (int) start + runs.count());
    }
    return ranks;
  }

  /** Reads ranks in order, where their limit is not known yet. */
  public static final class Cursor {
    private static final long END = Long.MAX_VALUE;
    private static final int[] NONE = {};

    private final CountedKeys.Reader runs;
    private long taken;
    private long rank;
    private int leftInRun;

    public Cursor(byte[] bytes) {
      runs = new CountedKeys.Reader(bytes, Integer.MAX_VALUE, CountedKeys.ONE_CONTEXT);
      startRun();
    }

    /** The next ranks below {@code end}, each less {@code start}. */
    public int[] take(int start, int end) {
      if (rank >= end) {
        return NONE;
      }
      IntArrayList places = new IntArrayList();
      while (rank < end) {
        places.add((int) rank++ - start);
        taken++;
        if (--leftInRun == 0) {
          startRun();
        }
      }
      return places.toArray();
    }

    private void startRun() {
      rank = runs.next() ? runs.key() + taken : END;
      leftInRun = runs.count();
    }
  }

  private void endRun() {
    if (runLength > 0) {
      runs.add(next - (int) tally.count(), runLength);
      runLength = 0;
    }
  }
}
