package nearjoin.results.update;

import static nearjoin.common.codec.ByteReader.malformed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultHeap;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Graph;
import nearjoin.results.segment.GraphLoader;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.SegmentClusters;
import nearjoin.results.segment.Totals;

/** Applies the parts of an update to a base. The outcome depends on nothing else. */
final class ResultBuilder {
  static final String CHANGED = "The clusters that the run changes";

  private final Result base;
  private final UpdateOptions options;
  private final ManifestEditor editor;
  private final Totals totals = new Totals();
  private long removed;

  ResultBuilder(Result base, UpdateOptions options, Function<byte[], PagedFile> files) {
    this.base = base;
    this.options = options;
    editor = new ManifestEditor(base.segments(), options, totals, files);
    if (!options.fromNothing()) {
      totals.add(base.segments().manifest().totals());
    }
  }

  /**
   * Writes the clusters that the changes touch or add into one new segment.
   *
   * @param known the counts of blocks that the leader has counted
   * @return the counts of the blocks that are costly to count
   */
  SortedMap<Integer, BlockCounts> add(
      Changes changes, Footprint footprint, Map<Integer, BlockCounts> known) {
    ResultHeap.OF_THIS_NODE.require(footprint.bytesWith(changes), CHANGED);
    GraphLoader loader = new GraphLoader(base.segments(), footprint.clusters());
    GraphMerge merge = new GraphMerge(loader, changes);
    Graph graph = merge.finish(options.threshold(), births(changes, footprint), known);
    if (!base.segments().all().isEmpty()) {
      dateClusters(graph, merge.predecessors(predecessors(changes, footprint)));
    }
    totals.add(loader.graph(), -1);
    totals.add(graph, 1);
    editor.remove(footprint.clusters());
    editor.add(graph);
    removed += changes.removed().length;
    SortedMap<Integer, BlockCounts> costly = new TreeMap<>();
    merge.costlyBlocks().forEach(block -> costly.put(block, graph.blocks().get(block).counts()));
    return costly;
  }

  Result finish() {
    if (!options.fromNothing()
        && !options.threshold().equals(base.threshold())
        && removed < base.segments().all().stream().mapToLong(LiveSegment::liveRecords).sum()) {
      throw malformed("pairs carried over to another threshold");
    }
    return editor.finish();
  }

  /**
   * A cluster with no new record has changed unless its records made up one cluster. Then it is as
   * old as that one.
   */
  private void dateClusters(Graph graph, int[] predecessors) {
    int now = base.segments().manifest().generation() + 1;
    int[] roots = graph.roots();
    int[] sizes = new int[roots.length];
    Arrays.stream(roots).forEach(root -> sizes[root]++);
    BitSet mixed = options.allUpgraded() ? mixedClusters(roots, predecessors) : new BitSet();
    Arrays.parallelSetAll(
        graph.clusterBirths(),
        record -> {
          int old = predecessors[record];
          if (old == RecordTable.ABSENT) {
            return 0;
          }
          SegmentClusters.Range before = base.segments().ofRecord(old).clusterRangeOf(old);
          boolean same = before.size() == sizes[roots[record]] && !mixed.get(roots[record]);
          return same || options.amends() ? before.birth() : now;
        });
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

  /** For each of the changes' records, the base's version with the same tokens, if it has one. */
  private int[] predecessors(Changes changes, Footprint footprint) {
    RecordTable named = changes.records();
    int[] found = new int[named.size()];
    Arrays.parallelSetAll(
        found,
        record ->
            changes.births()[record] == Changes.UNSAID
                ? footprint.known(record)
                : base.records()
                    .withId(named.office(record), named.id(record))
                    .orElse(RecordTable.ABSENT));
    return found;
  }

  /** After an accepted loss, another record may take an old sequence number. */
  private int[] births(Changes changes, Footprint footprint) {
    int now = base.segments().manifest().generation() + 1;
    int[] births = new int[changes.records().size()];
    Arrays.parallelSetAll(
        births,
        record -> {
          if (changes.births()[record] != Changes.UNSAID) {
            return changes.births()[record];
          }
          int old = footprint.known(record);
          return old != RecordTable.ABSENT
                  && Arrays.equals(base.records().storedId(old), changes.records().storedId(record))
              ? base.birth(old)
              : now;
        });
    return births;
  }
}
