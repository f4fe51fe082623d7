package nearjoin.results.blocks;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Computes one member's overlap with many others, at about a nanosecond each.
 *
 * <p>What is needed is how many differences two members share. The 128 most common differences are
 * bits in two words, so that loop has no branch and the compiler vectorises it. Each rarer one has
 * a short list of the members that have it.
 */
final class OverlapRows {
  private static final int MASKED = 2 * Long.SIZE;

  private final int pivotSize;
  private final int[] missingCounts;
  private final long[] lowMasks;
  private final long[] highMasks;
  private final List<List<IntArrayList>> listsOfPlace = new ArrayList<>();

  /** Rows and columns are places in {@code members}. Only members in focus may be rows. */
  OverlapRows(TokenSets sets, int[] members, IntPredicate focus) {
    pivotSize = sets.pivot().size();
    missingCounts = Arrays.stream(members).map(sets::missingCount).toArray();
    lowMasks = new long[members.length];
    highMasks = new long[members.length];
    IntIntHashMap ranks = ranksOfShared(sets.frequencies(members, focus));
    IntArrayList[] lists = new IntArrayList[Math.max(0, ranks.size() - MASKED)];
    Arrays.setAll(lists, _ -> new IntArrayList());
    for (int place = 0; place < members.length; place++) {
      List<IntArrayList> own = new ArrayList<>();
      for (int difference : sets.differences(members[place])) {
        int rank = ranks.getOrDefault(difference, -1);
        if (rank >= MASKED) {
          lists[rank - MASKED].add(place);
          own.add(lists[rank - MASKED]);
        } else if (rank >= 0) {
          (rank < Long.SIZE ? lowMasks : highMasks)[place] |= 1L << (rank % Long.SIZE);
        }
      }
      listsOfPlace.add(List.copyOf(own));
    }
  }

  OverlapRows(TokenSets sets) {
    this(sets, IntStream.range(0, sets.members()).toArray(), _ -> true);
  }

  /** Fills {@code overlaps} from the column {@code from} on. The row's own column means nothing. */
  void fill(int row, int from, int[] overlaps) {
    int kept = pivotSize - missingCounts[row];
    long low = lowMasks[row];
    long high = highMasks[row];
    for (int column = from; column < overlaps.length; column++) {
      overlaps[column] =
          kept
              - missingCounts[column]
              + Long.bitCount(low & lowMasks[column])
              + Long.bitCount(high & highMasks[column]);
    }
    for (IntArrayList list : listsOfPlace.get(row)) {
      for (int at = list.size() - 1; at >= 0 && list.buffer[at] >= from; at--) {
        overlaps[list.buffer[at]]++;
      }
    }
  }

  /** Ranks the differences that two members or more have, the most common first. */
  static IntIntHashMap ranksOfShared(IntIntHashMap frequencies) {
    LongArrayList shared = new LongArrayList();
    for (IntIntCursor difference : frequencies) {
      if (difference.value > 1) {
        shared.add((long) -difference.value << Integer.SIZE | difference.key);
      }
    }
    long[] sorted = shared.toArray();
    Arrays.sort(sorted);
    IntIntHashMap ranks = new IntIntHashMap(sorted.length);
    for (int rank = 0; rank < sorted.length; rank++) {
      ranks.put((int) sorted[rank], rank);
    }
    return ranks;
  }
}
