package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds sets of ranks that many rows of both sides have together, such as the words of a clause
 * that the plan has never seen, or several numbers that begin with one code. Such rows share keys
 * and pass filters however unlike the rest of them is. So each passage's rows become a group of
 * their own, which disregards its ranks.
 *
 * <p>It works on a sample. Any split of a group is exact, and so is disregarding any ranks.
 */
final class Passages {
  private static final int LEAST_RANKS = 4;
  private static final int LEAST_MEMBERS = 3;
  private static final int PRINT_LONGS = Symbols.COUNT / Long.SIZE;

  /**
   * A passage that under one pair in so many shares does not repay a further pass over the rows.
   */
  private static final int PAIRS_PER_MEMBERS = 1000;

  /** A row's first ranks are compared up to so many beyond those that it may skip. */
  private static final int EARLY_RANKS = 12;

  /** A sampled row, with a bit for each of its first ranks. */
  private record Sampled(char[] data, int at, boolean isLeft, long[] print, int early) {
    /** Far more than strangers do. */
    boolean sharesMuchWith(Sampled other) {
      int shared = 0;
      for (int i = 0; i < PRINT_LONGS; i++) {
        shared += Long.bitCount(print[i] & other.print[i]);
      }
      return shared >= LEAST_RANKS + Math.max(early, other.early) / 12;
    }
  }

  private final Workspace workspace;
  private final Group group;

  /** The rows in the sample of a side. */
  private final int count;

  private final BitSet disregarded;
  private final List<BitSet> found = new ArrayList<>();

  Passages(Workspace workspace, Group group) {
    this.workspace = workspace;
    this.group = group;
    disregarded = (BitSet) group.common().disregarded().clone();
    disregarded.set(0, Math.max(workspace.tuning.localRanks(), group.common().lastStep()));
    for (char rank : group.common().ranks()) {
      disregarded.set(rank);
    }
    count = Math.clamp((long) Math.sqrt((double) group.rows()) / 2, 24, 512);
    List<Sampled> left = sample(group.left(), count, true);
    List<Sampled> rest = new ArrayList<>(left);
    rest.addAll(sample(group.right(), count - 1, false));
    for (Sampled leader : left) {
      if (found.size() < Long.SIZE) {
        findAround(leader, rest);
      }
    }
  }

  boolean isEmpty() {
    return found.isEmpty();
  }

  /** The same pairs in smaller groups. Several passages are halved, so that a row enters few. */
  List<Group> split() {
    List<BitSet> some = found.subList(0, Math.ceilDiv(found.size(), 2));
    Group.Split split = group.split(hasOneOf(some), workspace.workers);
    List<Group> groups = new ArrayList<>(split.rest());
    groups.addFirst(
        some.size() == 1
            ? split.both().knowing(group.common().disregarding(some.getFirst()))
            : split.both());
    return groups;
  }

  private void findAround(Sampled leader, List<Sampled> rest) {
    List<Sampled> alike = rest.stream().filter(leader::sharesMuchWith).toList();
    if (!isOnBothSides(alike)) {
      return;
    }
    BitSet passage = frequentRanks(alike);
    if (passage.isEmpty()) {
      return;
    }
    Rows.Test hasIt = hasOneOf(List.of(passage));
    if (isOnBothSides(alike.stream().filter(row -> hasIt.holds(row.data, row.at)).toList())) {
      found.add(passage);
      rest.removeIf(row -> hasIt.holds(row.data, row.at));
    }
  }

  private boolean isOnBothSides(List<Sampled> rows) {
    long left = rows.stream().filter(Sampled::isLeft).count();
    long right = rows.size() - left;
    return Math.min(left, right) >= LEAST_MEMBERS
        && left * right * PAIRS_PER_MEMBERS >= (long) count * count;
  }

  /** None, if they are too few for a passage. A rank counts as often as most rows repeat it. */
  private BitSet frequentRanks(List<Sampled> rows) {
    IntIntHashMap times = new IntIntHashMap();
    for (Sampled row : rows) {
      for (int i = row.at; i < row.at + Row.length(row.data, row.at); i++) {
        times.addTo(earlier(row.data, row.at, i) << Character.SIZE | row.data[i], 1);
      }
    }
    BitSet ranks = new BitSet();
    int withRepeats = 0;
    for (IntIntCursor rank : times) {
      if (2 * rank.value > rows.size() + 2 && !disregarded.get((char) rank.key)) {
        ranks.set((char) rank.key);
        withRepeats++;
      }
    }
    return withRepeats < LEAST_RANKS ? new BitSet() : ranks;
  }

  /** How often a row has had the rank at this index before. */
  private static int earlier(char[] data, int at, int index) {
    return index - at - Row.countUpTo(data, at, data[index] - 1);
  }

  /** A row has a passage if it has most of its ranks, as far as the signature goes. */
  private static Rows.Test hasOneOf(List<BitSet> passages) {
    int least = passages.stream().mapToInt(ranks -> ranks.nextSetBit(0)).min().orElseThrow();
    int span = passages.stream().mapToInt(BitSet::length).max().orElseThrow() - least;
    long[] passagesByRank = new long[span + 1];
    int[][] ranks = new int[passages.size()][];
    for (int passage = 0; passage < ranks.length; passage++) {
      ranks[passage] = passages.get(passage).stream().toArray();
      for (int rank : ranks[passage]) {
        passagesByRank[rank - least] |= 1L << passage;
      }
    }
    return (data, at) -> {
      int end = at + Row.length(data, at);
      // The passages of which it has one rank, two, three and four.
      long once = 0;
      long twice = 0;
      long thrice = 0;
      long often = 0;
      for (int i = at; i < end; i++) {
        long here = passagesByRank[Math.min((data[i] - least) & Integer.MAX_VALUE, span)];
        often |= thrice & here;
        thrice |= twice & here;
        twice |= once & here;
        once |= here;
      }
      for (; often != 0; often &= often - 1) {
        int passage = Long.numberOfTrailingZeros(often);
        long count = 0;
        for (int i = at; i < end; i++) {
          count +=
              passagesByRank[Math.min((data[i] - least) & Integer.MAX_VALUE, span)] >>> passage & 1;
        }
        if (3 * count >= 2L * Math.abs(Arrays.binarySearch(ranks[passage], data[end - 1]) + 1)) {
          return true;
        }
      }
      return false;
    };
  }

  private List<Sampled> sample(Rows side, int wanted, boolean isLeft) {
    Rows some = side.spread(Math.min(side.count(), wanted));
    char[] data = side.data();
    List<Sampled> rows = new ArrayList<>();
    for (int row = 0; row < some.count(); row++) {
      int at = some.address(row);
      int most = workspace.bounds.mostSkips(Row.size(data, at), Row.size(data, at)) + EARLY_RANKS;
      long[] print = new long[PRINT_LONGS];
      int early = 0;
      for (int i = at; i < at + Row.length(data, at) && early < most; i++) {
        if (!disregarded.get(data[i])) {
          int symbol = Symbols.of(data[i], earlier(data, at, i));
          print[symbol / Long.SIZE] |= 1L << symbol;
          early++;
        }
      }
      // Keys cannot take a long record anyway, and whole signatures have their rarest ranks first.
      if (most < PackedRows.MOST_SYMBOLS * 2 / 3 && Row.length(data, at) < Row.size(data, at)) {
        rows.add(new Sampled(data, at, isLeft, print, early));
      }
    }
    return rows;
  }
}
