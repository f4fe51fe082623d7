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
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.blocks.BlockIndex;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.query.Result;
import org.jspecify.annotations.Nullable;

/** Applies changes to a base result. The outcome depends on nothing else. */
final class ResultMerge {
  private final Result base;
  private final Changes changes;
  private final RecordMerge merged;
  private final List<BlockMerge> blocks;

  ResultMerge(Result base, Changes changes) {
    boolean carriesOver = changes.removed().cardinality() < base.records().size();
    if (carriesOver && !base.threshold().equals(changes.threshold())) {
      throw malformed("pairs carried over to another threshold");
    }
    this.base = base;
    this.changes = changes;
    merged = new RecordMerge(base.records(), stillNeeded(), changes.records());
    blocks = mergeBlocks();
  }

  /** The numbers of the new result's blocks whose counts are worth sending to other nodes. */
  List<Integer> costlyBlocks() {
    return IntStream.range(0, blocks.size())
        .filter(number -> blocks.get(number).isCostlyToCount())
        .boxed()
        .toList();
  }

  /** Builds the result, and counts every block whose counts are not given. */
  Result finish(Map<Integer, BlockCounts> known) {
    List<CountedBlock> counted =
        IntStream.range(0, blocks.size())
            .parallel()
            .mapToObj(number -> counted(blocks.get(number), known.get(number)))
            .toList();
    BlockIndex index = new BlockIndex(merged.records(), counted);
    PairTable.Builder added = new PairTable.Builder();
    forEachStillListed(changes.pairs(), merged.fromAdded(), index, added);
    PairTable listed =
        added
            .build()
            .with(sink -> forEachStillListed(base.listed(), merged.fromBase(), index, sink));
    return new Result(changes.threshold(), merged.records(), merged.fresh(), listed, counted, null);
  }

  /** The live records that are in a block, or in a listed pair whose other record lives too. */
  private BitSet stillNeeded() {
    BitSet removed = changes.removed();
    BitSet needed = new BitSet(base.records().size());
    base.listed()
        .forEach(
            (a, b, _, _) -> {
              if (!removed.get(a) && !removed.get(b)) {
                needed.set(a);
                needed.set(b);
              }
            });
    base.countedBlocks().forEach(it -> Arrays.stream(it.block().records()).forEach(needed::set));
    needed.andNot(removed);
    return needed;
  }

  private CountedBlock counted(BlockMerge merge, @Nullable BlockCounts given) {
    return new CountedBlock(
        merge.block(), given == null ? merge.count(changes.threshold()) : given);
  }

  /** The base blocks that no merge names, then the merges' blocks. Empty ones are left out. */
  private List<BlockMerge> mergeBlocks() {
    Set<Integer> named = new HashSet<>();
    for (Changes.Merge merge : changes.merges()) {
      for (int block : merge.baseBlocks()) {
        if (block < 0 || block >= base.countedBlocks().size() || !named.add(block)) {
          throw malformed("an unknown block, or one that is merged twice");
        }
      }
    }
    return Stream.concat(
            IntStream.range(0, base.countedBlocks().size())
                .filter(block -> !named.contains(block))
                .mapToObj(block -> new BlockMerge(base, List.of(block), null, merged)),
            changes.merges().stream()
                .map(merge -> new BlockMerge(base, merge.baseBlocks(), merge.added(), merged)))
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
