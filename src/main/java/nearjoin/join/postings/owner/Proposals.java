package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.Arrays;
import nearjoin.join.postings.filters.Grouping;
import nearjoin.join.postings.filters.Handles;
import nearjoin.join.postings.messages.Candidates;

/** Learns which records stand behind the postings that survived the climb, and pairs them up. */
final class Proposals {
  private final CandidateRefiner climb;
  private final LongRecords longRecords;

  /** By row. */
  private final IntLongHashMap names;

  Proposals(ShardRpcClient conversation, Rows rows, CandidateRefiner climb, LongRecords longRecords)
      throws InterruptedException {
    this.climb = climb;
    this.longRecords = longRecords;
    this.names = climb.names();
    new VersionIdLookup(
            conversation, rows, climb.rowsInDoubt().filter(row -> !names.containsKey(row)))
        .ask(names::put);
  }

  Candidates candidates() {
    Candidates.Builder candidates = new Candidates.Builder();
    for (int list : climb.listsInDoubt().toArray()) {
      int[] named =
          Handles.where(climb.survivors(list), row -> names.get(row) != VersionIdLookup.DEAD);
      Grouping grouping = new Grouping(longRecords.compare(list, named));
      grouping.forEachPair((a, b) -> candidates.addPair(names.get(a), names.get(b)));
      grouping.forEachGroup(
          group -> candidates.addGroup(Arrays.stream(group).mapToLong(names::get).toArray()));
    }
    return candidates.build();
  }
}
