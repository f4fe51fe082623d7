package nearjoin.join;

import java.util.ArrayList;
import java.util.List;
import nearjoin.error.ErrorCode;
import nearjoin.error.NearjoinException;
import nearjoin.owner.ShardReport;
import nearjoin.protocol.Candidates;
import nearjoin.protocol.OfficePlan;
import nearjoin.protocol.Statement;
import nearjoin.protocol.Tally;
import nearjoin.verify.Rulings;

/**
 * Sets what each sender says that it sent against what its receiver says that it took in: postings
 * from every office to every shard, and candidates from every shard to the judges and the leader.
 * Nothing is published unless all agree, so work that went missing cannot pass for work that found
 * nothing.
 */
final class Ledger {
  private final List<String> mismatches = new ArrayList<>();
  private int lines;

  Ledger(
      List<OfficePlan> offices,
      List<Statement> statements,
      List<FinishedShard> shards,
      List<Rulings> rulings) {
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardReport report = shards.get(shard).report();
      Tally received = Candidates.ofGroups(report.groups()).tally();
      for (Rulings judged : rulings) {
        received.add(judged.received().get(shard));
      }
      enter("candidates of shard " + shard, report.proposed(), received);
      for (int office = 0; office < offices.size(); office++) {
        enter(
            "postings from " + offices.get(office).name() + " to shard " + shard,
            statements.get(office).postings().get(shard),
            report.postings().get(office));
      }
    }
  }

  int lines() {
    return lines;
  }

  void requireBalanced() {
    if (!mismatches.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.LEDGER_MISMATCH,
          "The ledger disagrees on %d of %d lines. The first is %s."
              .formatted(mismatches.size(), lines, mismatches.getFirst()));
    }
  }

  private void enter(String what, Tally sent, Tally received) {
    lines++;
    if (!sent.agreesWith(received)) {
      mismatches.add("%s: %s sent, %s received".formatted(what, sent, received));
    }
  }
}
