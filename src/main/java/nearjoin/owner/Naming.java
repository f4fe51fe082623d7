package nearjoin.owner;

import com.carrotsearch.hppc.procedures.IntLongProcedure;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.codec.RangeDecoder;
import nearjoin.protocol.JoinRoutes;
import nearjoin.protocol.Names;
import nearjoin.protocol.Ranks;

/** The question of which records stand behind some postings. */
final class Naming {
  /** The name of a version that has died. */
  static final long DEAD = 0;

  private final Conversation conversation;
  private final Rows rows;
  private final int[] asked;
  private final List<Ranks> ranks;

  /** The rows must ascend. */
  Naming(Conversation conversation, Rows rows, IntStream wanted) {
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

  /** Gives each row with its record's {@link Names name}. */
  void read(List<RangeDecoder> answers, IntLongProcedure named) {
    for (int row : asked) {
      int office = rows.office(row);
      long sequence = answers.get(office).raw(conversation.plan(office).sequenceBits());
      named.apply(row, sequence == 0 ? DEAD : Names.of(office, sequence));
    }
  }
}
