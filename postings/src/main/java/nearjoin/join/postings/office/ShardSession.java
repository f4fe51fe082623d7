package nearjoin.join.postings.office;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.Envelope;
import nearjoin.join.postings.messages.GapCode;
import nearjoin.join.postings.messages.PostingCode;
import nearjoin.join.postings.messages.PushedPostings;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.Selection;
import nearjoin.join.postings.order.TokenOrder;

/**
 * An office's answers to one attempt at one shard. Each starts with a tally of the postings that
 * the request named. It remembers only its last selection, and the owner can replay them all.
 */
final class ShardSession {
  private final PrefixIndex index;
  private final TokenOrder order;
  private final ShardPostings postings;
  private final PushedPostingStore guestStore;
  private final Envelope.SessionInit init;
  private final int shard;
  private final BitSet newPostings;
  private final RefinementState refinement;

  ShardSession(
      PrefixIndex index, int shard, Envelope.SessionInit init, PushedPostingStore guestStore) {
    this.index = index;
    this.order = index.order();
    this.postings = index.shard(shard);
    this.guestStore = guestStore;
    this.init = init;
    this.shard = shard;
    this.newPostings = postings.from(firstNewPointer());
    this.refinement = new RefinementState(postings, order, shard, newPostings, init.byLists());
  }

  /**
   * Whether last run's guests are still here, the keys of the new postings with counts, and then
   * the ranks that have been shed, which on most nights take no byte.
   */
  void census(ByteReader request, ByteWriter answer) throws IOException {
    boolean hasGuests = guestStore.carryOver(request.fixed(Long.BYTES));
    CountedKeys.Writer keys = new CountedKeys.Writer(key -> order.tier(shard, key));
    PostingCursor each = new PostingCursor(postings, newPostings);
    for (boolean more = each.next(); more; ) {
      int key = each.key();
      int count = 0;
      for (; more && each.key() == key; more = each.next()) {
        count++;
      }
      keys.add(key, count);
    }
    new CountAndChecksum().write(answer);
    answer.flag(hasGuests).bytes(keys.finish());
    if (!init.wholeShard()) {
      answer.raw(index.shedRanks(shard));
    }
  }

  /** The ranks of the own postings that some guest leaves in doubt. */
  void host(ByteReader request, ByteWriter answer) throws IOException {
    long keptStateId = request.fixed(Long.BYTES);
    long newStateId = request.fixed(Long.BYTES);
    byte[] encoded = request.bytes();
    PushedPostings arrivals = PushedPostings.decode(List.of(encoded), order, shard);
    PushedPostings everyone = guestStore.admit(keptStateId, encoded, newStateId);
    arrivals.tally().write(answer);
    answer.bytes(
        new LocalProbe(postings, order.bounds(), firstNewPointer()).doubt(arrivals, everyone));
  }

  /**
   * The selected postings' next bits. The rest of the request is the ranks of a piggybacked
   * look-up: in the first round the guests to reveal, and later the postings to name.
   */
  void refine(ByteReader request, ByteWriter answer) {
    List<Selection> selections = request.list(() -> Selection.read(request));
    if (selections.isEmpty()) {
      throw ByteReader.malformed("a request to refine with no selection");
    }
    BitSet piggyback = Ranks.read(request.raw(request.remaining()), postings.size());
    selections
        .subList(0, selections.size() - 1)
        .forEach(replayed -> refinement.refine(replayed, new CountAndChecksum()));
    CountAndChecksum tally = new CountAndChecksum();
    byte[] bits = refinement.refine(selections.getLast(), tally);
    boolean isFirst = selections.getLast().round() == Selection.FIRST_ROUND;
    byte[] extra = isFirst ? guests(piggyback, tally) : names(piggyback, tally);
    tally.write(answer);
    answer.bytes(bits).raw(piggyback.isEmpty() ? new byte[0] : extra);
  }

  void revealGuests(ByteReader request, ByteWriter answer) {
    answerPiggyback(this::guests, request, answer);
  }

  void name(ByteReader request, ByteWriter answer) {
    answerPiggyback(this::names, request, answer);
  }

  /** The wide sketches of the records behind these postings. */
  void revealWide(ByteReader request, ByteWriter answer) {
    ByteWriter words = new ByteWriter();
    CountAndChecksum tally = new CountAndChecksum();
    visit(
        Ranks.read(request.bytes(), postings.size()),
        tally,
        each -> Arrays.stream(each.wideSketch().words()).forEach(w -> words.fixed(w, Long.BYTES)));
    tally.write(answer);
    answer.raw(words.toBytes());
  }

  /** For a piggybacked look-up that has a request of its own, instead of riding with a round. */
  private void answerPiggyback(
      BiFunction<BitSet, CountAndChecksum, byte[]> piggyback,
      ByteReader request,
      ByteWriter answer) {
    CountAndChecksum tally = new CountAndChecksum();
    byte[] found = piggyback.apply(Ranks.read(request.bytes(), postings.size()), tally);
    tally.write(answer);
    answer.bytes(found);
  }

  private byte[] guests(BitSet ranks, CountAndChecksum tally) {
    RangeEncoder out = new RangeEncoder();
    PostingCode code = PushedPostings.code(order);
    visit(
        ranks,
        tally,
        each ->
            code.write(
                out, order.tier(shard, each.key()), RefinementLevels.COUNTED, each.posting()));
    return out.finish();
  }

  /** The sequence numbers behind these postings, or 0 for a version that has died. */
  private byte[] names(BitSet ranks, CountAndChecksum tally) {
    RangeEncoder out = new RangeEncoder();
    GapCode code = new GapCode(init.plan().sequenceBits(), init.byLists());
    visit(
        ranks,
        tally,
        each -> {
          long sequence = each.sequence();
          code.write(out, index.isLive(sequence) ? sequence : 0);
        });
    return out.finish();
  }

  private void visit(BitSet ranks, CountAndChecksum tally, Consumer<PostingCursor> visitor) {
    for (PostingCursor each = new PostingCursor(postings, ranks); each.next(); ) {
      tally.add(each.rank());
      visitor.accept(each);
    }
  }

  private int firstNewPointer() {
    return init.wholeShard() ? 0 : index.firstNewPointer();
  }
}
