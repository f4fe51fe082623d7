package nearjoin.join;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.order.TokenOrder;
import nearjoin.protocol.OfficePlan;
import nearjoin.tokens.MatchSettings;
import nearjoin.verify.Rulings;

/** What a finished pass leaves besides its pairs: a {@link Carry}, and notes for the report. */
record PassSummary(PassPlan plan, TokenOrder order, List<FinishedShard> shards) {

  Carry carry(MatchSettings settings) {
    return new Carry(
        Carry.rules(settings),
        plan.generation().number(),
        order.digest(),
        shards.stream()
            .map(shard -> new Carry.Shard(shard.owner(), shard.report().state()))
            .toList(),
        age());
  }

  Map<String, String> notes(List<Rulings> rulings, Ledger ledger) {
    Map<String, String> notes = new TreeMap<>();
    notes.put("mode", plan.night() == null ? "from nothing: " + plan.reason() : "changes only");
    notes.put("token_order", "%016x".formatted(order.digest()));
    notes.put("shards", String.valueOf(order.shards()));
    notes.put("posting_pairs", String.valueOf(postingPairs()));
    notes.put(
        "pairs_verified", String.valueOf(rulings.stream().mapToLong(Rulings::verified).sum()));
    notes.put("ledger_lines", String.valueOf(ledger.lines()));
    if (plan.night() != null) {
      long rebuilt = shards.stream().filter(shard -> shard.report().wasRebuilt()).count();
      long fresh = plan.offices().stream().filter(OfficePlan::isFresh).count();
      notes.put("shards_rebuilt", String.valueOf(rebuilt));
      notes.put("offices_afresh", String.valueOf(fresh));
    }
    return notes;
  }

  private OrderAge age() {
    PassPlan.Night night = plan.night();
    return night == null
        ? OrderAge.ofNew(plan.records(), postingPairs())
        : night.age().afterNight(plan.newVersions(), postingPairs());
  }

  private long postingPairs() {
    return shards.stream().mapToLong(shard -> shard.report().postingPairs()).sum();
  }
}
