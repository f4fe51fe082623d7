package nearjoin.verdicts.carrying;

import java.util.List;
import java.util.Map;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.TokenHashes;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** Asks for the sorted hashes of records' tokens. */
record HashedTokens(MatchSettings rule, Position cutoff) implements OfficeAnswers.Question<long[]> {
  @Override
  public Map<String, long[]> ask(StoreContext context, String office, List<String> ids)
      throws InterruptedException {
    return new TokenHashes(rule, cutoff, ids).ask(context, office);
  }
}
