package nearjoin.audit;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;

/** Counts the tokens that a record shares with each probe. It skips nothing. For one thread. */
final class OverlapCounter {
  /** The processor adds a whole row sooner than it raises more than this share of it one by one. */
  private static final int PROBES_PER_HOLDER_IN_A_ROW = 12;

  private final LongIntHashMap placeOfToken;

  /** For each token, the probes that hold it: as a list, or as a row of ones and zeros. */
  private final int[][] holders;

  private final boolean[] isRow;
  private final int[] overlaps;

  OverlapCounter(Probes probes) {
    placeOfToken = Probes.placesOf(probes.tokens());
    overlaps = new int[probes.records().size()];
    holders = new int[probes.tokens().length][];
    isRow = new boolean[holders.length];
    int[] unplaced = new int[holders.length];
    probes.records().stream().flatMapToLong(Arrays::stream).forEach(it -> unplaced[(int) it]++);
    for (int token = 0; token < holders.length; token++) {
      isRow[token] = unplaced[token] * PROBES_PER_HOLDER_IN_A_ROW > overlaps.length;
      holders[token] = new int[isRow[token] ? overlaps.length : unplaced[token]];
    }
    for (int probe = 0; probe < overlaps.length; probe++) {
      for (long place : probes.records().get(probe)) {
        int token = (int) place;
        if (isRow[token]) {
          holders[token][probe] = 1;
        } else {
          holders[token][--unplaced[token]] = probe;
        }
      }
    }
  }

  /** By probe. The next call overwrites the array. */
  int[] overlapsWith(long[] tokens) {
    Arrays.fill(overlaps, 0);
    for (long hash : tokens) {
      int token = placeOfToken.getOrDefault(hash, -1);
      if (token >= 0 && isRow[token]) {
        add(overlaps, holders[token]);
      } else if (token >= 0) {
        raise(overlaps, holders[token]);
      }
    }
    return overlaps;
  }

  private static void add(int[] counts, int[] row) {
    for (int probe = 0; probe < counts.length; probe++) {
      counts[probe] += row[probe];
    }
  }

  private static void raise(int[] counts, int[] probes) {
    for (int probe : probes) {
      counts[probe]++;
    }
  }
}
