package nearjoin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import nearjoin.results.Deltas;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.Test;

class ResultPairsTest {
  private final Deltas deltas = new Deltas(1);
  private final Result result =
      Deltas.resultOf(deltas.lonePairs(50), List.of(deltas.copies(400, 2)));
  private final int[] records = result.records().all().filter(it -> it % 3 == 0).toArray();

  @Test
  void thePartnersOfManyRecordsAreThoseOfEach() {
    List<Map<String, Partners>> found =
        new ResultPairs(result).partnersOf(Arrays.stream(records).mapToObj(this::name).toList());

    for (int at = 0; at < records.length; at++) {
      Map<String, Partners> expected = new TreeMap<>();
      for (Result.Partner one : result.partners(records[at])) {
        PublishedRun.Name other = name(one.record());
        var partner = new Partners.Partner(other.id(), one.score().overlap(), one.score().union());
        expected
            .computeIfAbsent(other.office(), _ -> new Partners())
            .add(partner, partner.digest());
      }
      assertThat(found.get(at)).containsOnlyKeys(expected.keySet());
      assertThat(found.get(at))
          .allSatisfy((office, it) -> assertThat(it.agreeWith(expected.get(office))).isTrue());
    }
  }

  @Test
  void drawsOnePublishedPairOfEachRecord() {
    List<AuditedPair> drawn = new ResultPairs(result).draw(100, new SplittableRandom(1));

    assertThat(drawn).hasSize(100);
    assertThat(drawn.stream().map(AuditedPair::otherId).distinct()).hasSizeGreaterThan(50);
    for (AuditedPair pair : drawn) {
      assertThat(
              result.score(
                  result.records().withId(pair.office(), pair.id()).orElseThrow(),
                  result.records().withId(pair.otherOffice(), pair.otherId()).orElseThrow()))
          .contains(new Score(pair.overlap(), pair.union()));
    }
  }

  private PublishedRun.Name name(int record) {
    return new PublishedRun.Name(result.records().office(record), result.records().id(record));
  }
}
