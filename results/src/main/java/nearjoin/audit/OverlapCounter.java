package nearjoin.audit;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;

/** Counts the tokens that a record shares with each probe. It skips nothing. For one thread. */
public final class OverlapCounter {
  /** The processor adds a whole row sooner than it raises more than this share of it one by one. */
  private static final int PROBES_PER_HOLDER_IN_A_ROW = 128;

  private final LongIntHashMap placeOfToken;

  /** For each token, the probes that hold it: in a row of bits, or else in a list. */
  private final long[][] rows;

  private final int[][] lists;
  private final BitSlicedCounts overlaps;

  public OverlapCounter(Probes probes) {
    int count = probes.records().size();
    placeOfToken = Probes.placesOf(probes.tokens());
    overlaps = new BitSlicedCounts(count);
    rows = new long[probes.tokens().length][];
    lists = new int[rows.length][];
    int[] unplaced = new int[rows.length];
    probes.records().stream().flatMapToLong(Arrays::stream).forEach(it -> unplaced[(int) it]++);
    for (int token = 0; token < rows.length; token++) {
      if (unplaced[token] * PROBES_PER_HOLDER_IN_A_ROW > count) {
        rows[token] = overlaps.newRow();
      } else {
        lists[token] = new int[unplaced[token]];
      }
    }
    for (int probe = 0; probe < count; probe++) {
      for (long place : probes.records().get(probe)) {
        int token = (int) place;
        if (rows[token] != null) {
          rows[token][probe / Long.SIZE] |= 1L << probe;
        } else {
          lists[token][--unplaced[token]] = probe;
        }
      }
    }
  }

  /** Gives each probe that shares so many tokens or more, which is from one to all of them. */
  public void forEachSharing(int least, long[] tokens, BitSlicedCounts.Sink sink) {
    overlaps.clear(tokens.length);
    for (long hash : tokens) {
      int token = placeOfToken.getOrDefault(hash, -1);
      if (token >= 0 && rows[token] != null) {
        overlaps.add(rows[token]);
      } else if (token >= 0) {
        for (int probe : lists[token]) {
          overlaps.raise(probe);
        }
      }
    }
    overlaps.forEachFrom(least, sink);
  }
}
