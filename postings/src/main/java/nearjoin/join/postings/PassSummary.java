package nearjoin.join.postings;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.join.postings.messages.OfficeChecksums;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.verify.VerificationResult;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * What a finished pass leaves besides its pairs: a {@link JoinCheckpoint}, and notes for the
 * report.
 */
record PassSummary(PassPlan plan, TokenOrder order, List<FinishedShard> shards, Tuning tuning) {

  JoinCheckpoint checkpoint(MatchSettings settings, List<OfficeChecksums> statements) {
    return new JoinCheckpoint(
        JoinCheckpoint.rules(settings),
        plan.generation().number(),
        order.digest(),
        shards.stream()
            .map(shard -> new JoinCheckpoint.Shard(shard.owner(), shard.report().state()))
            .toList(),
        age(statements));
  }

  Map<String, String> notes(List<VerificationResult> verified, CompletenessCheck completeness) {
    Map<String, String> notes = new TreeMap<>();
    notes.put("mode", plan.night() == null ? "from nothing: " + plan.reason() : "changes only");
    notes.put("token_order", "%016x".formatted(order.digest()));
    notes.put("shards", String.valueOf(order.shards()));
    notes.put("posting_pairs", String.valueOf(postingPairs()));
    notes.put(
        "pairs_verified",
        String.valueOf(verified.stream().mapToLong(VerificationResult::verified).sum()));
    notes.put("ledger_lines", String.valueOf(completeness.lines()));
    if (plan.night() != null) {
      long rebuilt = shards.stream().filter(shard -> shard.report().wasRebuilt()).count();
      long fresh = plan.offices().stream().filter(OfficePlan::isFresh).count();
      notes.put("shards_rebuilt", String.valueOf(rebuilt));
      notes.put("offices_afresh", String.valueOf(fresh));
    }
    return notes;
  }

  private OrderAge age(List<OfficeChecksums> statements) {
    PassPlan.Night night = plan.night();
    long pairs = postingPairs() * tuning.pairWeight();
    return night == null
        ? OrderAge.ofNew(plan.records(), pairs)
        : night.age().afterNight(newVersions(night, statements), pairs);
  }

  /** Sequence numbers would count deletions too, even those of absent ids. */
  private long newVersions(PassPlan.Night night, List<OfficeChecksums> statements) {
    long versions = plan.records();
    for (int at = 0; at < statements.size(); at++) {
      OfficePlan office = plan.offices().get(at);
      Position before = night.base().cutoffs().get(office.name());
      if (!office.isFresh() && before != null) {
        versions -= before.records() - statements.get(at).died().length;
      }
    }
    return versions;
  }

  private long postingPairs() {
    return shards.stream().mapToLong(shard -> shard.report().postingPairs()).sum();
  }
}
