package nearjoin.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import nearjoin.audit.DrawAnswer.HashedRecord;

/** What an audit looks at: records drawn evenly from all offices, and some published pairs. */
final class Sample {
  record Drawn(String office, HashedRecord record) {}

  private record Name(String office, String id) {}

  private final List<Drawn> records = new ArrayList<>();
  private final List<AuditedPair> pairs;
  private final Map<Name, long[]> tokensOfPairs = new HashMap<>();

  Sample(PublishedRun run, int size, long seed, OfficeCalls offices) throws InterruptedException {
    var random = new SplittableRandom(seed);
    NavigableMap<String, Long> sizes = new TreeMap<>();
    run.cutoffs().forEach((office, cutoff) -> sizes.put(office, cutoff.records()));
    Map<String, long[]> places = EvenDraw.places(sizes, size, random);
    pairs = offices.compute(() -> run.pairs().draw(size, random));
    Map<String, byte[]> requests = new TreeMap<>();

    for (var cutoff : run.cutoffs().entrySet()) {
      long[] own = Objects.requireNonNull(places.get(cutoff.getKey()));
      List<String> ids = idsIn(cutoff.getKey());
      if (own.length > 0 || !ids.isEmpty()) {
        var scope = new Scope(cutoff.getValue(), run.settings(), seed);
        requests.put(cutoff.getKey(), new DrawRequest(scope, own, ids).encode());
      }
    }
    offices
        .askEach(requests.keySet(), DrawRequest.ROUTE, o -> Objects.requireNonNull(requests.get(o)))
        .forEach((office, answer) -> add(office, DrawAnswer.decode(answer)));
  }

  List<Drawn> records() {
    return records;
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

  private List<String> idsIn(String office) {
    return Stream.concat(
            pairs.stream().filter(pair -> pair.office().equals(office)).map(AuditedPair::id),
            pairs.stream()
                .filter(pair -> pair.otherOffice().equals(office))
                .map(AuditedPair::otherId))
        .distinct()
        .toList();
  }
}
