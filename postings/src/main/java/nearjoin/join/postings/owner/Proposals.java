package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.Arrays;
import nearjoin.join.postings.filters.Grouping;
import nearjoin.join.postings.filters.Handles;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.TaskHeap;

/**
 * Learns which records stand behind the postings that survived the refinement, and pairs them up.
 */
final class Proposals {
  private final CandidateRefiner refine;
  private final LongRecords longRecords;
  private final TaskHeap heap;

  /** By row. */
  private final IntLongHashMap names;

  Proposals(CandidateRefiner refine, LongRecords longRecords, TaskHeap heap)
      throws InterruptedException {
    this.refine = refine;
    this.longRecords = longRecords;
    this.names = refine.names();
    this.heap = heap;
    refine.naming(row -> !names.containsKey(row)).ask(names::put);
  }

  Candidates candidates() {
    Candidates.Builder candidates = new Candidates.Builder();
    for (int list : refine.listsInDoubt().toArray()) {
      int[] named =
          Handles.where(refine.survivors(list), row -> names.get(row) != VersionIdLookup.DEAD);
      Grouping grouping = new Grouping(longRecords.compare(list, named));
      grouping.forEachPair((a, b) -> candidates.addPair(names.get(a), names.get(b)));
      heap.hold(TaskHeap.Part.PROPOSED_PAIRS, candidates.addedPairs());
      grouping.forEachGroup(
          group -> candidates.addGroup(Arrays.stream(group).mapToLong(names::get).toArray()));
    }
    return candidates.build();
  }
}
