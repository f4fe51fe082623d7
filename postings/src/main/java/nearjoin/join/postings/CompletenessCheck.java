package nearjoin.join.postings;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.OfficeChecksums;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.owner.ShardReport;
import nearjoin.join.postings.verify.VerificationResult;

/**
 * Sets what each sender says that it sent against what its receiver says that it took in: postings
 * from every office to every shard, and candidates from every shard to the judges and the leader.
 * Nothing is published unless all agree, so work that went missing cannot pass for work that found
 * nothing.
 */
final class CompletenessCheck {
  private final List<String> mismatches = new ArrayList<>();
  private int lines;

  CompletenessCheck(
      List<OfficePlan> offices,
      List<OfficeChecksums> statements,
      List<FinishedShard> shards,
      List<VerificationResult> verified) {
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardReport report = shards.get(shard).report();
      CountAndChecksum received = Candidates.ofGroups(report.groups()).tally();
      for (VerificationResult judged : verified) {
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

  private void enter(String what, CountAndChecksum sent, CountAndChecksum received) {
    lines++;
    if (!sent.agreesWith(received)) {
      mismatches.add("%s: %s sent, %s received".formatted(what, sent, received));
    }
  }
}
