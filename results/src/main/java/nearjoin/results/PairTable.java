package nearjoin.results;

import static nearjoin.common.codec.ByteReader.malformed;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import nearjoin.records.tokens.Threshold;

/**
 * Listed pairs on the heap, sorted by their first record and then by their second. They take about
 * 8 bytes each. Only those of {@link ListedPairs} are in any order.
 */
public final class PairTable {
  private static final int LOOKUPS_AHEAD = 256;

  private final NumberColumn firsts;
  private final NumberColumn seconds;
  private final NumberColumn overlaps;
  private final NumberColumn unions;

  /** Keeps the compiler from dropping lookups whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long lookedUp;

  private PairTable(Builder built) {
    firsts = built.firsts.build();
    seconds = built.seconds.build();
    overlaps = built.overlaps.build();
    unions = built.unions.build();
  }

  public int size() {
    return firsts.size();
  }

  public void forEach(PairSink sink) {
    for (int pair = 0; pair < size(); pair++) {
      report(pair, sink);
    }
  }

  /**
   * For a sink that looks each second record up in a large array. They lie all over it, so it would
   * wait for memory one pair at a time. Making a batch's lookups first lets the waits overlap.
   */
  public void forEach(IntToLongFunction lookup, PairSink sink) {
    long sum = 0;
    for (int from = 0, to = 0; from < size(); from = to) {
      to = from + Math.min(LOOKUPS_AHEAD, size() - from);
      for (int pair = from; pair < to; pair++) {
        sum += lookup.applyAsLong(seconds.getInt(pair));
      }
      for (int pair = from; pair < to; pair++) {
        report(pair, sink);
      }
    }
    lookedUp = sum;
  }

  public int first(int pair) {
    return firsts.getInt(pair);
  }

  public int second(int pair) {
    return seconds.getInt(pair);
  }

  public int overlap(int pair) {
    return overlaps.getInt(pair);
  }

  public int union(int pair) {
    return unions.getInt(pair);
  }

  /** These pairs and others, which must come in the table's order. Each is kept once. */
  public PairTable with(Consumer<PairSink> others) {
    Builder merged = new Builder();
    Cursor mine = new Cursor();
    others.accept(
        (a, b, overlap, union) -> {
          mine.reportUpTo(key(a, b), merged);
          merged.accept(a, b, overlap, union);
        });
    mine.reportUpTo(Long.MAX_VALUE, merged);
    return merged.build();
  }

  public void requireMatches(RecordTable records, Threshold threshold) {
    forEach(
        (a, b, overlap, union) -> {
          if (records.officeNumber(a) == records.officeNumber(b)
              || overlap > union
              || !threshold.isMetBy(overlap, union)) {
            throw malformed("a pair within one office or below the threshold");
          }
        });
  }

  private static long key(int a, int b) {
    return (long) Math.min(a, b) << Integer.SIZE | Math.max(a, b);
  }

  private long keyAt(int pair) {
    return firsts.get(pair) << Integer.SIZE | seconds.get(pair);
  }

  private void report(int pair, PairSink sink) {
    sink.accept(
        firsts.getInt(pair), seconds.getInt(pair), overlaps.getInt(pair), unions.getInt(pair));
  }

  /** A place in the table, for one thread that goes through it in order. */
  private final class Cursor {
    private int next;

    private void reportUpTo(long key, PairSink sink) {
      while (next < size() && keyAt(next) <= key) {
        report(next++, sink);
      }
    }
  }

  /** Takes pairs in the table's order, and ignores a repeat. */
  public static final class Builder implements PairSink {
    private final NumberColumn.Builder firsts = new NumberColumn.Builder();
    private final NumberColumn.Builder seconds = new NumberColumn.Builder();
    private final NumberColumn.Builder overlaps = new NumberColumn.Builder();
    private final NumberColumn.Builder unions = new NumberColumn.Builder();
    private long lastKey = -1;

    @Override
    public void accept(int a, int b, int overlap, int union) {
      if (key(a, b) != lastKey) {
        lastKey = key(a, b);
        firsts.add(a);
        seconds.add(b);
        overlaps.add(overlap);
        unions.add(union);
      }
    }

    public PairTable build() {
      return new PairTable(this);
    }

    /** For pairs that came in any order: a counting sort by first record, below {@code records}. */
    public PairTable buildSorted(int records) {
      PairTable unsorted = build();
      int[] next = new int[records + 1];
      unsorted.forEach((a, _, _, _) -> next[a + 1]++);
      Arrays.parallelPrefix(next, Integer::sum);
      long[] order = new long[unsorted.size()];
      for (int pair = 0; pair < order.length; pair++) {
        order[next[unsorted.firsts.getInt(pair)]++] =
            unsorted.seconds.get(pair) << Integer.SIZE | pair;
      }
      Builder sorted = new Builder();
      for (int a = 0, at = 0; a < records; a++) {
        Arrays.sort(order, at, next[a]);
        for (; at < next[a]; at++) {
          unsorted.report((int) order[at], sorted);
        }
      }
      return sorted.build();
    }
  }
}
