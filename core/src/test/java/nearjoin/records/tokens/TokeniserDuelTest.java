package nearjoin.records.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sets the tokeniser against the {@link NaiveTokeniser}. Takes -Dvalues and -Dfirst.seed. */
class TokeniserDuelTest {
  @ParameterizedTest
  @CsvSource({"CANONICAL, 0", "AS_WRITTEN, 0", "CANONICAL, 3"})
  void bothGiveRandomValuesTheSameTokens(Values values, int gram) {
    RandomValues random = new RandomValues(Long.getLong("first.seed", 1) + gram);
    Stream<String> texts = Stream.generate(random::next).limit(Long.getLong("values", 10_000));
    assertThat(differences(values, gram, texts)).isEmpty();
  }

  @Test
  void bothFoldEveryLetterAndSignAlike() {
    Stream<String> texts =
        IntStream.concat(IntStream.range(0, 0x3400), IntStream.range(0xF900, 0x20000))
            .filter(Character::isDefined)
            .mapToObj(character -> "a1%1$cb%1$c2 %1$c".formatted(character));
    assertThat(differences(Values.AS_WRITTEN, 0, texts)).isEmpty();
  }

  /** The shortest few. */
  private static List<String> differences(Values values, int gram, Stream<String> texts) {
    String name = gram == 0 ? "words" : "qgram:" + gram;
    Tokeniser real =
        new Tokeniser(
            new MatchSettings(MatchSettings.DEFAULT.threshold(), name, List.of(), values));
    NaiveTokeniser naive = new NaiveTokeniser(values == Values.CANONICAL, gram);
    List<String> found = new ArrayList<>();
    texts.forEach(
        text -> {
          Set<String> actual = new TreeSet<>(real.tokenise(Json.bytes(Map.of("v", text))).tokens());
          Set<String> expected = naive.tokens(text);
          if (!actual.equals(expected)) {
            found.add("%n«%s» gives %s, by the manual %s".formatted(text, actual, expected));
          }
        });
    return found.stream()
        .distinct()
        .sorted(Comparator.comparingInt(String::length))
        .limit(40)
        .toList();
  }
}
