package nearjoin.entities;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;

/**
 * What verdicts of <em>distinct</em> take out of one segment of a result, in the segment's own
 * numbers. It is a sorted set of marks: a kind in the top bits, then a record, and then its partner
 * or the label of its part. That of a whole cluster has only the cluster. It never changes.
 */
public final class Exclusions {
  public static final Exclusions NONE = new Exclusions(new long[0]);

  /**
   * A verdict on a larger cluster parts any two of its records, and not only its pairs. To tell
   * which of another rule's pairs are this cluster's too, one would have to list them.
   */
  static final int LARGEST_PARTED_BY_PAIRS = 1000;

  private static final int BITS = 30;
  private static final int DISTINCT_CLUSTER = 0;
  private static final int DISTINCT_PAIR = 1;
  private static final int SPARED_PAIR = 2;
  private static final int IN_DISTINCT_PART = 3;

  private final long[] marks;

  /** Takes verdicts in any order, each once. */
  public static final class Builder {
    private final LongStream.Builder marks = LongStream.builder();

    public void distinctCluster(int cluster) {
      marks.add(mark(DISTINCT_CLUSTER, 0, cluster));
    }

    /** Records that were a distinct cluster before it grew. Each part of one has its own number. */
    public void distinctPart(int number, int[] records) {
      int label = 2 * number + (records.length > LARGEST_PARTED_BY_PAIRS ? 1 : 0);
      Arrays.stream(records).forEach(it -> marks.add(mark(IN_DISTINCT_PART, it, label)));
    }

    public void distinctPair(int a, int b) {
      marks.add(pair(DISTINCT_PAIR, a, b));
    }

    /** A pair that has another verdict of its own than its cluster or part. */
    public void sparedPair(int a, int b) {
      marks.add(pair(SPARED_PAIR, a, b));
    }

    public Exclusions build() {
      return new Exclusions(marks.build().sorted().toArray());
    }
  }

  private Exclusions(long[] marks) {
    this.marks = marks;
  }

  static Exclusions read(ByteReader in) {
    return new Exclusions(in.ascending());
  }

  ByteWriter write(ByteWriter out) {
    return out.ascending(marks);
  }

  boolean isEmpty() {
    return marks.length == 0;
  }

  boolean isDistinct(int cluster) {
    return Arrays.binarySearch(marks, mark(DISTINCT_CLUSTER, 0, cluster)) >= 0;
  }

  boolean isDistinct(int a, int b) {
    return Arrays.binarySearch(marks, pair(DISTINCT_PAIR, a, b)) >= 0;
  }

  boolean isSpared(int a, int b) {
    return Arrays.binarySearch(marks, pair(SPARED_PAIR, a, b)) >= 0;
  }

  /** The later records with which this one is a distinct pair. */
  IntStream distinctAfter(int record) {
    return partners(DISTINCT_PAIR, record);
  }

  IntStream sparedAfter(int record) {
    return partners(SPARED_PAIR, record);
  }

  /** The labels of the distinct parts that have a record. */
  IntStream partsOf(int record) {
    return partners(IN_DISTINCT_PART, record);
  }

  boolean isInPart(int record, int label) {
    return Arrays.binarySearch(marks, mark(IN_DISTINCT_PART, record, label)) >= 0;
  }

  static boolean isOfLargePart(int label) {
    return label % 2 != 0;
  }

  /** Those that have a mark of any kind. */
  BitSet clusters(LiveSegment segment) {
    BitSet clusters = new BitSet();
    for (long mark : marks) {
      boolean whole = mark >>> (2 * BITS) == DISTINCT_CLUSTER;
      clusters.set(whole ? last(mark) : segment.clusters().of(last(mark >>> BITS)));
    }
    return clusters;
  }

  /**
   * The same verdicts in the numbers of another segment, which has what is left of some clusters.
   */
  Exclusions moved(LiveSegment from, LiveSegment to) {
    int[] former = new RecordFinder(List.of(from)).withIdsOf(to, to.live().toBitSet());
    Arrays.setAll(former, at -> former[at] - from.firstRecord());
    IntIntHashMap present = new IntIntHashMap();
    IntStream.range(0, former.length).forEach(at -> present.put(former[at], at));
    Builder moved = new Builder();
    for (int cluster = 0; cluster < to.clusters().count(); cluster++) {
      int[] members = to.clusters().members(cluster);
      int source = from.clusters().of(former[members[0]]);
      if (members.length == 2
          ? covers(source, former[members[0]], former[members[1]])
          : isDistinct(source)) {
        moved.distinctCluster(cluster);
      }
      // A cluster of two is its pair, and has no other mark.
      for (int record : members.length > 2 ? members : new int[0]) {
        distinctAfter(former[record])
            .filter(present::containsKey)
            .forEach(it -> moved.distinctPair(record, present.get(it)));
        sparedAfter(former[record])
            .filter(present::containsKey)
            .forEach(it -> moved.sparedPair(record, present.get(it)));
        partsOf(former[record])
            .forEach(label -> moved.marks.add(mark(IN_DISTINCT_PART, record, label)));
      }
    }
    return moved.build();
  }

  /** Whether a verdict covers two records of a cluster, should they be a pair. */
  boolean covers(int cluster, int a, int b) {
    return isDistinct(a, b)
        || ((isDistinct(cluster) || partsOf(a).anyMatch(label -> isInPart(b, label)))
            && !isSpared(a, b));
  }

  /** The marks that only one of the two has. That is both how they differ, and how to undo it. */
  Exclusions toggled(Exclusions other) {
    LongStream.Builder differing = LongStream.builder();
    for (int own = 0, their = 0; own < marks.length || their < other.marks.length; ) {
      long a = own < marks.length ? marks[own] : Long.MAX_VALUE;
      long b = their < other.marks.length ? other.marks[their] : Long.MAX_VALUE;
      own += a <= b ? 1 : 0;
      their += b <= a ? 1 : 0;
      if (a != b) {
        differing.add(Math.min(a, b));
      }
    }
    return new Exclusions(differing.build().toArray());
  }

  private IntStream partners(int kind, int record) {
    return IntStream.range(firstFrom(mark(kind, record, 0)), firstFrom(mark(kind, record + 1L, 0)))
        .map(at -> last(marks[at]));
  }

  private int firstFrom(long mark) {
    int found = Arrays.binarySearch(marks, mark);
    return found >= 0 ? found : -found - 1;
  }

  private static long pair(int kind, int a, int b) {
    return mark(kind, Math.min(a, b), Math.max(a, b));
  }

  private static long mark(long kind, long first, int last) {
    return (kind << BITS | first) << BITS | last;
  }

  private static int last(long mark) {
    return (int) (mark & ((1 << BITS) - 1));
  }
}
