package nearjoin.audit;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import nearjoin.results.query.Result;
import nearjoin.results.query.Result.Partner;

/** A stored result's pairs, read as for any other reader. */
public record ResultPairs(Result result) implements PublishedRun.Pairs {
  @Override
  public PublishedRun.Pairs ofRule(String rule) {
    return new ResultPairs(result.ofRule(rule));
  }

  @Override
  public List<AuditedPair> of(String office, String id) {
    return result.records().withId(office, id).stream()
        .boxed()
        .flatMap(record -> result.partners(record).stream().map(other -> pair(record, other)))
        .toList();
  }

  /** Drawn by record, so that the pairs of one huge cluster do not fill the sample. */
  @Override
  public List<AuditedPair> draw(int count, RandomGenerator random) {
    var named = result.records().all().iterator();
    int[] reservoir = new int[count];
    int seen = 0;
    for (; named.hasNext(); seen++) {
      int record = named.nextInt();
      int slot = seen < count ? seen : random.nextInt(seen + 1);
      if (slot < count) {
        reservoir[slot] = record;
      }
    }
    return Arrays.stream(reservoir, 0, Math.min(seen, count))
        .boxed()
        .flatMap(record -> anyPairOf(record, random))
        .toList();
  }

  private Stream<AuditedPair> anyPairOf(int record, RandomGenerator random) {
    List<Partner> partners = result.partners(record);
    return partners.isEmpty()
        ? Stream.empty()
        : Stream.of(pair(record, partners.get(random.nextInt(partners.size()))));
  }

  private AuditedPair pair(int record, Partner partner) {
    var records = result.records();
    return new AuditedPair(
        records.office(record),
        records.id(record),
        records.office(partner.record()),
        records.id(partner.record()),
        partner.score().overlap(),
        partner.score().union());
  }
}
