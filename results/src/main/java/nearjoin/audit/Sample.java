package nearjoin.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.audit.DrawAnswer.HashedRecord;
import nearjoin.audit.PublishedRun.Name;
import nearjoin.results.ResultHeap;

/** The tokens of the records of a {@link Choice}. */
final class Sample {
  /** An office needs about 70 bytes for each, and the voter about 100: a third of a small heap. */
  private static final long TOKENS_IN_A_SCAN =
      Math.clamp(ResultHeap.OF_THIS_NODE.spareBytes() / 300, 20_000, 500_000);

  /** The voter holds up to twice as many at once, at 8 bytes each. */
  private static final long TOKEN_BUDGET = 3 * TOKENS_IN_A_SCAN;

  record Drawn(String office, HashedRecord record) {}

  private final List<Drawn> records = new ArrayList<>();
  private final List<AuditedPair> pairs;
  private final Map<Name, long[]> tokensOfPairs = new HashMap<>();

  /** Throws {@code OVER_LIMIT} if the choice must be halved. */
  Sample(PublishedRun run, Choice choice, long seed, AuditedOffices offices)
      throws InterruptedException {
    pairs = choice.pairs();
    Map<String, byte[]> requests = new TreeMap<>();
    for (var cutoff : run.cutoffs().entrySet()) {
      long[] own = choice.placesIn(cutoff.getKey());
      List<String> ids = choice.idsIn(cutoff.getKey());
      if (own.length > 0 || !ids.isEmpty()) {
        var scope = new Scope(cutoff.getValue(), run.settings().at(cutoff.getKey()), seed);
        long mostTokens =
            choice.canBeHalved()
                ? TokenAllowance.shareOf(
                    TOKEN_BUDGET, own.length + ids.size(), choice.records(), run.cutoffs().size())
                : TokenAllowance.UNLIMITED;
        requests.put(cutoff.getKey(), new DrawRequest(scope, own, ids, mostTokens).encode());
      }
    }
    offices
        .askEach(requests.keySet(), DrawRequest.ROUTE, o -> Objects.requireNonNull(requests.get(o)))
        .forEach((office, answer) -> add(office, DrawAnswer.decode(answer)));
  }

  /** The drawn records, in one or more groups whose tokens an office can hold for one scan. */
  List<List<Drawn>> scans() {
    List<List<Drawn>> scans = new ArrayList<>(List.of(new ArrayList<>()));
    long tokens = 0;
    for (Drawn drawn : records) {
      if (tokens >= TOKENS_IN_A_SCAN) {
        scans.add(new ArrayList<>());
        tokens = 0;
      }
      scans.getLast().add(drawn);
      tokens += drawn.record().tokens().length;
    }
    return scans;
  }

  List<AuditedPair> pairs() {
    return pairs;
  }

  /** Of a record in one of the pairs. Empty if its office did not hold it at the cutoff. */
  Optional<long[]> tokensOf(String office, String id) {
    return Optional.ofNullable(tokensOfPairs.get(new Name(office, id)));
  }

  private void add(String office, DrawAnswer answer) {
    answer.byPlace().forEach(record -> records.add(new Drawn(office, record)));
    answer.byId().forEach(one -> tokensOfPairs.put(new Name(office, one.id()), one.tokens()));
  }
}
