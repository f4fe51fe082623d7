package nearjoin.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreementClassesTest {
  private static final List<String> VALUES =
      List.of("", "x", "X y", "y, x", "y", "0", "not known", "known", "é", "E", "[\"x\",\"y\"]");

  @ParameterizedTest
  @ValueSource(strings = {"words", "qgram:2"})
  void theOracleFindsThePairsThatTagsGive(String tokeniser) {
    var same = new Agreement(List.of(List.of("a", "b"), List.of("c")), List.of("0", "Not known"));
    MatchSettings rule =
        new Rule(
                "r",
                Map.of(),
                Map.of(),
                List.of("text"),
                tokeniser,
                Threshold.parse("0.5"),
                null,
                same,
                null)
            .settingsIn(MatchSettings.DEFAULT);
    var random = new Random(1);
    List<ValidRecord> north = records(random);
    List<ValidRecord> south = records(random);
    var tagging = new Tokeniser(rule);
    List<List<String>> tagged =
        south.stream().map(it -> tagging.tokenise(it.fields()).tokens()).toList();
    List<Pair> expected = new ArrayList<>();
    for (ValidRecord one : north) {
      Set<String> own = Set.copyOf(tagging.tokenise(one.fields()).tokens());
      for (int at = 0; at < south.size(); at++) {
        int overlap = (int) tagged.get(at).stream().filter(own::contains).count();
        int union = own.size() + tagged.get(at).size() - overlap;
        if (overlap > 0 && 2 * overlap >= union) {
          expected.add(
              new Pair("north", one.id(), "south", south.get(at).id(), overlap, union, "r"));
        }
      }
    }

    var oracle =
        new Oracle(
            List.of(new Batch("north", north::forEach), new Batch("south", south::forEach)), rule);

    assertThat(oracle.select(_ -> true))
        .hasSizeGreaterThan(50)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<ValidRecord> records(Random random) {
    return IntStream.range(0, 200)
        .mapToObj(
            id -> {
              var json = Json.object().put("id", "r" + id);
              json.put("text", "ada w%d w%d".formatted(random.nextInt(4), random.nextInt(4)));
              List.of("a", "b", "c")
                  .forEach(it -> json.put(it, VALUES.get(random.nextInt(VALUES.size()))));
              return ValidRecord.parse(Json.bytes(json));
            })
        .toList();
  }
}
