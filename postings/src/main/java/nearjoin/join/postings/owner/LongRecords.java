package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.CandidateFilter;
import nearjoin.join.postings.filters.Handles;
import nearjoin.join.postings.filters.PostingList;
import nearjoin.join.postings.filters.WideSketch;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.scratch.MappedFiles;
import nearjoin.join.shared.VersionId;

/**
 * The last filter, for records that the refinement levels cannot tell apart. Each sends one {@link
 * WideSketch} for all its postings in the shard, so bytes grow with a record's length and not with
 * its square.
 */
record LongRecords(
    ShardRpcClient conversation,
    Rows rows,
    CandidateRefiner refine,
    Bounds bounds,
    WideTable table) {
  private static final int WORDS_AT_ONCE = 1 << 17;

  void refute(MappedFiles files, ComputePool cores) throws InterruptedException {
    List<IntArrayList> spokesmen = placeRecords();
    cores.run(() -> table.map(files));
    Parallel.forEach(spokesmen.size(), office -> fetch(office, spokesmen.get(office)));
    cores.run(() -> refine.listsInDoubt().parallel().forEach(this::refute));
  }

  /** Some of a list's survivors, as they look with the wide sketches. */
  PostingList compare(int list, int[] survivors) {
    return new PostingList(bounds, refine.level(list), wideRows(), survivors);
  }

  private void refute(int list) {
    int[] survivors = refine.survivors(list);
    if (Handles.where(survivors, row -> width(row) > 0).length > 0) {
      int[] live = Handles.where(survivors, row -> rows.widePlace(row) != WideTable.DEAD);
      refine.keepOnly(
          list, new CandidateFilter(bounds, refine.level(list), wideRows()).inDoubt(live));
    }
  }

  /** Finds which rows share a record. Returns one row of each record, by office. */
  private List<IntArrayList> placeRecords() throws InterruptedException {
    List<IntArrayList> spokesmen = conversation.forEachOffice(IntArrayList::new);
    LongIntHashMap places = new LongIntHashMap();
    places.put(VersionIdLookup.DEAD, WideTable.DEAD);
    IntStream unplaced =
        refine
            .rowsInDoubt()
            .filter(row -> width(row) > 0 && rows.widePlace(row) == WideTable.NOT_ASKED);
    new VersionIdLookup(conversation, rows, unplaced)
        .ask(
            (row, name) -> {
              if (!places.containsKey(name)) {
                places.put(name, table.reserve(width(row)));
                spokesmen.get(VersionId.office(name)).add(row);
              }
              rows.setWidePlace(row, places.get(name));
            });
    return spokesmen;
  }

  private void fetch(int office, IntArrayList spokesmen) throws InterruptedException {
    int filled = 0;
    while (filled < spokesmen.size()) {
      Ranks ranks = new Ranks();
      int end = filled;
      for (int words = 0; end < spokesmen.size() && words < WORDS_AT_ONCE; end++) {
        ranks.add(rows.rank(spokesmen.get(end)));
        words += width(spokesmen.get(end));
      }
      byte[] request = ranks.finish();
      ByteReader in =
          conversation.ask(office, JoinRoutes.WIDE, ranks.tally(), out -> out.bytes(request));
      for (; filled < end; filled++) {
        int row = spokesmen.get(filled);
        table.fill(rows.widePlace(row), width(row), in);
      }
    }
  }

  private WideRows wideRows() {
    return new WideRows(rows, table, bounds);
  }

  private int width(int row) {
    return WideSketch.width(bounds, rows.size(row));
  }
}
