package nearjoin.suggest.columns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.ByRole;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnPlacerTest {
  private static final int[] NUMBERS =
      new Random(45).ints(100_000, 100_000_000, 1_000_000_000).toArray();

  /** A large office tells of only a fortieth of its numbers, so few of a small one's are seen. */
  @Test
  void aSmallOfficeKeepsItsIdentifierAndOneThatSharesNoNumberHasNone() {
    Map<String, OfficeProfile> profiles =
        Map.of(
            "large", profile(IntStream.range(0, 40_000)),
            "other", profile(IntStream.range(10_000, 50_000)),
            "small", profile(IntStream.range(49_900, 50_100)),
            "apart", profile(IntStream.range(60_000, 100_000)));

    assertThat(ColumnPlacer.place(RecordKind.OWNERS, profiles, 2026))
        .hasSize(4)
        .allSatisfy(
            (office, map) ->
                assertThat(map.rolesOf("c").contains(ColumnRole.IDENTIFIER))
                    .as(office)
                    .isEqualTo(!office.equals("apart")));
  }

  @Test
  void aDeedsUnnamedNumberIsItsPostcodeOnlyIfTheTownFollowsFromIt() {
    assertThat(postcodeOfDeeds(true)).containsExactly("b");
    assertThat(postcodeOfDeeds(false)).isEmpty();
  }

  @Test
  void aBirthDateInThreeColumnsIsPlacedAndRead() {
    String row =
        "{\"name\":\"Ada Roe\",\"dob_day\":\"%te\",\"BirthMonth\":\"%<tm\",\"birthyear\":\"%<tY\"}";
    ColumnMap map = mapOfOwners(row);

    assertThat(map.columnsOf(ColumnRole.BIRTH_DATE))
        .containsExactly("birthyear", "BirthMonth", "dob_day");
    assertThat(map.rolesOf("birthyear")).containsExactly(ColumnRole.BIRTH_DATE);
    byte[] record = row.formatted(LocalDate.of(1977, 5, 4)).getBytes(UTF_8);
    assertThat(
            MatchSettings.DEFAULT
                .wordsOf(List.of("birth_date"))
                .withRoles(new ByRole(List.of()), ColumnMaps.of(Map.of("north", map)))
                .inRevision(MatchSettings.LATEST_REVISION)
                .at("north")
                .roleReader()
                .words(ColumnRole.BIRTH_DATE, Fields.valuesByField(record)))
        .containsExactly("1977-05-04");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%tY%<tm%<td000000", "%tY-%<tm-%<td-00.00.00.000000", "77%tY%<tj00"})
  void aBirthDateIsNoIdentifierHoweverItIsWritten(String format) {
    assertThat(mapOfOwners("{\"birth_date\":\"" + format + "\"}").rolesOf("birth_date"))
        .isSubsetOf(ColumnRole.BIRTH_DATE);
  }

  /** Formats each record from a date. */
  private static ColumnMap mapOfOwners(String row) {
    var profiler = new Profiler(new Position(0, 300, 0, 300, 0));
    new Random(1)
        .ints(300, 0, 20_000)
        .mapToObj(LocalDate.of(1930, 1, 1)::plusDays)
        .forEach(born -> profiler.add(row.formatted(born).getBytes(UTF_8)));
    return ColumnPlacer.place(RecordKind.OWNERS, Map.of("north", profiler.finish()), 2026)
        .get("north");
  }

  private static List<String> postcodeOfDeeds(boolean haveOne) {
    var random = new Random(1);
    var profiler = new Profiler(new Position(0, 2000, 0, 2000, 0));
    List<String> towns = List.of("Lyme", "Orford", "Hanover", "Canaan", "Enfield", "Piermont");
    for (int deed = 0; deed < 2000; deed++) {
      int district = random.nextInt(30);
      String fields =
          """
          {"address":"%d Mill Road","a":"%s","b":"%s","sq_ft":"%d","built":"%d"}\
          """
              .formatted(
                  1 + random.nextInt(900),
                  towns.get(district % towns.size()),
                  haveOne ? 13_701 + district : "",
                  1000 + random.nextInt(8000),
                  1880 + random.nextInt(110));
      profiler.add(fields.getBytes(UTF_8));
    }

    return ColumnPlacer.place(RecordKind.DEEDS, Map.of("north", profiler.finish()), 2026)
        .get("north")
        .columnsOf(ColumnRole.POSTCODE);
  }

  private static OfficeProfile profile(IntStream owners) {
    int[] numbers = owners.map(it -> NUMBERS[it]).toArray();
    var profiler = new Profiler(new Position(0, numbers.length, 0, numbers.length, 0));
    IntStream.of(numbers).forEach(it -> profiler.add(("{\"c\":\"" + it + "\"}").getBytes(UTF_8)));
    return profiler.finish();
  }
}
