package nearjoin.join.postings.filters;

import java.util.function.IntPredicate;

/**
 * Finds the sketches near a given one without reading them all: multi-index hashing (Norouzi,
 * Punjani and Fleet, 2012).
 *
 * <p>The bits are cut into chunks, and each chunk sorts the sketches into cells by its value. A
 * search with radius r shares r + 1 among the chunks, and in each visits the cells that differ from
 * its own in fewer bits than that share. A sketch in none of them differs in every chunk by its
 * share or more, so in r + 1 bits or more.
 */
final class SketchIndex {
  private static final int USUAL_CELL = 64;

  /** Vector instructions take a while to start. */
  private static final int LEAST_SCREENED = 48;

  /** What a visit costs, and each sketch in the cell, in sketches of a vectorised scan. */
  private static final int CELL_COST = 500;

  private static final int MEMBER_COST = 2;

  private final int chunkBits;

  /** By chunk: where each cell starts, and the cells' members with their sketches. */
  private final int[][] starts;

  private final int[][] members;
  private final long[][] sketches;

  /** By radius. */
  private final double[] costs;

  /** Keeps the compiler from dropping reads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  /** Of the sketches from {@code from} up to {@code to}, which have this many bits. */
  SketchIndex(long[] all, int from, int to, int bits) {
    int mostChunkBits = Integer.SIZE - Integer.numberOfLeadingZeros((to - from) / USUAL_CELL | 1);
    int chunks = Math.max(1, Math.round((float) bits / mostChunkBits));
    chunkBits = Math.min(mostChunkBits, bits / chunks);
    starts = new int[chunks][(1 << chunkBits) + 1];
    members = new int[chunks][to - from];
    // One more, so that fetch can read at the end of the last cell.
    sketches = new long[chunks][to - from + 1];
    for (int chunk = 0; chunk < chunks; chunk++) {
      sortIntoCells(chunk, all, from, to);
    }
    costs = costs(CELL_COST + (double) MEMBER_COST * (to - from) / (1 << chunkBits));
  }

  /** Has no branch, not even a null check, so that the compiler makes vector instructions. */
  static boolean anyWithin(long radius, long sketch, long[] sketches, int from, int to) {
    int end = Math.min(to, sketches.length);
    long signs = 0;
    for (int at = from; at < end; at++) {
      signs |= Long.bitCount(sketch ^ sketches[at]) - (radius + 1);
    }
    return signs < 0;
  }

  /** Whether a search is likely to be quicker than a scan of this many sketches. */
  boolean beatsScan(long radius, int scanned) {
    return radius < costs.length && costs[(int) radius] < scanned;
  }

  /** Offers each member within the radius once, until one is accepted. */
  boolean search(int radius, long sketch, IntPredicate accepted) {
    // The r + 1 shares go round the chunks, so the nearest cells of all come first.
    for (int share = 0; share <= radius; share++) {
      int chunk = share % starts.length;
      int own = cell(sketch, chunk);
      int firstFlips = (1 << (share / starts.length)) - 1;
      fetch(chunk, own, firstFlips);
      for (int flips = firstFlips; flips < 1 << chunkBits; flips = nextWithAsManyBits(flips)) {
        if (anyInCell(share, chunk, own ^ flips, radius, sketch, accepted)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Reads from each cell in a loop that never waits for it, so that the cache misses overlap. */
  private void fetch(int chunk, int own, int firstFlips) {
    int[] cells = starts[chunk];
    long[] inCells = sketches[chunk];
    long sum = 0;
    for (int flips = firstFlips; flips < 1 << chunkBits; flips = nextWithAsManyBits(flips)) {
      sum += inCells[cells[own ^ flips]] + inCells[cells[(own ^ flips) + 1]];
    }
    // A store on every call would have the cores fight over this object.
    if (sum == 1) {
      fetched = sum;
    }
  }

  private boolean anyInCell(
      int share, int chunk, int cell, int radius, long sketch, IntPredicate accepted) {
    long[] inCells = sketches[chunk];
    int start = starts[chunk][cell];
    int end = starts[chunk][cell + 1];
    if (end - start >= LEAST_SCREENED && !anyWithin(radius, sketch, inCells, start, end)) {
      return false;
    }
    for (int at = start; at < end; at++) {
      long difference = sketch ^ inCells[at];
      if (Long.bitCount(difference) <= radius
          && firstShareToFind(difference) == share
          && accepted.test(members[chunk][at])) {
        return true;
      }
    }
    return false;
  }

  private int firstShareToFind(long difference) {
    int first = Integer.MAX_VALUE;
    for (int chunk = 0; chunk < starts.length; chunk++) {
      first = Math.min(first, Integer.bitCount(cell(difference, chunk)) * starts.length + chunk);
    }
    return first;
  }

  /** Gosper's hack. Nothing follows 0. */
  private static int nextWithAsManyBits(int bits) {
    int carried = bits + (bits & -bits);
    return bits == 0
        ? Integer.MAX_VALUE
        : carried | (bits ^ carried) >>> (2 + Integer.numberOfTrailingZeros(bits));
  }

  private int cell(long sketch, int chunk) {
    return (int) (sketch >>> (chunk * chunkBits)) & ((1 << chunkBits) - 1);
  }

  private void sortIntoCells(int chunk, long[] all, int from, int to) {
    int[] ends = starts[chunk];
    for (int member = from; member < to; member++) {
      ends[cell(all[member], chunk)]++;
    }
    for (int cell = 1; cell < ends.length; cell++) {
      ends[cell] += ends[cell - 1];
    }
    for (int member = to - 1; member >= from; member--) {
      int at = --ends[cell(all[member], chunk)];
      members[chunk][at] = member;
      sketches[chunk][at] = all[member];
    }
  }

  private double[] costs(double ofACell) {
    double[] byRadius = new double[starts.length * chunkBits];
    double cells = 1;
    double total = 0;
    for (int share = 0; share < byRadius.length; share++) {
      int flipped = share / starts.length;
      if (flipped > 0 && share % starts.length == 0) {
        cells = cells * (chunkBits - flipped + 1) / flipped;
      }
      total += cells * ofACell;
      byRadius[share] = total;
    }
    return byRadius;
  }
}
