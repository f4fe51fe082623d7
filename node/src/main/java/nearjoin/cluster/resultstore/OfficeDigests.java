package nearjoin.cluster.resultstore;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.concurrent.Parallel;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.TokenDigest;
import nearjoin.results.update.NightBefore;

/**
 * Asks offices which tokens some records had at a run's cutoff, under a rule that may have come
 * since. The records of one that does not answer count as changed, which only marks them as new.
 */
record OfficeDigests(StoreContext context, RunReport run, MatchSettings rule)
    implements NightBefore.Offices {
  @Override
  public Map<String, Map<String, Integer>> digestsOf(Map<String, List<String>> ids) {
    List<String> offices =
        ids.keySet().stream().filter(it -> run.cutoffs().containsKey(it)).toList();
    try {
      return Parallel.askEach(offices, it -> ask(it, Objects.requireNonNull(ids.get(it))))
          .answers();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Map.of();
    }
  }

  private Map<String, Integer> ask(String office, List<String> ids) throws InterruptedException {
    Position cutoff = Objects.requireNonNull(run.cutoffs().get(office));
    Map<String, Integer> digests = new HashMap<>();
    new TokenDigests(rule, List.of(cutoff), ids)
        .ask(context, office)
        .forEach((id, full) -> digests.put(id, TokenDigest.shortened(full[0])));
    return digests;
  }
}
