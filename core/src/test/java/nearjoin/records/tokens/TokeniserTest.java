package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.ibm.icu.util.VersionInfo;
import java.lang.reflect.Proxy;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokeniserTest {
  /** The rules of 0.3.0, for ASCII. */
  private static final Pattern REFERENCE_WORD =
      Pattern.compile("[A-Z0-9]+(?:(?:(?<=\\d)[-/]|[-/](?=\\d)|(?<=\\d)[.,:](?=\\d))[A-Z0-9]+)*");

  private static final int[] ASCII = "abtZ0019 -/.,:'`_\"\\\n$&;<>[]".codePoints().toArray();
  private static final int[] AWKWARD =
      ("a1 -/.,:'’éßŉǰΐﬁ½²٣．－＇ｶﾞ한東𐐨𝟗😀ı" + "\u0301\u0345\u034f\u05b0\u05b1\u0903\u20dd\u00a0")
          .codePoints()
          .toArray();

  private final ObjectMapper json = new ObjectMapper();
  private final Tokeniser words = new Tokeniser(MatchSettings.DEFAULT);

  @Test
  void followsTheDocumentedExample() throws Exception {
    assertThat(tokens(words, "Renée O'Brien-Díaz, lot 14-B, 2019/03/14, $1,250.00"))
        .containsExactly("RENEE", "OBRIEN", "DIAZ", "LOT", "14-B", "2019-03-14", "1250");
  }

  @Test
  void countsNestedValuesAndNumbersAsWrittenButNoNamesOrNulls() {
    byte[] fields = utf8("{\"a\":{\"b\":[1.50,null,true,\"x X\"]},\"c\":1e3,\"d\":-7,\"e\":\"x\"}");
    assertThat(asWritten("words").tokenise(fields).tokens())
        .containsExactly("1.50", "TRUE", "X", "1E3", "7");
    assertThat(words.tokenise(utf8("{}")).size()).isZero();
  }

  @Test
  void countsOnlyTheChosenTopLevelFields() {
    var settings = new MatchSettings(Threshold.DEFAULT, "words", List.of("owner"));
    byte[] fields = utf8("{\"x\":{\"owner\":\"no\"},\"Owner\":{\"x\":\"yes\"},\"y\":\"no\"}");
    assertThat(new Tokeniser(settings).tokenise(fields).tokens()).containsExactly("YES");
  }

  @Test
  void aFieldsNameCoversItsRepeats() {
    var settings = new MatchSettings(Threshold.DEFAULT, "words", List.of("party"));
    byte[] fields = utf8("{\"party\":\"a\",\"Party (2)\":\"b\",\"party (old)\":\"c\"}");
    assertThat(new Tokeniser(settings).tokenise(fields).tokens()).containsExactly("A", "B");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void asWrittenAsciiGivesTheTokensOfTheFirstRules(int gramLength) throws Exception {
    Tokeniser tokeniser = asWritten(MatchSettings.tokeniserOf(gramLength));
    Random random = new Random(gramLength);
    for (int round = 0; round < 9_000; round++) {
      List<String> values = List.of(randomText(random, 0), randomText(random, 0));
      assertThat(tokeniser.tokenise(json.writeValueAsBytes(Map.of("values", values))).tokens())
          .as("tokens of %s", values)
          .isEqualTo(
              values.stream().flatMap(value -> reference(value, gramLength)).distinct().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"words", "qgram:2"})
  void wordsHashesAndNormalFormsAgreeOnRandomText(String name) throws Exception {
    var tokeniser = new Tokeniser(new MatchSettings(Threshold.DEFAULT, name, List.of()));
    Random random = new Random(1);
    for (int round = 0; round < 9_000; round++) {
      String text = randomText(random, random.nextInt(3));
      byte[] fields = json.writeValueAsBytes(Map.of("text", text));
      TokenSet set = tokeniser.tokenise(fields);

      assertThat(IntStream.range(0, set.size()).mapToObj(set::hash))
          .isEqualTo(
              set.tokens().stream()
                  .map(token -> Hashing.xxh3_64().hashBytesToLong(token.getBytes(UTF_8)))
                  .toList());
      assertThat(tokeniser.hasTokens(fields)).isEqualTo(set.size() > 0);
      List<Word> found = tokeniser.words(text);
      assertThat(found.stream().flatMap(word -> word.tokens().stream()).distinct())
          .as("words of %s", text)
          .isEqualTo(set.tokens());
      assertThat(found)
          .allMatch(w -> 0 <= w.start() && w.start() < w.end() && w.end() <= text.length());
      assertThat(tokens(tokeniser, Normalizer.normalize(text, Normalizer.Form.NFD)))
          .as("decomposed %s", text)
          .isEqualTo(set.tokens());
    }
  }

  @Test
  void theVersionNamesTheIcuOfTheBuild() {
    VersionInfo icu = VersionInfo.ICU_VERSION;
    assertThat(Tokeniser.version(0)).endsWith("icu-" + icu.getMajor() + "." + icu.getMinor());
  }

  @Test
  void placesWordsBehindMarkupAndInJson() {
    for (String text : List.of("<p>Zo&euml;</p> 臺北市 4.50", "[\"Zoë\", \"臺北市\", 4.50]")) {
      assertThat(words.words(text))
          .map(word -> text.substring(word.start(), word.end()).replaceAll("\"|&euml;|ë", ""))
          .containsExactly("Zo", "臺北市", "4.50");
    }
  }

  @Test
  void placesWordsInTheTextAsWritten() {
    String text = "Straße, Rene\u0301 O’Brien 😀 ﬁn";
    assertThat(words.words(text))
        .map(word -> text.substring(word.start(), word.end()) + "=" + word.tokens())
        .containsExactly("Straße=[STRASSE]", "Rene\u0301=[RENE]", "O’Brien=[OBRIEN]", "ﬁn=[FIN]");
  }

  @Test
  void keepsTokensApartWhenAllHashesCollide() throws Exception {
    Object constant =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Hasher64.class}, (_, _, _) -> 7L);
    var colliding = new Tokeniser(MatchSettings.DEFAULT, (Hasher64) constant);
    List<String> many = IntStream.range(0, 1_000).mapToObj(i -> "T" + i).toList();

    assertThat(tokens(colliding, (String.join(" ", many) + " ").repeat(2))).isEqualTo(many);
    assertThat(tokens(colliding, "b a b")).containsExactly("B", "A");
  }

  @Test
  void aSetOutlivesTheNextRecord() {
    TokenSet first = words.tokenise(utf8("{\"a\":\"one two\"}"));
    words.tokenise(utf8("{\"a\":\"three four\"}"));
    assertThat(first.tokens()).containsExactly("ONE", "TWO");
    assertThat(first.utf8(1)).isEqualTo(utf8("TWO"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "word", "qgram", "qgram:0", "qgram:-1", "qgram:10"})
  void refusesUnknownTokenisers(String name) {
    assertThatThrownBy(() -> new MatchSettings(Threshold.DEFAULT, name, List.of()))
        .hasMessageContaining("found '" + name + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "0", "80", "NaN", "1.0001", "-0.8", "0.80001", "0,8"})
  void refusesThresholdsOutsideTheRange(String decimal) {
    assertThatThrownBy(() -> Threshold.parse(decimal)).hasMessageContaining("such as 0.8");
  }

  @Test
  void thresholdsAreExact() {
    Threshold threshold = Threshold.parse("0.80");
    assertThat(threshold.isMetBy(28, 35)).isTrue();
    assertThat(threshold.isMetBy(39, 49)).isFalse();
    assertThat(threshold.isMetBy(0, 0)).isFalse();
  }

  private static Stream<String> reference(String text, int gramLength) {
    String folded = text.toUpperCase(Locale.ROOT).replaceAll("([A-Z])'(?=[A-Z])", "$1");
    Stream<String> found = REFERENCE_WORD.matcher(folded).results().map(MatchResult::group);
    return gramLength == 0 ? found : found.flatMap(word -> grams(word, gramLength).stream());
  }

  private static List<String> grams(String word, int length) {
    int[] characters = word.codePoints().toArray();
    List<String> grams = new ArrayList<>();
    for (int i = 0; i + length <= characters.length; i++) {
      grams.add(new String(characters, i, length));
    }
    return grams.isEmpty() ? List.of(word) : grams;
  }

  private static String randomText(Random random, int kind) {
    int[] alphabet = kind == 0 ? ASCII : AWKWARD;
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(30); left > 0; left--) {
      int any = random.nextInt(0x20000);
      boolean takeAny = kind == 2 && Character.getType(any) != Character.SURROGATE;
      text.appendCodePoint(takeAny ? any : alphabet[random.nextInt(alphabet.length)]);
    }
    return text.toString();
  }

  private List<String> tokens(Tokeniser tokeniser, String text) throws Exception {
    return tokeniser.tokenise(json.writeValueAsBytes(Map.of("text", text))).tokens();
  }

  private static Tokeniser asWritten(String name) {
    return new Tokeniser(new MatchSettings(Threshold.DEFAULT, name, List.of(), Values.AS_WRITTEN));
  }

  private static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }
}
