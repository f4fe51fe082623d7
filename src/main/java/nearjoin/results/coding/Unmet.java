package nearjoin.results.coding;

import java.util.Arrays;

/** The numbers below a limit that have not been met yet, in a Fenwick tree. */
final class Unmet {
  private final int[] counts;

  Unmet(int limit) {
    counts = new int[limit + 1];
    Arrays.setAll(counts, Integer::lowestOneBit);
  }

  void meet(int number) {
    for (int at = number + 1; at < counts.length; at += at & -at) {
      counts[at]--;
    }
  }

  /** How many are below this number. */
  int rank(int number) {
    int rank = 0;
    for (int at = number; at > 0; at -= at & -at) {
      rank += counts[at];
    }
    return rank;
  }

  /** The one that has this rank. */
  int select(int rank) {
    int number = 0;
    int left = rank;
    for (int step = Integer.highestOneBit(counts.length); step > 0; step >>>= 1) {
      if (number + step < counts.length && counts[number + step] <= left) {
        number += step;
        left -= counts[number];
      }
    }
    return number;
  }
}
