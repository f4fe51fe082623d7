package nearjoin.lab.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongIntHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/**
 * Holds the generator to limits that keep it from flattering us. Set nearjoin.large=true for the
 * full size.
 */
class WorkloadLimitsTest {
  private final Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"ZIPF", "MIXED", "CLUSTERS", "OWNERS"})
  void recordsHaveTheSizeAndTokensOfRealOnes(Profile profile) {
    List<SyntheticRecord> records = largestOffice(million(profile), 10_000);

    double bytes = records.stream().mapToInt(r -> Fields.valueBytes(r.fieldsJson())).sum() / 1e4;
    double tokens = records.stream().mapToInt(r -> tokens(r).size()).sum() / 1e4;

    assertThat(bytes).isBetween(570.0, 630.0);
    assertThat(tokens).isGreaterThanOrEqualTo(profile == Profile.DENSE ? 85 : 68);
  }

  @Test
  void mixedRecordsRangeFromTenTokensToFiveHundred() {
    List<SyntheticRecord> records = largestOffice(million(Profile.MIXED), 10_000);

    var sizes = records.stream().mapToInt(r -> tokens(r).size()).summaryStatistics();

    assertThat(sizes.getMin()).isBetween(8, 10);
    assertThat(sizes.getMax()).isBetween(440, 520);
  }

  /** Fewer records compress worse, so this is stricter than the limit at 50,000. */
  @ParameterizedTest
  @EnumSource(names = {"REGIONAL", "NATIONAL", "DENSE", "MIXED"})
  void fewRecordsAlreadyCompressLikeRealOnes(Profile profile) throws IOException {
    assertThat(xzShare(largestOffice(million(profile), 4_000))).isLessThan(xzLimit(profile));
  }

  /** A smaller workload has more rare tokens, so this is stricter than the limit at a million. */
  @ParameterizedTest
  @EnumSource(names = "REGIONAL")
  void smallWorkloadsAlreadyHaveFewUniqueTokens(Profile profile) {
    var workload = new Workload(WorkloadSpec.of(60_000, 20, profile, 7));

    assertThat(rarity(workload).unique()).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"ZIPF", "CLUSTERS", "OWNERS"})
  @EnabledIfSystemProperty(named = "nearjoin.large", matches = "true")
  void millionRecordsKeepTheLimits(Profile profile) throws IOException {
    Workload workload = million(profile);

    Rarity rarity = rarity(workload);
    double xzShare = xzShare(largestOffice(workload, 50_000));

    List<SyntheticRecord> some = largestOffice(workload, 50_000);
    System.out.printf(
        "%s: %s, xz %.3f, bytes %s, tokens %s%n",
        profile,
        rarity,
        xzShare,
        some.stream().mapToInt(r -> Fields.valueBytes(r.fieldsJson())).summaryStatistics(),
        some.stream().mapToInt(r -> tokens(r).size()).summaryStatistics());
    assertThat(rarity.unique()).isLessThanOrEqualTo(4);
    assertThat(rarity.mainlyLocal()).isLessThanOrEqualTo(9);
    assertThat(xzShare).isLessThan(xzLimit(profile));
  }

  /** Tokens a record: in no other record, and with most of their records in its own office. */
  private record Rarity(double unique, double mainlyLocal) {}

  private Rarity rarity(Workload workload) {
    var everywhere = new LongIntHashMap();
    List<LongIntHashMap> offices =
        IntStream.range(0, workload.spec().offices())
            .mapToObj(office -> countTokens(workload, office))
            .toList();
    offices.forEach(
        office -> office.iterator().forEachRemaining(t -> everywhere.addTo(t.key, t.value)));
    double unique = 0;
    double mainlyLocal = 0;
    for (LongIntHashMap office : offices) {
      for (var token : office) {
        unique += everywhere.get(token.key) == 1 ? 1 : 0;
        mainlyLocal += 2 * token.value > everywhere.get(token.key) ? token.value : 0;
      }
    }
    long records = workload.spec().records();
    return new Rarity(unique / records, mainlyLocal / records);
  }

  private LongIntHashMap countTokens(Workload workload, int office) {
    var counts = new LongIntHashMap();
    workload
        .live(office, 0)
        .map(this::tokens)
        .forEach(set -> IntStream.range(0, set.size()).forEach(i -> counts.addTo(set.hash(i), 1)));
    return counts;
  }

  private TokenSet tokens(SyntheticRecord record) {
    return tokeniser.tokenise(record.fieldsJson());
  }

  private static Workload million(Profile profile) {
    return new Workload(WorkloadSpec.of(1_000_000, 20, profile, 7));
  }

  private static List<SyntheticRecord> largestOffice(Workload workload, int records) {
    int largest =
        IntStream.range(0, workload.spec().offices())
            .boxed()
            .max(Comparator.comparingLong(office -> workload.liveIndexes(office, 0).count()))
            .orElseThrow();
    return workload.live(largest, 0).limit(records).toList();
  }

  private static double xzLimit(Profile profile) {
    return profile == Profile.DENSE ? 0.28 : 0.20;
  }

  private static double xzShare(List<SyntheticRecord> records) throws IOException {
    var packed = new ByteArrayOutputStream();
    var options = new LZMA2Options(9);
    options.setDictSize(700 * records.size());
    try (var xz = new XZOutputStream(packed, options)) {
      for (SyntheticRecord record : records) {
        xz.write((record.valuesLine() + "\n").getBytes(UTF_8));
      }
    }
    return (double) packed.size()
        / records.stream().mapToInt(r -> Fields.valueBytes(r.fieldsJson())).sum();
  }
}
