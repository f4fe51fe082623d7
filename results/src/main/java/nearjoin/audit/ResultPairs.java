package nearjoin.audit;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import nearjoin.results.PairSink;
import nearjoin.results.RecordTable;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import nearjoin.results.query.Result.Partner;

/** A stored result's pairs, read as for any other reader. */
public record ResultPairs(Result result) implements PublishedRun.Pairs {
  @Override
  public PublishedRun.Pairs ofRule(String rule) {
    return new ResultPairs(result.ofRule(rule));
  }

  @Override
  public List<Map<String, Partners>> partnersOf(List<PublishedRun.Name> names) {
    IntObjectHashMap<Map<String, Partners>> byRecord = new IntObjectHashMap<>();
    List<Map<String, Partners>> all = new ArrayList<>();
    for (PublishedRun.Name name : names) {
      all.add(new TreeMap<>());
      result
          .records()
          .withId(name.office(), name.id())
          .ifPresent(it -> byRecord.put(it, all.getLast()));
    }
    result.forEachPartner(
        new IntHashSet(byRecord.keys()),
        new PairSink() {
          private int last = RecordTable.ABSENT;
          private String office = "";
          private PartnerDigests digests = new PartnerDigests("");

          @Override
          public void accept(int record, int other, int overlap, int union) {
            if (other != last) {
              last = other;
              office = result.records().office(other);
              digests = new PartnerDigests(result.records().id(other));
            }
            digests.addTo(
                byRecord.get(record).computeIfAbsent(office, _ -> new Partners()), overlap, union);
          }
        });
    return all;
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
    return anyPairOfEach(Arrays.copyOf(reservoir, Math.min(seen, count)), random);
  }

  private List<AuditedPair> anyPairOfEach(int[] records, RandomGenerator random) {
    IntIntHashMap seen = new IntIntHashMap();
    IntObjectHashMap<Partner> chosen = new IntObjectHashMap<>();
    result.forEachPartner(
        IntHashSet.from(records),
        (record, other, overlap, union) -> {
          if (random.nextInt(seen.addTo(record, 1)) == 0) {
            chosen.put(record, new Partner(other, new Score(overlap, union)));
          }
        });
    return Arrays.stream(records)
        .filter(chosen::containsKey)
        .mapToObj(it -> pair(it, chosen.get(it)))
        .toList();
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
