package nearjoin.verdicts.model;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import nearjoin.results.Blocks;
import nearjoin.results.NumberColumn;
import nearjoin.results.RecordTable;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/** Finds for each of some records a partner among them, without going through all their pairs. */
public final class Partners {
  private final Result result;
  private final PairTest wanted;
  private final IntIntHashMap listed = new IntIntHashMap();

  /** Ascending, and so by office. */
  private final IntObjectHashMap<IntArrayList> byBlock = new IntObjectHashMap<>();

  /** Near-copies mostly share their partners, so the last one is tried first. */
  private int last = RecordTable.ABSENT;

  /** Says whether a pair counts. */
  public interface PairTest {
    boolean counts(int a, int b);
  }

  /** Takes the records ascending. */
  public Partners(Result result, int[] records, PairTest wanted) {
    this.result = result;
    this.wanted = wanted;
    LongHashSet clusters = new LongHashSet();
    for (int record : records) {
      LiveSegment home = result.segments().ofRecord(record);
      int cluster = home.clusters().of(record - home.firstRecord());
      if (clusters.add((long) home.firstCluster() + cluster)) {
        result.forEachListedAround(record, (a, b, _, _) -> list(a, b, records));
      }
      int block = result.blockOf(record);
      if (block != Blocks.NONE) {
        byBlock.putIfAbsent(block, new IntArrayList());
        byBlock.get(block).add(record);
      }
    }
  }

  public static boolean existAmong(Result result, int[] records, PairTest wanted) {
    Partners search = new Partners(result, records, wanted);
    return Arrays.stream(records).anyMatch(it -> search.of(it) != RecordTable.ABSENT);
  }

  /** Takes one of its records. Returns {@link RecordTable#ABSENT} if it has no partner. */
  public int of(int record) {
    IntArrayList block = byBlock.get(result.blockOf(record));
    if (listed.containsKey(record) || block == null) {
      return listed.getOrDefault(record, RecordTable.ABSENT);
    } else if (last != RecordTable.ABSENT && arePartners(record, last)) {
      return last;
    }
    LiveSegment home = result.segments().ofRecord(record);
    int ownEnd = home.firstRecord() + home.records().end(result.records().office(record));
    int ownStart = home.firstRecord() + home.records().start(result.records().office(record));
    int from = NumberColumn.firstAtLeast(ownEnd, block.size(), block::get);
    int others =
        block.size() - from + NumberColumn.firstAtLeast(ownStart, block.size(), block::get);
    for (int at = 0; at < others; at++) {
      int other = block.get((from + at) % block.size());
      if (arePartners(record, other)) {
        last = other;
        return other;
      }
    }
    return RecordTable.ABSENT;
  }

  private void list(int a, int b, int[] records) {
    if (!(listed.containsKey(a) && listed.containsKey(b))
        && Arrays.binarySearch(records, a) >= 0
        && Arrays.binarySearch(records, b) >= 0
        && wanted.counts(Math.min(a, b), Math.max(a, b))) {
      listed.putIfAbsent(a, b);
      listed.putIfAbsent(b, a);
    }
  }

  private boolean arePartners(int a, int b) {
    return a != b
        && result.score(a, b).isPresent()
        && wanted.counts(Math.min(a, b), Math.max(a, b));
  }
}
