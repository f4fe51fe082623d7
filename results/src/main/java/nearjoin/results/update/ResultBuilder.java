package nearjoin.results.update;

import static nearjoin.common.codec.ByteReader.malformed;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import nearjoin.results.ResultHeap;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Graph;
import nearjoin.results.segment.GraphLoader;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Marks;
import nearjoin.results.segment.Totals;

/** Applies the parts of an update to a base. The outcome depends on nothing else. */
final class ResultBuilder {
  static final String CHANGED = "The clusters that the run changes";

  /**
   * What one part does to the base.
   *
   * @param replaced a set of clusters for each of the base's segments
   * @param costly the counts of the blocks that are costly to count
   */
  record Built(
      Optional<ManifestEditor.Encoded> segment,
      List<BitSet> replaced,
      Totals change,
      int removed,
      SortedMap<Integer, BlockCounts> costly) {}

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
   * Puts the clusters that the changes touch or add into one new segment. Any thread may call it.
   *
   * @param known the counts of blocks that the leader has counted
   */
  Built build(Changes changes, Footprint footprint, Map<Integer, BlockCounts> known) {
    ResultHeap.OF_THIS_NODE.require(footprint.bytesWith(changes), CHANGED);
    GraphLoader loader = new GraphLoader(base.segments(), footprint.clusters());
    GraphMerge merge = new GraphMerge(loader, changes);
    Births births = new Births(base, options);
    Graph graph = merge.finish(options.threshold(), births.of(changes, footprint), known);
    if (!options.hasDigests() && !base.segments().all().isEmpty()) {
      births.dateClusters(graph, merge.predecessors(births.predecessors(changes, footprint)));
    }
    Totals change = new Totals();
    ForkJoinTask<?> totalling =
        ForkJoinTask.adapt(
                () -> {
                  change.add(loader.graph(), -1);
                  change.add(graph, 1);
                })
            .fork();
    Optional<ManifestEditor.Encoded> segment = editor.encode(graph);
    var _ = totalling.join();
    SortedMap<Integer, BlockCounts> costly = new TreeMap<>();
    merge.costlyBlocks().forEach(block -> costly.put(block, graph.blocks().get(block).counts()));
    return new Built(segment, footprint.clusters(), change, changes.removed().length, costly);
  }

  /** Writes a part's files. Parts come in their order. */
  void add(Built part) {
    totals.add(part.change());
    editor.remove(part.replaced());
    part.segment().ifPresent(editor::add);
    removed += part.removed();
  }

  /** The marker gives the marks for each segment of the result, if that has digests. */
  Result finish(Function<Result, List<Marks>> marker) {
    if (!options.fromNothing()
        && !options.threshold().equals(base.threshold())
        && removed < base.segments().all().stream().mapToLong(LiveSegment::liveRecords).sum()) {
      throw malformed("pairs carried over to another threshold");
    }
    return editor.finish(marker);
  }
}
