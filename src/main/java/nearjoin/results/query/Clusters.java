package nearjoin.results.query;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.DisjointSets;
import nearjoin.results.blocks.CountedBlock;

/** A result's clusters, numbered from 1: fresh ones first, and then the largest first. */
public final class Clusters {
  private static final int NONE = 0;

  private final Result result;
  private final int[] partners;
  private final int[] clusterOfRecord;

  /** Cluster n has the members from {@code starts[n]} up to {@code starts[n + 1]}. */
  private final int[] starts;

  private final int[] members;
  private final ScoreRanges scores;

  Clusters(Result result) {
    this.result = result;
    partners = partnersOfEach(result);
    int[] roots = rootOfEach(result);
    int[] sizes = new int[roots.length];
    Arrays.stream(roots).forEach(root -> sizes[root]++);
    int[] rootsInOrder = inOrder(roots, sizes);
    clusterOfRecord = new int[roots.length];
    starts = new int[rootsInOrder.length + 2];
    for (int number = 1; number <= rootsInOrder.length; number++) {
      clusterOfRecord[rootsInOrder[number - 1]] = number;
      starts[number + 1] = starts[number] + sizes[rootsInOrder[number - 1]];
    }
    members = new int[starts[starts.length - 1]];
    int[] next = starts.clone();
    for (int record = 0; record < roots.length; record++) {
      clusterOfRecord[record] = clusterOfRecord[roots[record]];
      if (clusterOfRecord[record] != NONE) {
        members[next[clusterOfRecord[record]]++] = record;
      }
    }
    scores = new ScoreRanges(result, clusterOfRecord, count() + 1);
  }

  public int count() {
    return starts.length - 2;
  }

  public Cluster get(long wanted) {
    if (wanted < 1 || wanted > count()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "This run has " + count() + " clusters; there is no " + wanted + ".");
    }
    int number = (int) wanted;
    int[] records = Arrays.copyOfRange(members, starts[number], starts[number + 1]);
    return new Cluster(
        number,
        records,
        Arrays.stream(records).mapToLong(this::partnerCount).sum() / 2,
        isFresh(number),
        scores.lowestPercent(number),
        scores.highestPercent(number));
  }

  public int size(int number) {
    return starts[number + 1] - starts[number];
  }

  public boolean isFresh(int number) {
    return anyMember(number, result::isFresh);
  }

  /** The number of a record's cluster. A block's member that matches no other has none. */
  public OptionalInt numberOf(int record) {
    return clusterOfRecord[record] == NONE
        ? OptionalInt.empty()
        : OptionalInt.of(clusterOfRecord[record]);
  }

  public int partnerCount(int record) {
    return partners[record];
  }

  /** The clusters that have a wanted record and a pair of at least this score, in order. */
  public IntStream numbersWith(IntPredicate wanted, int leastPercent) {
    return IntStream.rangeClosed(1, count())
        .filter(
            number -> scores.highestPercent(number) >= leastPercent && anyMember(number, wanted));
  }

  /** For each record, the first record of its cluster. */
  static int[] rootOfEach(Result result) {
    DisjointSets sets = new DisjointSets(result.records().size());
    result.listed().forEach(sets::parent, (a, b, _, _) -> sets.join(a, b));
    for (CountedBlock counted : result.countedBlocks()) {
      int[] records = counted.block().records();
      for (int member = 0; member < records.length; member++) {
        sets.join(records[member], records[counted.counts().groups()[member]]);
      }
    }
    return sets.roots();
  }

  private static int[] partnersOfEach(Result result) {
    int[] partners = new int[result.records().size()];
    result
        .listed()
        .forEach(
            (a, b, _, _) -> {
              partners[a]++;
              partners[b]++;
            });
    for (CountedBlock counted : result.countedBlocks()) {
      int[] records = counted.block().records();
      for (int member = 0; member < records.length; member++) {
        partners[records[member]] += counted.counts().partners()[member];
      }
    }
    return partners;
  }

  /** Sorts keys of the form (0 if fresh, size inverted, root), which needs no boxing. */
  private int[] inOrder(int[] roots, int[] sizes) {
    BitSet fresh = new BitSet();
    IntStream.range(0, roots.length).filter(result::isFresh).forEach(at -> fresh.set(roots[at]));
    return IntStream.range(0, roots.length)
        .filter(root -> sizes[root] > 1)
        .mapToLong(
            root ->
                (fresh.get(root) ? 0 : 1L << 62)
                    | (long) (Integer.MAX_VALUE - sizes[root]) << 31
                    | root)
        .sorted()
        .mapToInt(key -> (int) (key & Integer.MAX_VALUE))
        .toArray();
  }

  private boolean anyMember(int number, IntPredicate wanted) {
    for (int at = starts[number]; at < starts[number + 1]; at++) {
      if (wanted.test(members[at])) {
        return true;
      }
    }
    return false;
  }
}
