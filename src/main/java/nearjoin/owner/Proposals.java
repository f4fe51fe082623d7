package nearjoin.owner;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.Arrays;
import nearjoin.filters.Grouping;
import nearjoin.filters.Handles;
import nearjoin.protocol.Candidates;

/** Learns which records stand behind the postings that survived the climb, and pairs them up. */
final class Proposals {
  private final Climb climb;
  private final LongRecords longRecords;

  /** By row. */
  private final IntLongHashMap names;

  Proposals(Conversation conversation, Rows rows, Climb climb, LongRecords longRecords)
      throws InterruptedException {
    this.climb = climb;
    this.longRecords = longRecords;
    this.names = climb.names();
    new Naming(conversation, rows, climb.rowsInDoubt().filter(row -> !names.containsKey(row)))
        .ask(names::put);
  }

  Candidates candidates() {
    Candidates.Builder candidates = new Candidates.Builder();
    for (int list : climb.listsInDoubt().toArray()) {
      int[] named = Handles.where(climb.survivors(list), row -> names.get(row) != Naming.DEAD);
      Grouping grouping = new Grouping(longRecords.compare(list, named));
      grouping.forEachPair((a, b) -> candidates.addPair(names.get(a), names.get(b)));
      grouping.forEachGroup(
          group -> candidates.addGroup(Arrays.stream(group).mapToLong(names::get).toArray()));
    }
    return candidates.build();
  }
}
