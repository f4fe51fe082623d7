package nearjoin.join.signatures.lookup.index;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.cell.storage.SegmentRows;

/** Finds rows by a signature. Many threads may search it, or one may change it. */
public final class SearchIndex {
  private final IndexRoom room;
  private final Blocks<RankMatrix> blocks;

  public SearchIndex(IndexRoom room) {
    this.room = room;
    blocks = new Blocks<>(room, RankMatrix::new);
  }

  /** From now on it has the live rows of these. After a failure, update it before any search. */
  public void update(Stream<Segment> segments) throws InterruptedException {
    blocks.update(segments.map(it -> SegmentRows.of(it, it.liveRows())));
  }

  /** It computes on all threads of the caller's pool. */
  public Found search(Query query) {
    LongArrayList ids = new LongArrayList();
    int most = room.mostHits();
    LongPredicate add =
        id -> {
          synchronized (ids) {
            ids.add(id);
            return ids.size() < most;
          }
        };
    blocks.all().parallelStream()
        .forEach(
            it -> it.content.search(query, (row, id) -> !it.selected.get(row) || add.test(id)));
    return new Found(Arrays.stream(ids.toArray()).sorted().toArray(), ids.size() >= most);
  }

  public void clear() {
    blocks.clear();
  }
}
