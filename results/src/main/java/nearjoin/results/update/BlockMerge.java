package nearjoin.results.update;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.BlockCounter;
import nearjoin.results.blocks.BlockCounts;
import nearjoin.results.blocks.BlockExpander;
import nearjoin.results.blocks.BlockGroups;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.blocks.PairTotals;
import nearjoin.results.blocks.TokenSets;
import nearjoin.results.segment.Graph;
import org.jspecify.annotations.Nullable;

/**
 * One block of a new result, made of base blocks and added members. Its counts start from those of
 * the largest base block: the dead members' pairs are taken away, and the newcomers' are added.
 */
final class BlockMerge {
  /** Below this many comparisons, a voter counts sooner than the counts would reach it. */
  private static final long COMPARISONS_WORTH_SENDING = 100_000_000;

  private final Graph base;
  private final RecordTable records;
  private final Block block;

  /** The largest base block, unless most of it died: counting afresh is then cheaper. */
  private final @Nullable CountedBlock anchor;

  private final int[] fromBase;

  BlockMerge(Graph base, List<Integer> baseBlocks, @Nullable Block added, RecordMerge merged) {
    this.base = base;
    records = merged.records();
    fromBase = merged.fromBase();
    List<CountedBlock> old = baseBlocks.stream().map(base.blocks()::get).toList();
    anchor =
        old.stream()
            .filter(counted -> 2L * survivors(counted.block()) > counted.block().size())
            .max(Comparator.comparingInt(counted -> counted.block().size()))
            .orElse(null);
    List<Block> parts = new ArrayList<>();
    old.forEach(counted -> parts.add(renumbered(counted.block(), fromBase)));
    if (added != null) {
      parts.add(renumbered(added, merged.fromAdded()));
    }
    Block joined = joined(parts);
    block = new Block(joined.records(), joined.sets().withoutUnusedTokens());
  }

  Block block() {
    return block;
  }

  boolean isCostlyToCount() {
    int kept = anchor == null ? 0 : survivors(anchor.block());
    int dead = anchor == null ? 0 : anchor.block().size() - kept;
    return (long) (block.size() - kept + dead) * block.size() >= COMPARISONS_WORTH_SENDING;
  }

  BlockCounts count(Threshold threshold) {
    if (anchor != null
        && anchor.block().size() == block.size()
        && survivors(anchor.block()) == block.size()) {
      return anchor.counts();
    }
    PairTotals total = new PairTotals();
    int[] partners = new int[block.size()];
    BitSet kept = anchor == null ? new BitSet() : carryOver(anchor, total, partners);
    BlockCounter gained = new BlockCounter(block, records, threshold).count(at -> !kept.get(at));
    total.add(gained.total(), 1);
    Arrays.setAll(partners, member -> partners[member] + gained.partners()[member]);
    int[] groups = BlockGroups.of(new BlockExpander(block, records, threshold), partners);
    return new BlockCounts(total, partners, groups);
  }

  /** Adds the pairs among the survivors of a base block, and returns those as new members. */
  private BitSet carryOver(CountedBlock counted, PairTotals total, int[] partners) {
    int[] oldRecords = counted.block().records();
    IntPredicate dead = member -> fromBase[oldRecords[member]] == RecordTable.ABSENT;
    BlockCounter lost =
        new BlockCounter(counted.block(), base.records(), base.threshold()).count(dead);
    total.add(counted.counts().total(), 1);
    total.add(lost.total(), -1);
    BitSet kept = new BitSet();
    for (int old = 0; old < oldRecords.length; old++) {
      if (!dead.test(old)) {
        int member = block.memberOf(fromBase[oldRecords[old]]);
        kept.set(member);
        partners[member] = counted.counts().partners()[old] - lost.partners()[old];
      }
    }
    return kept;
  }

  private int survivors(Block old) {
    return (int)
        Arrays.stream(old.records()).filter(at -> fromBase[at] != RecordTable.ABSENT).count();
  }

  /** The block with its records' new indexes; those of dead members are absent. */
  private static Block renumbered(Block part, int[] newIndexes) {
    return new Block(
        Arrays.stream(part.records()).map(at -> newIndexes[at]).toArray(), part.sets());
  }

  /** The live members of all parts, each once, around the last part's pivot. */
  private static Block joined(List<Block> parts) {
    if (parts.size() == 1
        && Arrays.stream(parts.getFirst().records()).noneMatch(at -> at == RecordTable.ABSENT)) {
      return parts.getFirst();
    }
    TokenSets.Builder sets = new TokenSets.Builder(parts.getLast().sets().pivot());
    IntObjectHashMap<int[]> differences = new IntObjectHashMap<>();
    for (Block part : parts) {
      IntFunction<int[]> translator = sets.translatorFrom(part.sets());
      for (int member = 0; member < part.size(); member++) {
        if (part.records()[member] != RecordTable.ABSENT) {
          differences.put(part.records()[member], translator.apply(member));
        }
      }
    }
    int[] records = Arrays.stream(differences.keys().toArray()).sorted().toArray();
    Arrays.stream(records).forEach(record -> sets.add(differences.get(record)));
    return new Block(records, sets.build());
  }
}
