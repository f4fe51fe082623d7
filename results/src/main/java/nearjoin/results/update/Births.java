package nearjoin.results.update;

import java.util.Arrays;
import java.util.BitSet;
import nearjoin.results.RecordTable;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Graph;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.SegmentClusters;

/**
 * How a result without digests tells what is new: records and clusters inherit the generation of
 * their birth from the base. Voters of the release before build only such results, and an erasure
 * keeps a result's layout. Every release must get the very same bytes here.
 */
record Births(Result base, UpdateOptions options) {
  /** After an accepted loss, a changed record may have its old id and sequence number. */
  Changes dateRewritten(Changes changes, NightBefore night) {
    RecordTable named = changes.records();
    return new Changes(
        changes.removed(),
        named,
        changes.pairs(),
        changes.merges(),
        record ->
            night.wasLost(named.office(record), named.sequence(record)) ? now() : Changes.UNSAID);
  }

  /** For each of the changes' records. */
  int[] of(Changes changes, Footprint footprint) {
    int[] births = new int[changes.records().size()];
    Arrays.parallelSetAll(
        births,
        record -> {
          if (changes.births().applyAsInt(record) != Changes.UNSAID) {
            return changes.births().applyAsInt(record);
          }
          int old = footprint.known(record);
          return old != RecordTable.ABSENT
                  && Arrays.equals(base.records().storedId(old), changes.records().storedId(record))
              ? base.birth(old)
              : now();
        });
    return births;
  }

  /** For each of the changes' records, the base's version with the same tokens, if it has one. */
  int[] predecessors(Changes changes, Footprint footprint) {
    RecordTable named = changes.records();
    int[] found = new int[named.size()];
    Arrays.parallelSetAll(
        found,
        record ->
            changes.births().applyAsInt(record) == Changes.UNSAID
                ? footprint.known(record)
                : base.records()
                    .withId(named.office(record), named.id(record))
                    .orElse(RecordTable.ABSENT));
    return found;
  }

  /**
   * A cluster with no new record has changed unless its records made up one cluster. Then it is as
   * old as that one.
   */
  void dateClusters(Graph graph, int[] predecessors) {
    int[] roots = graph.roots();
    int[] sizes = new int[roots.length];
    Arrays.stream(roots).forEach(root -> sizes[root]++);
    BitSet mixed = options.weighsHeap() ? mixedClusters(roots, predecessors) : new BitSet();
    Arrays.parallelSetAll(
        graph.clusterBirths(),
        record -> {
          int old = predecessors[record];
          if (old == RecordTable.ABSENT) {
            return 0;
          }
          SegmentClusters.Range before = base.segments().ofRecord(old).clusterRangeOf(old);
          boolean same = before.size() == sizes[roots[record]] && !mixed.get(roots[record]);
          return same || options.amends() ? before.birth() : now();
        });
  }

  private int now() {
    return base.segments().manifest().generation() + 1;
  }

  /** The roots of those whose records come from several of the base's clusters. */
  private BitSet mixedClusters(int[] roots, int[] predecessors) {
    BitSet mixed = new BitSet();
    for (int record = 0; record < roots.length; record++) {
      if (formerCluster(predecessors[record]) != formerCluster(predecessors[roots[record]])) {
        mixed.set(roots[record]);
      }
    }
    return mixed;
  }

  private int formerCluster(int old) {
    if (old == RecordTable.ABSENT) {
      return RecordTable.ABSENT;
    }
    LiveSegment home = base.segments().ofRecord(old);
    return home.firstCluster() + home.clusters().of(old - home.firstRecord());
  }
}
