package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import nearjoin.common.codec.Hashes;

/** What a few of a group's pairs have in common. It steers the search, and cannot lose a pair. */
final class GroupSample {
  static final int NONE = -1;

  /** Below this share of the pairs, a split costs more rows than it saves pairs. */
  private static final double SPLIT_SHARE = 0.3;

  private final Workspace workspace;
  private final Group group;
  private final int count;
  private final IntArrayList offices = new IntArrayList();
  private final IntArrayList labels = new IntArrayList();
  private final IntArrayList ranks = new IntArrayList();
  private int inDoubt;
  final CostEstimate costs;
  final RowSample rows;

  GroupSample(Workspace workspace, Group group) {
    this.workspace = workspace;
    this.group = group;
    count = Math.clamp(Math.min(group.rows() / 512, group.pairs() >> 18), 12, 1024);
    costs = new CostEstimate(workspace, group, count);
    rows = new RowSample(workspace.bounds, group);
    for (int i = 0; i < count; i++) {
      long random = Hashes.mix(group.rows() * 4096 + i);
      int a = (int) (((random >>> 32) * group.left().count()) >>> 32);
      int b = (int) (((random & 0xffffffffL) * group.right().count()) >>> 32);
      // A row shares everything with itself.
      b = group.self() && a == b ? (b + 1) % group.right().count() : b;
      add(group.left().entry(a), group.right().entry(b));
    }
  }

  /** The office that both rows of many pairs belong to, or {@link #NONE}. */
  int sharedOffice() {
    return mostFrequent(offices);
  }

  int sharedLabel() {
    return mostFrequent(labels);
  }

  /** A rank that many pairs share early, beyond those known. */
  int sharedRank() {
    return mostFrequent(ranks);
  }

  /** How many more ranks many pairs share, though clearly fewer than share the first. */
  int partlySharedRanks() {
    IntIntHashMap times = tally(ranks);
    int most = times.get(sharedRank());
    int partly = 0;
    for (IntIntCursor rank : times) {
      partly += isFrequent(rank.value) && rank.value < 0.95 * most ? 1 : 0;
    }
    return partly;
  }

  /** Whether so many pairs are in doubt that a few rows would label most others. */
  boolean isDense() {
    return inDoubt * 32 >= count;
  }

  private void add(long left, long right) {
    char[] x = group.left().data();
    char[] y = group.right().data();
    int atX = Row.address(left);
    int atY = Row.address(right);
    int label = workspace.sink.label(Row.number(x, atX));
    boolean wanted = false;
    if (Row.office(x, atX) == Row.office(y, atY)) {
      offices.add(Row.office(x, atX));
    } else if (label != PairSink.NO_LABEL && label == workspace.sink.label(Row.number(y, atY))) {
      labels.add(label);
    } else {
      wanted = true;
    }
    rows.add(left, right, count);
    costs.beginPair(left, right);
    char[] known = group.common().ranks();
    int window = workspace.bounds.mostSkips(Row.size(x, atX), 0) + Parts.MOST;
    int knownSoFar = 0;
    int previous = NONE;
    for (int i = 0, j = 0; i < Row.length(x, atX) && j < Row.length(y, atY); ) {
      int rank = x[atX + i];
      int difference = rank - y[atY + j];
      if (difference == 0 && knownSoFar < known.length && known[knownSoFar] == rank) {
        knownSoFar++;
      } else if (difference == 0) {
        costs.addCommonRank(i - knownSoFar, j - knownSoFar);
        if (rank != previous && Math.max(i, j) - knownSoFar <= window) {
          ranks.add(rank);
        }
        previous = rank;
      }
      i += 1 - (-difference >>> 31);
      j += 1 - (difference >>> 31);
    }
    if (costs.endPair(wanted) && workspace.inDoubt(x, atX, y, atY)) {
      inDoubt++;
    }
  }

  private int mostFrequent(IntArrayList list) {
    IntIntHashMap times = tally(list);
    int best = NONE;
    for (IntIntCursor value : times) {
      int bestTimes = times.getOrDefault(best, 0);
      if (isFrequent(value.value)
          && (value.value > bestTimes || (value.value == bestTimes && value.key < best))) {
        best = value.key;
      }
    }
    return best;
  }

  /** A small sample must be clearer. */
  private boolean isFrequent(int times) {
    return times > SPLIT_SHARE * count + 2;
  }

  private static IntIntHashMap tally(IntArrayList list) {
    IntIntHashMap times = new IntIntHashMap();
    for (int i = 0; i < list.size(); i++) {
      times.addTo(list.get(i), 1);
    }
    return times;
  }
}
