package nearjoin.results.query;

import static nearjoin.results.RecordTable.ABSENT;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;

/**
 * The pairs that one result has and another lacks. A pair is known by its offices and ids, so a
 * corrected record that still matches makes no difference. Only the two results are consulted: it
 * does not matter how one was reached from the other.
 */
public final class PairDifference {
  private final Result result;
  private final Result other;

  /** For each of the result's records, the other's record with that office and id. */
  private final int[] counterparts;

  public PairDifference(Result result, Result other) {
    this.result = result;
    this.other = other;
    counterparts = new int[result.records().size()];
    Arrays.fill(counterparts, ABSENT);
    result.records().offices().parallelStream().forEach(this::findCounterparts);
  }

  /** Reports pairs of the first result's records, with its scores. */
  public void forEach(PairSink sink) {
    forEachListed(sink);
    blocks().forEach(block -> block.forEach(sink));
  }

  public long count() {
    LongAdder listed = new LongAdder();
    forEachListed((_, _, _, _) -> listed.increment());
    return listed.sum() + blocks().parallel().mapToLong(BlockDifference::count).sum();
  }

  /** Carried pairs are in the same order in both results, so only changes cost a search. */
  private void forEachListed(PairSink sink) {
    PairTable.Cursor others = other.listed().new Cursor();
    result
        .listed()
        .forEach(
            b -> counterparts[b],
            (a, b, overlap, union) -> {
              int x = counterparts[a];
              int y = counterparts[b];
              if (x == ABSENT
                  || y == ABSENT
                  || (!others.finds(x, y) && other.score(x, y).isEmpty())) {
                sink.accept(a, b, overlap, union);
              }
            });
  }

  private Stream<BlockDifference> blocks() {
    return result.countedBlocks().stream()
        .map(counted -> new BlockDifference(result, counted.block(), other, counterparts));
  }

  /** Walks both tables by sequence number, and looks up by id only the versions that differ. */
  private void findCounterparts(String office) {
    OfficeRecords mine = result.records().part(office);
    OfficeRecords theirs = other.records().part(office);
    int myStart = result.records().start(office);
    int theirStart = other.records().start(office);
    ObjectIntHashMap<String> unclaimed = new ObjectIntHashMap<>();
    for (int i = 0, j = 0; j < theirs.size(); j++) {
      while (i < mine.size() && mine.sequence(i) < theirs.sequence(j)) {
        i++;
      }
      if (i < mine.size() && mine.hasIdOf(i, theirs, j)) {
        counterparts[myStart + i] = theirStart + j;
      } else {
        unclaimed.put(theirs.id(j), theirStart + j);
      }
    }
    for (int i = 0; i < mine.size() && !unclaimed.isEmpty(); i++) {
      if (counterparts[myStart + i] == ABSENT) {
        counterparts[myStart + i] = unclaimed.getOrDefault(mine.id(i), ABSENT);
      }
    }
  }
}
