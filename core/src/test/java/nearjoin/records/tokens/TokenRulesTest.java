package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of docs/records.md, by example: a value, then its tokens. */
class TokenRulesTest {
  private final Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '§',
      textBlock =
          """
          42.00 7.250 0.50 0.0        | 42 7.25 0.5 0
          $3,400.10 1,250 1,20,000    | 3400.1 1250 120000
          3.400,10 2.500.000 7,5      | 3400.1 2500000 7.5
          04110 007.50 4,5,6 1.2.3    | 04110 007.50 4,5,6 1.2.3
          61.019999999999996          | 61.02
          1234567890123456789.50      | 1234567890123456789.5
          2.5e+06                     | 2500000
          12E3                        | 12E3
          -.75                        | 0.75
          48 000                      | 48000
          2 480,50                    | 2480.5
          2'480                       | 2480
          201 202 203                 | 201 202 203
          TRUE                        | 1
          False                       | 0
          f                           | F
          T                           | T
          a true copy, block F        | A TRUE COPY BLOCK F
          2021/7/9 2021.07.10         | 2021-07-09 2021-07-10
          28.2.2021 2/27/2021 5/5/2021| 2021-02-28 2021-02-27 2021-05-05
          9-Jul-2021 9.7.2021 9/7/21  | 2021-07-09 09/07/2021 9/7/21
          0340-11-02 2021-13-01       | 0340-11-02 2021-13-01
          2021-07-09T00:00:00.000     | 2021-07-09
          2021-07-09 00:00:00+02      | 2021-07-09
          7/19/2021 12:00:00 AM       | 2021-07-19
          7/19/2021 4:05 pm           | 2021-07-19 16:05:00
          2021-07-09T01:30:00.50+02:00| 2021-07-08 23:30:00.5
          2021-07-09 25:00            | 2021-07-09 25:00
          9th July 2021               | 2021-07-09
          Sept. 9, 2021               | 2021-09-09
          Lot 9 2021                  | LOT 9 2021
          """)
  void numbersDatesAndTruthValues(String value, String tokens) {
    assertThat(tokens(value)).isEqualTo(tokens);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '§',
      textBlock =
          """
          27¼ 271 27 1/4 80m²              | 27 1/4 271 80M2
          3–5 8‑C 1−2                      | 3-5 8-C 1-2
          d’Arc O´Hara King`s Oʻahu d‘Or   | DARC OHARA KINGS OAHU DOR
          Erb\u00adpacht Wi\u200bla 4\u200e/\u200e7 | ERBPACHT WILA 4/7
          GROẞ groß Białystok Tromsø       | GROSS BIALYSTOK TROMSO
          Ærø sœur Đà Þór İzmir            | AERO SOEUR DA THOR IZMIR
          أَمِيــن علی ٣٠٧ ४२                | امين علي 307 42
          שָׁלוֹם                            | שלום
          ＡＢ－１２                        | AB-12
          臺北市中正區中山南路21號 | 台北市 中正 區 中山南路 21 號
          R&amp;D &amp;#233;t&eacute;&NBSP;x | R D ETE X
          <p class="a">Ol<i>ga</i></p>x<br/>y | OLGA X Y
          a \033[1;32mgreen\033[0m one       | A GREEN ONE
          a_x000A_b                        | A B
          B&B; <vacant> <a lot> x<y        | B VACANT A LOT X Y
          {"k": ["Ren\\u00e9", 4.0, null]} | RENE 4
          [31,32]                          | 31 32
          {31,32}                          | 31 32
          [see note 4]                     | SEE NOTE 4
          [1] and [2]                      | 1 AND 2
          MULTIPOLYGON(((1 2,3 4,5 1,1 2)))| §§
          SRID=4326;POINT Z (-1.5 52 3)    | §§
          {"type":"Point","coordinates":[1,2]} | §§
          Point (12 acres)                 | POINT 12 ACRES
          """)
  void lettersMarkupAndNestedText(String value, String tokens) {
    assertThat(tokens(value)).isEqualTo(tokens);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MULTISURFACE(CURVEPOLYGON(CIRCULARSTRING(0 0,4 0,4 4,0 4,0 0)))",
        "POLYGON (\n (1e3 2e3, 5 6, 7 8))",
        "MultiPolygon EMPTY",
        "BOX3D(1 2 3,4 5 6)",
        "0103000020346C00000100000004000000000000000000F03F0000000000000040",
        "\\x01e9030000000000000000f03f00000000000000400000000000000840",
        "00000000013FF00000000000004000000000000000",
        "0xE6100000010C000000000000F03F0000000000000040",
        "E61000000101000000000000000000F03F0000000000000040",
        "47500001E61000000101000000000000000000F03F0000000000000040",
        "AQEAAAAAAAAAAADwPwAAAAAAAABA",
        "<http://www.opengis.net/def/crs/EPSG/0/28992> POLYGON((1 2,3 4,5 2,1 2))",
        "<?xml version=\"1.0\"?>\n<Polygon><coordinates>1,2 3,4</coordinates></Polygon>",
        "<gml:Polygon srsName=\"EPSG:27700\"><gml:posList>1 2 3 4</gml:posList></gml:Polygon>",
        "<MultiGeometry><Point><coordinates>4.1,52.2,0</coordinates></Point></MultiGeometry>",
        "MDSYS.SDO_GEOMETRY(2003,8307,NULL,MDSYS.SDO_ORDINATE_ARRAY(1,2,3,4))",
        "{'type': 'Polygon', 'coordinates': [[(1, 2), (3, 4)]]}",
        "((1.5,2.5),(3.5,4.5),(5.5,6.5))",
        "4.1001,52.2002,0 4.1003,52.2004,0 4.1005,52.2006,0",
      })
  void aShapeInTextCountsAsNothing(String shape) {
    assertThat(tokens(shape)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"hasZ":true,"paths":[[[1,2,3],[4,5,6]]],"spatialReference":{"wkid":2263}} | ''
          {"curveRings":[[[1,2],{"c":[[3,4],[5,6]]}]]}          | ''
          {"x":-71.5,"y":42.25}                                 | ''
          {"xmin":1,"ymax":2,"spatialReference":{"wkid":4326}}  | ''
          {"bbox":[1,2,3,4],"coordinates":[1,2],"type":"Point"} | ''
          {"arcs":[[0,1]],"type":"Polygon","owner":"Eva"}       | EVA
          [[[1.5,2],[3,4],[5,6]]]                               | ''
          [{"lat":1.5,"lng":2},{"lat":3,"lng":4},{"lat":5,"lng":6}] | ''
          {"x":7,"y":8}                                         | 7 8
          {"paths":["east"],"points":[10,20]}                   | EAST 10 20
          [[1,2],[3,4],[5,6]]                                   | 1 2 3 4 5 6
          [1.5,2.5,3.5,4.5,5.5,6.5]                             | 1.5 2.5 3.5 4.5 5.5 6.5
          """)
  void aShapeInJsonCountsAsNothingWhetherNestedOrInACell(String json, String tokens) {
    byte[] record = ("{\"é\":null,\"geometry\":" + json + "}").getBytes(UTF_8);
    assertThat(String.join(" ", tokeniser.tokenise(record).tokens())).isEqualTo(tokens);
    assertThat(tokens(json)).isEqualTo(tokens);
  }

  @Test
  void identifiersAndAmountsAreNoShapes() {
    for (String value : List.of("010100000012345678", "9.5 8.5 7.5 6.5 5.5 4.5", "LOT EMPTY")) {
      assertThat(tokens(value)).isEqualTo(value);
    }
  }

  @Test
  void anEarlierRevisionAndValuesAsWrittenKeepTheirTokens() {
    byte[] record = "{\"a\":\"F\",\"b\":{\"rings\":[[[7,8]]]},\"c\":\"TIN(3 4)\"}".getBytes(UTF_8);
    assertThat(tokeniser.tokenise(record).tokens()).containsExactly("F");
    assertThat(new Tokeniser(MatchSettings.DEFAULT.inRevision(0)).tokenise(record).tokens())
        .containsExactly("0", "7", "8", "TIN", "3", "4");
    assertThat(
            new Tokeniser(MatchSettings.DEFAULT.with(Values.AS_WRITTEN)).tokenise(record).tokens())
        .containsExactly("F", "7", "8", "TIN", "3", "4");
  }

  @Test
  void spacesBetweenJapaneseWordsChangeNothing() {
    assertThat(tokens("佐藤花子 大阪府大阪市北区梅田1番3号"))
        .isEqualTo(tokens("佐藤 花子 大阪府 大阪市 北区 梅田 1番3号"))
        .contains(" 梅田 ");
  }

  @Test
  void marksAreSortedOnlyOverAShortDistance() {
    String vowel = "\u0e38";
    String tone = "\u0e48";
    assertThat(tokens("ก" + tone + vowel)).isEqualTo(tokens("ก" + vowel + tone));
    assertThat(tokens("ก" + tone.repeat(40) + vowel)).endsWith(tone + vowel + tone.repeat(30));
  }

  @Test
  void aNestedGeometryCountsAsNothingButAFieldOfThatNameCounts() {
    var shape = Map.of("type", "Polygon", "coordinates", List.of(List.of(1, 2)));
    assertThat(tokeniser.tokenise(Json.bytes(Map.of("shape", shape))).tokens()).isEmpty();
    assertThat(tokeniser.tokenise(Json.bytes(shape)).tokens()).hasSize(3);
  }

  @Test
  void whatTheJdkFormatsIsReadBack() {
    Random random = new Random(1);
    for (int round = 0; round < 3_000; round++) {
      BigDecimal amount = BigDecimal.valueOf(random.nextLong(1L << random.nextInt(1, 45)), 2);
      for (Locale locale : List.of(Locale.US, Locale.GERMANY, Locale.FRANCE)) {
        String text =
            new DecimalFormat("#,##0.00", new DecimalFormatSymbols(locale)).format(amount);
        assertThat(tokens(text)).as(text).isEqualTo(amount.stripTrailingZeros().toPlainString());
      }
      LocalDate day = LocalDate.ofEpochDay(random.nextInt(-50_000, 50_000));
      for (String form : List.of("y/M/d", "d-MMM-y", "MMMM d, y", "y-MM-dd'T00:00Z'")) {
        String text = DateTimeFormatter.ofPattern(form, Locale.US).format(day);
        assertThat(tokens(text)).as(text).isEqualTo(day.toString());
      }
    }
  }

  private String tokens(String value) {
    return String.join(" ", tokeniser.tokenise(Json.bytes(Map.of("value", value))).tokens());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          09:05:00.000000000          | 09:05:00            | 09:05:00.000000000
          9:05:10,500                 | 9:05:10.5           | 9:05:10,500
          09:05:00.000Z               | 09:05:00Z           | 09:05:00.000Z
          (09:05:00.0-10:00:00.10)    | 09:05:00-10:00:00.1 | 09:05:00.0-10:00:00.10
          09:05:00,10:00:00           | 09:05:00,10:00:00   | 09:05:00,10:00:00
          77:01:99.10                 | 77:01:99.10         | 77:01:99.10
          """)
  void aBareTimeLosesTheZerosOfItsFraction(String value, String token, String before) {
    assertThat(tokens(value)).isEqualTo(token);
    assertThat(NaiveSpelling.ofWord(before)).isEqualTo(token);
    var upgraded = MatchSettings.DEFAULT.inRevision(MatchSettings.SPELT_ROLES_REVISION);
    assertThat(new Tokeniser(upgraded).tokenise(Json.bytes(Map.of("at", value))).tokens())
        .containsExactly(before);
  }
}
