package nearjoin.join.postings.order;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenOrderTest {
  private static final int OFFICES = 4;
  private static final Layout LAYOUT = new Layout(1, 500, 1, Layout.FULL_HASH_BITS);

  private final Workload workload = new Workload(WorkloadSpec.of(600, OFFICES, Profile.DENSE, 1));

  @ParameterizedTest
  @ValueSource(strings = {"0.01", "0.5", "0.8", "1"})
  void aPrefixIsTheLowestPrecedencesInOrder(String threshold) {
    var settings = new MatchSettings(Threshold.parse(threshold), "words", List.of());
    List<byte[]> samples = IntStream.range(0, OFFICES).mapToObj(this::sample).toList();
    TokenOrder order =
        TokenOrder.of(settings, LAYOUT, List.of(FrequencyTable.count(LAYOUT, samples)));

    for (TokenSet tokens : records(0)) {
      long[] precedences = order.precedences(tokens);
      long[] sorted = Arrays.stream(precedences).sorted().toArray();
      assertThat(precedences)
          .containsExactlyInAnyOrder(
              tokens.tokens().stream().mapToLong(token -> precedence(order, token)).toArray())
          .startsWith(Arrays.copyOf(sorted, order.bounds().prefixLength(precedences.length)));
    }
  }

  @Test
  void onlyTheIdentifiersOfOneOfficeShareKeys() {
    List<byte[]> samples = new ArrayList<>();
    for (int office = 0; office < OFFICES; office++) {
      Sample sample = new Sample(LAYOUT);
      for (int i = 0; i < 1024; i++) {
        sample.add(tokens("010%d-%06d 9999-%d%05d".formatted(office, i, office, i)));
      }
      samples.add(sample.byShard()[0]);
    }
    TokenOrder order =
        TokenOrder.of(
            MatchSettings.DEFAULT, LAYOUT, List.of(FrequencyTable.count(LAYOUT, samples)));

    assertThat(distinctKeys(order, "0102-")).isBetween(8L, 30L);
    assertThat(distinctKeys(order, "9999-")).isGreaterThan(950);
  }

  private static long distinctKeys(TokenOrder order, String stem) {
    return IntStream.range(0, 1000)
        .map(i -> order.key(precedence(order, stem + "%06d".formatted(i))))
        .distinct()
        .count();
  }

  private static long precedence(TokenOrder order, String token) {
    return order.precedences(tokens(token))[0];
  }

  /** As written, or the initial T by itself would be a truth value. */
  private static TokenSet tokens(String text) {
    return new Tokeniser(
            new MatchSettings(Threshold.DEFAULT, "words", List.of(), Values.AS_WRITTEN))
        .tokenise(("{\"text\":\"" + text + "\"}").getBytes(UTF_8));
  }

  private byte[] sample(int office) {
    Sample sample = new Sample(LAYOUT);
    records(office).forEach(sample::add);
    return sample.byShard()[0];
  }

  private List<TokenSet> records(int office) {
    var tokeniser = new Tokeniser(MatchSettings.DEFAULT);
    return workload.writes(office, 0).map(r -> tokeniser.tokenise(r.fieldsJson())).toList();
  }
}
