package nearjoin.records.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In JSON here, ' is a double quote. */
class DraftReadingTest {
  private static final String DMY = "{'dates':'dmy','date_columns':['on']}";
  private static final String MDY = "{'dates':'mdy','date_columns':['on']}";
  private static final String DRAFT = "{'on':'03/04/2019'}";
  private static final long MANY = 1000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      quoteCharacter = '§',
      textBlock =
          """
          {'dates':'dmy','date_columns':['on']} » {'ON':'3/4/2019','a':'3/4/2019'} » {'ON':'2019-04-03','a':'3/4/2019'}
          {'dates':'mdy','date_columns':['on'],'years_from':1950} » {'on':'3/4/49'} » {'on':'2049-03-04'}
          {'dates':'dmy','date_columns':['a.on']} » {'a':{'on':'3/4/2019'}} » {'a':{'on':'2019-04-03'}}
          {'dates':'dmy','date_columns':['properties.on']} » {'on':'3/4/2019'} » {'on':'2019-04-03'}
          {'decimal_comma':true} » {'a':'1.250,5','on':1.250} » {'a':'1250.5','on':1.250}
          {'nulls':['N/A'],'booleans':['a'],'strip_zeros':['on']} » {'a':'y','on':'07','b':'N/A'} » {'a':'true','on':'7'}
          {} » {'a':{'secret':1,'b':2},'Parcel':'7','updated':'x'} » {'a':{'b':2}}
          """)
  void aDraftIsReadAsItsTablesRowsWere(String cells, String draft, String read) throws IOException {
    RowOptions options =
        new RowOptions(
            new IdRule(List.of(List.of("parcel"), List.of("on")), ""),
            List.of("updated", "a.secret"),
            cells(cells));
    TableLayouts office =
        TableLayouts.NONE.with(LayoutReport.begun("t", List.of("on", "a"), options), MANY);

    assertThat(readings(office, draft)).containsExactly(read);
  }

  @Test
  void itsFieldsChooseTheTable() throws IOException {
    TableLayouts office =
        TableLayouts.NONE
            .with(saved("deeds", DMY, "on", "buyer"), MANY)
            .with(saved("births", MDY, "on", "child"), MANY);

    assertThat(readings(office, "{'on':'3/4/2019','buyer':'A'}"))
        .containsExactly("{'on':'2019-04-03','buyer':'A'}");
    assertThat(readings(office, DRAFT)).containsOnly("{'on':'2019-04-03'}", "{'on':'2019-03-04'}");
  }

  @Test
  void aReadingStaysUntilItsRecordsAreReplaced() throws IOException {
    TableLayouts office = TableLayouts.NONE.with(saved("monday", MDY, "on"), MANY);
    LayoutReport again = saved("monday", DMY, "on");
    LayoutReport other = saved("tuesday", DMY, "on");
    LayoutReport begun =
        new LayoutReport("monday", List.of("on"), List.of(), cells(DMY), null, List.of());

    assertThat(readings(office.with(other, MANY), DRAFT)).hasSize(2);
    assertThat(readings(office.with(begun, MANY), DRAFT)).hasSize(2);
    for (TableLayouts replaced :
        List.of(
            office.with(again, MANY),
            office.with(other.saved(MANY, List.of()), MANY),
            office.with(other.saved(1, List.of("monday")), MANY))) {
      assertThat(readings(replaced, DRAFT)).containsExactly("{'on':'2019-04-03'}");
    }
  }

  @Test
  void yearsOfNightlyFilesLoseNoReading() throws IOException {
    TableLayouts office = TableLayouts.NONE.with(saved("first", DMY, "on"), MANY);
    for (int night = 0; night < 2000; night++) {
      office = office.with(saved("night" + night, "{}", "owner"), MANY);
    }

    assertThat(office.all()).hasSizeLessThanOrEqualTo(200);
    assertThat(readings(office, DRAFT)).containsExactly("{'on':'2019-04-03'}");
  }

  @Test
  void aDateOrTimeIsSearchedAsBoth() throws IOException {
    String cells = DMY.replace("}", ",'years_from':1950}");
    TableLayouts office = TableLayouts.NONE.with(saved("deeds", cells, "on"), MANY);

    assertThat(readings(office, "{'on':'as at 03.04.19'}"))
        .containsOnly("{'on':'as at 03.04.19'}", "{'on':'as at 2019-04-03'}");
  }

  @Test
  void whatLoadWouldRefuseIsAFault() throws IOException {
    TableLayouts office = TableLayouts.NONE.with(saved("deeds", DMY, "on"), MANY);

    assertThat(DraftReading.of(record("{'on':'3/4/19'}"), office).faults())
        .containsExactly("In 'on', write the year with four digits.");
    assertThat(DraftReading.of(record("{'on':'3.4.2019 ca. 10.11.12'}"), office).faults())
        .isEmpty();
  }

  private static LayoutReport saved(String origin, String cells, String... fields)
      throws IOException {
    return new LayoutReport(origin, List.of(fields), List.of(), cells(cells), 1L, List.of());
  }

  private static CellRules cells(String json) throws IOException {
    return Json.MAPPER.readValue(json.replace('\'', '"'), CellRules.class);
  }

  private static ValidRecord record(String json) {
    return ValidRecord.parse("draft", json.replace('\'', '"').getBytes(UTF_8));
  }

  private static List<String> readings(TableLayouts office, String draft) {
    return DraftReading.of(record(draft), office).readings().stream()
        .map(it -> new String(it, UTF_8).replace('"', '\''))
        .toList();
  }
}
