package nearjoin.records.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.DateFormatSymbols;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.util.ULocale;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.json.Json;
import nearjoin.issues.ExpectedToFail;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateOrder;
import nearjoin.records.roles.RoleReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which values agree under a role, and which must not. */
class RoleAgreementTest {
  private final Tokeniser fields = new Tokeniser(MatchSettings.DEFAULT);

  /** Bugs 3301 and 3304 to 3308. In a value, a semicolon parts the role's columns. */
  @ParameterizedTest
  @CsvFileSource(resources = "role-agreements.txt", delimiter = '|', quoteCharacter = '^')
  void valuesAgreeOrDiffer(String name, String one, String relation, String other) {
    ColumnRole role = ColumnRole.parse(name);
    Set<String> first = Set.copyOf(read(role, one.split(";", -1)));
    Set<String> second = Set.copyOf(read(role, other.split(";", -1)));
    assertThat(second).isNotEmpty();
    switch (relation) {
      case "=" -> assertThat(first).isEqualTo(second);
      case "≠" -> assertThat(first).isNotEmpty().isNotEqualTo(second);
      case "is unread, and not" -> assertThat(first).isEmpty();
      default -> throw new IllegalArgumentException(relation);
    }
  }

  @Test
  @ExpectedToFail(bug = 3740)
  void aShortNumberLosesItsTrunkPrefixToo() {
    assertThat(read(ColumnRole.PHONE, "8 612 34567"))
        .isEqualTo(read(ColumnRole.PHONE, "+370 612 34567"));
  }

  @ParameterizedTest
  @CsvSource({
    "JR Okafor, J.R. Okafor",
    "Rowan Timber Co., Rowan Timber Inc",
    "Alder A/S, Alder",
    "AB Lindgren, Lindgren AB"
  })
  @ExpectedToFail(bug = 3940)
  void shortWordsAgreeHoweverTheyAreWritten(String one, String other) {
    assertThat(read(ColumnRole.NAME, one))
        .containsExactlyInAnyOrderElementsOf(read(ColumnRole.NAME, other));
  }

  /** Bug 3303. */
  @ParameterizedTest
  @CsvFileSource(resources = "address-lines.txt", delimiter = '|')
  void aLineGivesThePostcodeThatAColumnOfItsOwnWould(String line, String postcode) {
    List<String> home = List.of("home");
    RoleReader reader = reader(Map.of(ColumnRole.ADDRESS, home, ColumnRole.POSTCODE, home), 3);
    assertThat(reader.words(ColumnRole.POSTCODE, Map.of("home", List.of(line))))
        .isEqualTo(read(ColumnRole.POSTCODE, postcode));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Ada Roe 17MAY1977:00:00:00            | 1977-05-17
          Ada Roe, 17-MAY-77 12.00.00.000000 AM | 1977-05-17
          Ada Roe (1977-05-17T00:00:00)         | 1977-05-17
          Ada Roe 19770517000000                | 1977-05-17
          Ada Roe H13.5.17                      | 2001-05-17
          Ada Roe H.13.5.17                     | 2001-05-17
          Ada Roe 平成13年5月17日                 | 2001-05-17
          """)
  void aDateBesideANameIsReadAsInAColumnOfItsOwn(String value, String day) {
    List<String> both = List.of("c");
    RoleReader reader = reader(Map.of(ColumnRole.NAME, both, ColumnRole.BIRTH_DATE, both), 3);
    Map<String, List<String>> record = Map.of("c", List.of(value));
    assertThat(reader.words(ColumnRole.BIRTH_DATE, record)).containsExactly(day);
    assertThat(reader.words(ColumnRole.NAME, record)).containsExactly("ADA", "ROE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"en", "de", "fr", "es", "it", "pt", "nl", "pl", "ru", "uk", "el", "tr"})
  void foldingHidesNoMonth(String language) {
    var symbols = new DateFormatSymbols(new ULocale(language));
    for (int context : List.of(DateFormatSymbols.FORMAT, DateFormatSymbols.STANDALONE)) {
      String[] months = symbols.getMonths(context, DateFormatSymbols.WIDE);
      for (int at = 0; at < months.length; at++) {
        assertThat(read(ColumnRole.DATE, "17 " + months[at] + " 1977"))
            .as(months[at])
            .containsExactly("1977-%02d-17".formatted(at + 1));
      }
    }
  }

  /** Each role reads signs that fields drop, so a respelling leaves those as they are. */
  @Test
  void respellingsWithTheSameTokensAsFieldsAgreeUnderEveryRole() {
    List<String> values =
        List.of(
            ("Renée O'Brien-Díaz|Dr. Łukasz Groß|A.G. Harker|Alder Homes Ltd|Maria Sá|Андрей Семёнов"
                    + "|Νίκος Παππάς|محمد علي|王小明|សុខ ចាន់|김민아|ヤマダ タロウ|537 1/2 Elm St|Hauptstraße 5"
                    + "|17 May 1977|1977-05-17 10:15:00|H13.5.17|1977년 5월 17일|SW1A 1AA|62704-1234"
                    + "|+44 20 7946 0958|ada@example.org|123456789|406/22-B|Book 12A page 5|$250,000.50")
                .split("\\|"));
    List<UnaryOperator<String>> respellings =
        List.of(
            it -> it.toUpperCase(Locale.ROOT),
            it -> it.toLowerCase(Locale.ROOT),
            Normalizer2.getNFDInstance()::normalize,
            it -> Normalizer2.getNFDInstance().normalize(it).replaceAll("[\\u0300-\\u036f]", ""),
            it -> it.replace(' ', '\u00a0'),
            it -> it.replace('-', '–').replace('\'', '’').replace("1/2", "½"),
            it -> shifted(it, '!', '~', '！'),
            it -> shifted(it, '0', '9', '٠'),
            it -> shifted(it, '0', '9', '០'),
            it -> it.replaceFirst("(?<=\\p{L})(?=\\p{L})", "\u00ad"),
            it -> it.replaceFirst("(?<=[0-9])(?=[0-9])", "\u200b"),
            it -> it.replace("م", "م\u064f").replace('ي', 'ی'),
            it -> "\ufeff" + it + "®",
            it -> " " + it + "\t",
            it -> "<b>" + it + "</b>",
            it -> it.replace(" ", "&nbsp;"),
            it -> Json.MAPPER.valueToTree(List.of(it)).toString(),
            it -> Json.MAPPER.valueToTree(Map.of("value", it)).toString());
    var random = new Random(3305);
    int compared = 0;
    for (int round = 0; round < 3000; round++) {
      String value = values.get(random.nextInt(values.size()));
      String respelt = value;
      for (int step :
          random.ints(1 + random.nextInt(3), 0, respellings.size()).sorted().toArray()) {
        respelt = respellings.get(step).apply(respelt);
      }
      if (tokens(respelt).equals(tokens(value))) {
        compared++;
        for (ColumnRole role : ColumnRole.values()) {
          assertThat(read(role, respelt)).as("%s: %s", role, respelt).isEqualTo(read(role, value));
        }
      }
    }
    assertThat(compared).isGreaterThan(2000);
  }

  @Test
  void anyTextsWithTheSameWordsAsFieldsAgreeUnderTheRolesOfWords() {
    String[] pieces = "0 1 12 250 000 2019 MAR a Rd é ß ж 王 ក ុ ½ - / . , : ' ` ® _".split(" ", -1);
    var random = new Random(1);
    Map<List<String>, String> firstWith = new HashMap<>();
    int compared = 0;
    for (int round = 0; round < 60_000; round++) {
      String text =
          random
              .ints(1 + random.nextInt(6), 0, pieces.length + 3)
              .mapToObj(it -> it < pieces.length ? pieces[it] : " ")
              .collect(Collectors.joining());
      String other = firstWith.putIfAbsent(tokens(text), text);
      if (other != null && !other.equals(text)) {
        compared++;
        for (ColumnRole role : List.of(ColumnRole.NAME, ColumnRole.ADDRESS, ColumnRole.KIND)) {
          assertThat(read(role, text))
              .as("%s: '%s' and '%s'", role, text, other)
              .isEqualTo(read(role, other));
        }
      }
    }
    assertThat(compared).isGreaterThan(10_000);
  }

  /** Kept runs, verdicts and a half upgraded cluster rest on them. The hashes are from 0.6.0. */
  @ParameterizedTest
  @CsvSource({"1, -1706746465", "2, -1452504506"})
  void earlierRevisionsReadAsTheyWereReleased(int revision, int hash) {
    assertThat(hashOfRandomReadings(revision)).isEqualTo(hash);
  }

  private static int hashOfRandomReadings(int revision) {
    String[] pieces =
        ("0|00|1|12|17|250|1977|3202|62704|603 555 0100|+44|.0|-|/|.|,|:| | | |; |'|´|&amp;|$|€|½|®|年|王"
                + "|й|សុ|MAY|A.G.|Mr|Ltd|Sá|Road|Hauptstr|SW1A 1AA|a@b.org|mailto:|B:|k|E8|[\"|\"]")
            .split("\\|", -1);
    List<ColumnRole> roles = Stream.of(ColumnRole.values()).toList();
    var random = new Random(revision);
    int hash = 0;
    for (int round = 0; round < 10_000; round++) {
      Map<ColumnRole, List<String>> map = new EnumMap<>(ColumnRole.class);
      random
          .ints(1 + random.nextInt(3), 0, roles.size())
          .forEach(it -> map.put(roles.get(it).whole(), List.of("c")));
      List<String> values =
          Stream.generate(
                  () ->
                      random
                          .ints(1 + random.nextInt(7), 0, pieces.length)
                          .mapToObj(it -> pieces[it])
                          .collect(Collectors.joining()))
              .limit(1 + random.nextInt(2))
              .toList();
      RoleReader reader = reader(map, revision);
      for (ColumnRole role : roles) {
        hash = 31 * hash + reader.words(role, Map.of("c", values)).hashCode();
      }
    }
    return hash;
  }

  private List<String> tokens(String value) {
    return fields.words(value).stream().flatMap(it -> it.tokens().stream()).toList();
  }

  private static String shifted(String text, char first, char last, char to) {
    var other = new StringBuilder();
    text.chars().forEach(c -> other.append((char) (c >= first && c <= last ? c - first + to : c)));
    return other.toString();
  }

  private static List<String> read(ColumnRole role, String... values) {
    return reader(Map.of(role.whole(), List.of("c")), MatchSettings.LATEST_REVISION)
        .words(role, Map.of("c", List.of(values)));
  }

  private static RoleReader reader(Map<ColumnRole, List<String>> roles, int revision) {
    return MatchSettings.DEFAULT
        .withRoles(new ByRole(List.of()), null)
        .through(new ColumnMap(roles, DateOrder.DMY))
        .inRevision(revision)
        .roleReader();
  }
}
