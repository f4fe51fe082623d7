package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/**
 * The rows of an {@link AnchorJoin}. It reads them once to count them by size, once to count them
 * by pile, and once for each round of piles. A row is <em>odd</em>, and in no pile, if it is not
 * sure to share two of its first symbols with every partner.
 */
final class AnchorSide {
  final SizeCensus census;
  final Block usual;
  final BitSet oddRows = new BitSet();
  final int[] pileRows = new int[AnchorPlan.PILES];
  final long[] pileChars = new long[AnchorPlan.PILES];

  /** The most ranks in a usual row. */
  int longest;

  private final BlockReader reader;

  AnchorSide(Block all, CommonRanks common, BlockReader reader) {
    this.reader = reader;
    census =
        new SizeCensus(
            taker -> reader.read(all, some -> taker.accept(withoutOdd(some))),
            common,
            RankCuts.NONE);
    BitSet others = (BitSet) all.wanted().clone();
    others.andNot(oddRows);
    usual = Block.of(all.chunks(), others);
  }

  void countPiles(AnchorPlan plan) {
    AnchorPlan.Router router = plan.new Router(census);
    byte[] all = new byte[AnchorPlan.PILES];
    Arrays.fill(all, (byte) 1);
    reader.read(usual, some -> countPiles(some, router, all));
  }

  /** Adds the rows of some piles to their buffers. */
  void load(AnchorPlan plan, Map<Integer, BlockBuffer> buffers) {
    AnchorPlan.Router router = plan.new Router(census);
    byte[] wanted = new byte[AnchorPlan.PILES];
    buffers.keySet().forEach(pile -> wanted[pile] = 1);
    reader.read(
        usual,
        some -> {
          LongArrayList[] entries = new LongArrayList[AnchorPlan.PILES];
          buffers.keySet().forEach(pile -> entries[pile] = new LongArrayList(some.count() / 32));
          router.route(some, wanted, (pile, entry) -> entries[pile].add(entry));
          buffers.forEach(
              (pile, buffer) ->
                  buffer.add(some.withEntries(entries[pile].buffer, 0, entries[pile].size())));
        });
  }

  /** The rows of one pile, on disk. */
  Block pile(AnchorPlan plan, int pile) {
    AnchorPlan.Router router = plan.new Router(census);
    byte[] wanted = new byte[AnchorPlan.PILES];
    wanted[pile] = 1;
    BitSet rows = new BitSet();
    reader.read(
        usual,
        some -> {
          LongArrayList entries = new LongArrayList();
          router.route(some, wanted, (_, entry) -> entries.add(entry));
          note(some.withEntries(entries.buffer, 0, entries.size()), rows);
        });
    return Block.of(usual.chunks(), rows);
  }

  private void countPiles(Rows some, AnchorPlan.Router router, byte[] all) {
    int[] rows = new int[AnchorPlan.PILES];
    int[] chars = new int[AnchorPlan.PILES];
    router.route(
        some,
        all,
        (pile, entry) -> {
          rows[pile]++;
          chars[pile] += Row.HEADER + Row.length(some.data(), Row.address(entry));
        });
    synchronized (this) {
      for (int pile = 0; pile < AnchorPlan.PILES; pile++) {
        pileRows[pile] += rows[pile];
        pileChars[pile] += chars[pile];
      }
    }
  }

  private Rows withoutOdd(Rows some) {
    Rows.Split split = some.split(this::isUsual, reader.workspace().workers);
    int most = 0;
    for (int i = 0; i < split.with().count(); i++) {
      most = Math.max(most, Row.length(some.data(), split.with().address(i)));
    }
    synchronized (this) {
      longest = Math.max(longest, most);
      note(split.without(), oddRows);
    }
    return split.with();
  }

  private boolean isUsual(char[] data, int at) {
    int length = Math.min(Row.length(data, at), Row.locals(data, at) + AnchorPlan.SYMBOLS);
    return Row.size(data, at) < SizeCensus.SIZES
        && reader.workspace().bounds.sharesAtLeast(2, Row.size(data, at), length, 0);
  }

  private synchronized void note(Rows some, BitSet numbers) {
    for (int i = 0; i < some.count(); i++) {
      numbers.set(Row.number(some.data(), some.address(i)));
    }
  }
}
