package nearjoin.join.postings.owner;

import com.carrotsearch.hppc.procedures.IntLongProcedure;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.join.postings.messages.GapCode;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.shared.VersionId;

/** The question of which records stand behind some postings. */
final class VersionIdLookup {
  /** The name of a version that has died. */
  static final long DEAD = 0;

  private final ShardRpcClient conversation;
  private final Rows rows;
  private final int[] asked;
  private final List<Ranks> ranks;

  /** The rows must ascend. */
  VersionIdLookup(ShardRpcClient conversation, Rows rows, IntStream wanted) {
    this.conversation = conversation;
    this.rows = rows;
    this.asked = wanted.toArray();
    this.ranks = conversation.forEachOffice(Ranks::new);
    for (int row : asked) {
      ranks.get(rows.office(row)).add(rows.rank(row));
    }
  }

  List<Ranks> ranks() {
    return ranks;
  }

  /** Asks in a round of its own. */
  void ask(IntLongProcedure named) throws InterruptedException {
    read(conversation.askAbout(JoinRoutes.NAMES, ranks), named);
  }

  /** Gives each row with its record's {@link VersionId name}. */
  void read(List<RangeDecoder> answers, IntLongProcedure named) {
    List<GapCode> codes =
        IntStream.range(0, answers.size())
            .mapToObj(
                at -> new GapCode(conversation.plan(at).sequenceBits(), conversation.byLists()))
            .toList();
    for (int row : asked) {
      int office = rows.office(row);
      long sequence = codes.get(office).read(answers.get(office));
      named.apply(row, sequence == 0 ? DEAD : VersionId.of(office, sequence));
    }
  }
}
