package nearjoin.suggest.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.common.json.Json;
import nearjoin.records.store.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlaceholdersTest {
  private static final int STRANGERS = 300;

  @ParameterizedTest
  @ValueSource(ints = {7, 200})
  void noOwnersValuesLeaveTheOfficeHoweverManyRecordsHaveThem(int records) {
    assertThat(
            placeholders(
                records, "1958-07-19", "(207) 555-0188", "r.okoro@example.org", "481-22-9035"))
        .isEmpty();
  }

  @Test
  void wellKnownValuesThatManyRecordsHaveArePlaceholders() {
    assertThat(placeholders(30, "01/01/1970", "(000) 000-0000", "unknown", "123-45-6789"))
        .contains("1970-01-01", "000 000 0000", "UNKNOWN", "123-45-6789");
  }

  @Test
  void soAreAPhoneOfOneDigitAndAnAddressOfStockWords() {
    assertThat(
            placeholders(
                30, "1958-07-19", "+44 0000 000000", "no.email@unknown.org", "481-22-9035"))
        .contains("+44 0000 000000", "no.email@unknown.org");
  }

  @Test
  void aWellKnownDayThatFewRecordsHaveIsABirthday() {
    assertThat(
            placeholders(2, "1970-01-01", "(207) 555-0188", "r.okoro@example.org", "481-22-9035"))
        .isEmpty();
  }

  @Test
  void aCommonDayIsNotCrowdedOutByRareSpellingsOfUnknown() {
    List<String> values = new ArrayList<>(Collections.nCopies(30, "1900-01-01"));
    values.addAll(List.of("unknown", "N/A", "na", "none", "NULL", "not known", "missing", "TBD"));
    IntStream.range(0, STRANGERS)
        .forEach(it -> values.add(LocalDate.of(1940, 1, 2).plusDays(37L * it).toString()));
    var profiler = new Profiler(new Position(0, values.size(), 0, values.size(), 0));
    values.forEach(it -> profiler.add(Json.bytes(Map.of("born", it))));

    assertThat(profiler.finish().columns().getFirst().placeholders()).startsWith("1900-01-01");
  }

  /** Others have 30 names, each ten times, and 60 postcodes. */
  @ParameterizedTest
  @CsvSource({
    "name, Na, 1, false",
    "name, Nan, 20, false",
    "name, K.A., 2, false",
    "name, Null, 2, false",
    "name, NA, 1, false",
    "name, NA, 8, true",
    "name, NaN, 8, true",
    "name, None, 8, true",
    "name, Na, 60, true",
    "name, n/a, 1, true",
    "name, Unknown, 1, true",
    "zip, 2222, 1, false",
    "zip, 55555, 12, false",
    "zip, 99999, 1, false",
    "zip, NA, 1, false",
    "zip, NA, 8, true",
    "zip, 99999, 8, true",
    "zip, 11111, 60, true",
    "zip, 00000, 1, true"
  })
  void aValueThatMayBeRealNeedsEvidence(String column, String value, int records, boolean taken) {
    assertThat(placeholdersAmongOthers(Map.of(column, value), records)).hasSize(taken ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "town, NULL, 1, true",
    "town, None, 1, true",
    "town, NA, 2, true",
    "zip, NA, 2, true",
    "town, NA, 1, false",
    "town, Nan, 5, false",
    "alias, NA, 5, false",
    "alias, Null, 2, false"
  })
  void aWordThatFillsTwoColumnsOfARecordNeedsFewRecords(
      String column, String word, int records, boolean taken) {
    assertThat(placeholdersAmongOthers(Map.of("name", word, column, word), records))
        .hasSize(taken ? 2 : 0);
  }

  @Test
  void theMainTownsPostcodeIsNoPlaceholderHoweverCommon() {
    assertThat(placeholdersAmongOthers(Map.of("zip", "2222", "town", "Penshurst"), 200)).isEmpty();
  }

  private static List<String> placeholdersAmongOthers(Map<String, String> values, int records) {
    int all = STRANGERS + records;
    var profiler = new Profiler(new Position(0, all, 0, all, 0));
    for (int i = 0; i < all; i++) {
      Map<String, String> record =
          new TreeMap<>(
              Map.of(
                  "name", "Ro" + (char) ('a' + i % 6) + (char) ('a' + i % 5),
                  "zip", String.valueOf(2401 + i % 60),
                  "town", "Lym" + (char) ('a' + i % 20)));
      record.put("alias", record.get("name"));
      record.putAll(i < records ? values : Map.of());
      profiler.add(Json.bytes(record));
    }
    return profiler.finish().columns().stream().flatMap(it -> it.placeholders().stream()).toList();
  }

  private static List<String> placeholders(
      int records, String born, String phone, String mail, String tax) {
    int all = STRANGERS + records;
    var profiler = new Profiler(new Position(0, all, 0, all, 0));
    for (int i = 0; i < STRANGERS; i++) {
      profiler.add(
          owner(
              LocalDate.of(1940, 1, 2).plusDays(37L * i).toString(),
              "(207) 556-" + (1000 + i),
              "o" + i + "@example.org",
              "300-17-" + (2000 + i)));
    }
    for (int i = 0; i < records; i++) {
      profiler.add(owner(born, phone, mail, tax));
    }
    return profiler.finish().columns().stream().flatMap(it -> it.placeholders().stream()).toList();
  }

  private static byte[] owner(String born, String phone, String mail, String tax) {
    String note = "born " + born + ", call " + phone + " or " + mail;
    return Json.bytes(Map.of("born", born, "phone", phone, "mail", mail, "tax", tax, "note", note));
  }
}
