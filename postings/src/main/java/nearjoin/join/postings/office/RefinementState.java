package nearjoin.join.postings.office;

import com.carrotsearch.hppc.ByteArrayList;
import java.util.BitSet;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.PostingCode;
import nearjoin.join.postings.messages.Selection;
import nearjoin.join.postings.order.TokenOrder;

/**
 * An office's postings in the latest round of one refinement, and the level that each has reached.
 * The next selection is told against them.
 */
final class RefinementState {
  private final ShardPostings postings;
  private final TokenOrder order;
  private final int shard;
  private final BitSet newPostings;

  private final boolean byLists;
  private int round = -1;
  private BitSet ranks = new BitSet();

  /** In order of rank. */
  private byte[] levels = {};

  RefinementState(
      ShardPostings postings, TokenOrder order, int shard, BitSet newPostings, boolean byLists) {
    this.byLists = byLists;
    this.postings = postings;
    this.order = order;
    this.shard = shard;
    this.newPostings = newPostings;
  }

  /** Returns the selected postings' next bits, and adds their ranks to the tally. */
  synchronized byte[] refine(Selection selection, CountAndChecksum tally) {
    ByteArrayList keptLevels = new ByteArrayList();
    BitSet selected = selection.kept().length > 0 ? kept(selection, keptLevels) : new BitSet();
    for (CountedKeys.Reader added = selection.added(postings.size()); added.next(); ) {
      selected.set(added.key());
    }
    byte[] reached = new byte[selected.cardinality()];
    RangeEncoder out = new RangeEncoder();
    PostingCode code = new PostingCode(order.bounds(), selection.step(), byLists);
    CountedKeys.Reader added = selection.added(postings.size());
    added.next();
    int keptSeen = 0;
    int at = 0;
    for (PostingCursor each = new PostingCursor(postings, selected); each.next(); ) {
      int from;
      if (each.rank() == added.key()) {
        from = Selection.startLevel(added);
        added.next();
      } else {
        from = keptLevels.get(keptSeen++);
      }
      code.enter(each.key());
      reached[at++] = (byte) code.write(out, tier(each), from, each.posting());
      tally.add(each.rank());
    }
    round = selection.round();
    ranks = selected;
    levels = reached;
    return out.finish();
  }

  /** The first round chooses among the new postings, and each later one from the round before. */
  private BitSet kept(Selection selection, ByteArrayList keptLevels) {
    boolean isFirst = selection.round() == Selection.FIRST_ROUND;
    if (!isFirst && selection.round() != round + 1) {
      throw new NearjoinException(ErrorCode.NOT_READY, "It has lost track of the earlier rounds.");
    }
    BitSet kept = new BitSet();
    Selection.Reader bits = new Selection.Reader(selection.kept());
    PostingCursor each = new PostingCursor(postings, isFirst ? newPostings : ranks);
    for (int at = 0; each.next(); at++) {
      byte level = isFirst ? RefinementLevels.COUNTED : levels[at];
      if (bits.keepsNext(
          each.key(), Selection.hint(level, tier(each), isFirst ? 0 : each.lead()))) {
        kept.set(each.rank());
        keptLevels.add(level);
      }
    }
    return kept;
  }

  private int tier(PostingCursor each) {
    return order.tier(shard, each.key());
  }
}
