package nearjoin.join.postings.owner;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.messages.PostingCode;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.RefinementStep;
import nearjoin.join.postings.messages.Selection;

/**
 * The postings that are to be refined: as each office's request, and as the owner's rows.
 *
 * <p>Each office's messages are coded apart from the others', so that is shared out among cores.
 * One office's rows lie far apart, though, and would each cost a wait for memory. So a core takes a
 * <em>lane</em> of neighbouring offices, whose rows lie together in every list.
 */
final class Round {
  private static final int LANES = 8;

  private final int number;
  private final ShardRpcClient conversation;
  private final List<Selection.Builder> selections;
  private final int[] laneOfOffice;
  private final List<RowSet> askedByLane = Stream.generate(RowSet::new).limit(LANES).toList();
  private RefinementStep step = RefinementStep.TO_THE_TOP;
  private List<ShardRpcClient.Reply> replies = List.of();

  Round(int number, ShardRpcClient conversation) {
    this.number = number;
    this.conversation = conversation;
    this.selections = conversation.forEachOffice(() -> new Selection.Builder(number));
    this.laneOfOffice = lanes(conversation);
  }

  Round next() {
    return new Round(number + 1, conversation);
  }

  Selection.Builder selection(int office) {
    return selections.get(office);
  }

  long selected() {
    return selections.stream().mapToLong(selection -> selection.tally().count()).sum();
  }

  /** Rows must ascend. */
  void ask(int office, int row) {
    askedByLane.get(laneOfOffice[office]).add(row);
  }

  /** An office is told who is in a round by how that differs from the round before. */
  void select(Round before, Rows rows) {
    IntStream.range(0, LANES)
        .parallel()
        .forEach(lane -> select(before.askedByLane.get(lane), askedByLane.get(lane), rows));
  }

  /** Asks the offices. Returns their answers to the look-ups that are piggybacked on the round. */
  List<RangeDecoder> exchange(RefinementStep chosen, List<Ranks> piggybacks)
      throws InterruptedException {
    step = new RefinementStep(chosen.levels(), chosen.bias(), conversation.modelsSketches());
    replies = conversation.refine(selections, step, piggybacks);
    return replies.stream().map(ShardRpcClient.Reply::piggyback).toList();
  }

  /** Raises the rows by the offices' answers. */
  void absorb(Rows rows, Bounds bounds) {
    List<PostingCode> codes =
        selections.stream()
            .map(it -> new PostingCode(bounds, it.ownStep(step), conversation.byLists()))
            .toList();
    askedByLane.parallelStream().forEach(lane -> absorb(lane, rows, codes));
    replies = List.of();
  }

  private void select(RowSet before, RowSet now, Rows rows) {
    RowSet.Cursor wereAsked = before.cursor();
    RowSet.Cursor areAsked = now.cursor();
    int was = wereAsked.next();
    int is = areAsked.next();
    for (int row = Math.min(was, is); row != RowSet.END; row = Math.min(was, is)) {
      Selection.Builder selection = selection(rows.office(row));
      if (row == was) {
        int key = rows.key(row);
        int hint = Selection.hint(rows.level(row), conversation.tier(key), rows.lead(row));
        selection.consider(rows.rank(row), key, hint, row == is);
        was = wereAsked.next();
      } else {
        selection.add(rows.rank(row), rows.level(row));
      }
      is = row == is ? areAsked.next() : is;
    }
  }

  private void absorb(RowSet asked, Rows rows, List<PostingCode> codes) {
    RowSet.Cursor each = asked.cursor();
    for (int row = each.next(); row != RowSet.END; row = each.next()) {
      int office = rows.office(row);
      int tier = conversation.tier(rows.key(row));
      int from = rows.level(row);
      PostingCode code = codes.get(office);
      code.enter(rows.key(row));
      Posting raised = code.read(replies.get(office).bits(), tier, from, rows.posting(row));
      rows.raise(row, code.target(from, raised), raised);
    }
  }

  /** Each lane gets about as many records. */
  private static int[] lanes(ShardRpcClient conversation) {
    long[] before = new long[conversation.officeCount() + 1];
    for (int office = 0; office < conversation.officeCount(); office++) {
      before[office + 1] = before[office] + conversation.plan(office).cutoff().records() + 1;
    }
    return IntStream.range(0, conversation.officeCount())
        .map(office -> (int) (before[office] * LANES / before[before.length - 1]))
        .toArray();
  }
}
