package nearjoin.results.update;

import static nearjoin.common.codec.ByteReader.malformed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.blocks.BlockIndex;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.segment.Graph;
import nearjoin.results.segment.GraphLoader;
import org.jspecify.annotations.Nullable;

/** Applies changes to the clusters that they touch. */
final class GraphMerge {
  private final GraphLoader loaded;
  private final Graph base;
  private final Changes changes;
  private final RecordMerge merged;
  private final List<BlockMerge> blocks;

  GraphMerge(GraphLoader loaded, Changes changes) {
    this.loaded = loaded;
    this.changes = changes;
    base = loaded.graph();
    merged = new RecordMerge(base.records(), stillNeeded(), changes.records());
    blocks = mergeBlocks();
  }

  /** The numbers of the new graph's blocks whose counts are worth sending to other nodes. */
  List<Integer> costlyBlocks() {
    return IntStream.range(0, blocks.size())
        .filter(number -> blocks.get(number).isCostlyToCount())
        .boxed()
        .toList();
  }

  /**
   * Takes the births of the changes' records, and counts every block whose counts are not given.
   */
  Graph finish(Threshold threshold, int[] addedBirths, Map<Integer, BlockCounts> known) {
    List<CountedBlock> counted =
        IntStream.range(0, blocks.size())
            .parallel()
            .mapToObj(number -> counted(blocks.get(number), known.get(number), threshold))
            .toList();
    BlockIndex index = new BlockIndex(merged.records(), counted);
    PairTable.Builder added = new PairTable.Builder();
    forEachStillListed(changes.pairs(), merged.fromAdded(), index, added);
    PairTable listed =
        added
            .build()
            .with(sink -> forEachStillListed(base.listed(), merged.fromBase(), index, sink));
    int[] births = merged.combine(base.births(), addedBirths);
    return new Graph(threshold, merged.records(), births, new int[births.length], listed, counted);
  }

  /**
   * For each of the new graph's records, the base result's number for it, or else the given one.
   */
  int[] predecessors(int[] ofAdded) {
    return merged.combine(loaded.numbersInResult(), ofAdded);
  }

  /** The live records that are in a block, or in a listed pair whose other record lives too. */
  private BitSet stillNeeded() {
    BitSet removed = new BitSet();
    Arrays.stream(changes.removed()).map(loaded::indexOf).forEach(removed::set);
    BitSet needed = new BitSet(base.records().size());
    base.listed()
        .forEach(
            (a, b, _, _) -> {
              if (!removed.get(a) && !removed.get(b)) {
                needed.set(a);
                needed.set(b);
              }
            });
    base.blocks().forEach(it -> Arrays.stream(it.block().records()).forEach(needed::set));
    needed.andNot(removed);
    return needed;
  }

  private CountedBlock counted(BlockMerge merge, @Nullable BlockCounts given, Threshold threshold) {
    return new CountedBlock(merge.block(), given == null ? merge.count(threshold) : given);
  }

  /** The base blocks that no merge names, then the merges' blocks. Empty ones are left out. */
  private List<BlockMerge> mergeBlocks() {
    Set<Integer> named = new HashSet<>();
    for (Changes.Merge merge : changes.merges()) {
      for (int block : merge.baseBlocks()) {
        if (!named.add(loaded.blockOf(block))) {
          throw malformed("a block that is merged twice");
        }
      }
    }
    return Stream.concat(
            IntStream.range(0, base.blocks().size())
                .filter(block -> !named.contains(block))
                .mapToObj(block -> new BlockMerge(base, List.of(block), null, merged)),
            changes.merges().stream()
                .map(
                    merge ->
                        new BlockMerge(
                            base,
                            merge.baseBlocks().stream().map(loaded::blockOf).toList(),
                            merge.added(),
                            merged)))
        .filter(merge -> merge.block().size() > 0)
        .toList();
  }

  /** Passes on pairs whose records both live and share no block. Renumbering keeps their order. */
  private static void forEachStillListed(
      PairTable pairs, int[] newIndexes, BlockIndex blocks, PairSink sink) {
    pairs.forEach(
        old -> newIndexes[old],
        (oldA, oldB, overlap, union) -> {
          int a = newIndexes[oldA];
          int b = newIndexes[oldB];
          if (a != RecordTable.ABSENT && b != RecordTable.ABSENT && !blocks.holdsTogether(a, b)) {
            sink.accept(a, b, overlap, union);
          }
        });
  }
}
