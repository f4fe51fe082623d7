package nearjoin.results.query;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import nearjoin.results.Blocks;
import nearjoin.results.PairSink;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.BlockCounter;
import nearjoin.results.blocks.BlockExpander;
import nearjoin.results.blocks.TokenSets;

/**
 * The pairs of one block that another result lacks, at a cost that follows the changed members.
 *
 * <p>A member is <em>settled</em> if one block of the other result, the same for all, holds it with
 * the same tokens. Two settled members are a pair in both results or in neither, so only the others
 * are expanded.
 */
final class BlockDifference {
  private final ResultBlock block;
  private final Result other;
  private final int[] counterparts;
  private final BitSet settled;
  private final Map<Integer, BlockExpander> otherExpanders = new HashMap<>();

  BlockDifference(ResultBlock block, Result other, IntUnaryOperator counterpartOfRecord) {
    this.block = block;
    this.other = other;
    counterparts =
        IntStream.range(0, block.size()).map(block::record).map(counterpartOfRecord).toArray();
    settled = settledMembers();
  }

  void forEach(PairSink sink) {
    forEachAmong(_ -> true, sink);
  }

  /** Every pair of a member that the other result does not name differs, so none is listed. */
  long count() {
    IntPredicate named = member -> counterparts[member] != RecordTable.ABSENT;
    BlockCounter unnamed = block.counter();
    LongAdder rest = new LongAdder();
    forEachAmong(named, (_, _, _, _) -> rest.increment());
    return unnamed.count(named.negate()).total().pairs() + rest.sum();
  }

  private void forEachAmong(IntPredicate among, PairSink sink) {
    int[] changed =
        IntStream.range(0, block.size()).filter(at -> !settled.get(at) && among.test(at)).toArray();
    if (changed.length == 0) {
      return;
    }
    BlockExpander expander = block.expander();
    for (int member : changed) {
      IntPredicate partnerInOther = partnersInOther(counterparts[member]);
      expander.forEachPartner(
          member,
          0,
          (partner, overlap, union) -> {
            boolean reportedHere =
                settled.get(partner) || (partner > member && among.test(partner));
            if (reportedHere && !partnerInOther.test(counterparts[partner])) {
              int first = block.record(Math.min(member, partner));
              sink.accept(first, block.record(Math.max(member, partner)), overlap, union);
            }
          });
    }
  }

  /** Tells whether a record of the other result, which may be absent, is this one's partner. */
  private IntPredicate partnersInOther(int record) {
    if (record == RecordTable.ABSENT) {
      return _ -> false;
    }
    int number = other.blockOf(record);
    BitSet inBlock = new BitSet();
    if (number != Blocks.NONE) {
      ResultBlock home = other.block(number);
      otherExpanders
          .computeIfAbsent(number, _ -> home.expander())
          .forEachPartner(home.memberOf(record), 0, (at, _, _) -> inBlock.set(home.record(at)));
    }
    return partner ->
        partner != RecordTable.ABSENT
            && ((number != Blocks.NONE && other.blockOf(partner) == number)
                ? inBlock.get(partner)
                : other.listedScore(record, partner).isPresent());
  }

  private BitSet settledMembers() {
    BitSet same = new BitSet();
    int number = commonestOtherBlock();
    if (number == Blocks.NONE || !block.threshold().equals(other.block(number).threshold())) {
      return same;
    }
    ResultBlock twin = other.block(number);
    TokenSets.Builder common = new TokenSets.Builder(block.sets().pivot());
    IntFunction<int[]> here = common.translatorFrom(block.sets());
    IntFunction<int[]> there = common.translatorFrom(twin.sets());
    for (int member = 0; member < block.size(); member++) {
      int record = counterparts[member];
      if (record != RecordTable.ABSENT && other.blockOf(record) == number) {
        same.set(member, Arrays.equals(here.apply(member), there.apply(twin.memberOf(record))));
      }
    }
    return same;
  }

  private int commonestOtherBlock() {
    IntIntHashMap shared = new IntIntHashMap();
    int commonest = Blocks.NONE;
    for (int record : counterparts) {
      int number = record == RecordTable.ABSENT ? Blocks.NONE : other.blockOf(record);
      if (number != Blocks.NONE && shared.addTo(number, 1) > shared.get(commonest)) {
        commonest = number;
      }
    }
    return commonest;
  }
}
