package nearjoin.records.roles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoleReaderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name       | Dr. Renée O’Brien-Smith       | RENEE OBRIEN SMITH
          name       | Acme Holdings, L.L.C.         | ACME HOLDINGS
          name       | Жуков Михаил                  | ZHUKOV MIKHAIL
          name       | ΠΑΠΑΔΟΠΟΥΛΟΣ Νίκος            | PAPADOPOULOS NIKOS
          name       | 王小明                         | 王小 小明 明王
          name       | Łukasz Groß                   | LUKASZ GROSS
          birth_date | 19770517                      | 1977-05-17
          birth_date | 03.04.77                      | 1977-04-03
          birth_date | 5/24/1977 9:58                | 1977-05-24
          birth_date | 1977-05-17T00:00:00+02:00     | 1977-05-17
          birth_date | May 17th, 1977                | 1977-05-17
          birth_date | 17 de marzo de 1977           | 1977-03-17
          birth_date | 17 мая 1977                   | 1977-05-17
          birth_date | 24/99/1931                    | ''
          birth_date | 0000-00-00                    | ''
          date       | 03/04/24                      | 2024-04-03
          address    | 12 Mill Road, Flat 3          | 12 MILL RD APT 3
          address    | Hauptstraße 5                 | HAUPT ST 5
          postcode   | 03768-3805                    | 3768
          postcode   | 3768.0                        | 3768
          postcode   | ng9 8py                       | NG98PY
          phone      | +44 (0)20 7946 0958           | 2079460958
          phone      | 020-7946-0958                 | 2079460958
          phone      | 00354 551 2345                | 5512345
          phone      | 000-000-0000                  | ''
          email      | Ada <ada.roe@example.org>     | ADA.ROE@EXAMPLE.ORG
          identifier | 012-34 56                     | 123456
          identifier | N/A                           | ''
          parcel     | 0406/ 22b/ /                  | 406/22/B
          reference  | B:4086 P:0348                 | 4086/348
          price      | US $250,000                   | 250000
          price      | 250 000 $ CA                  | 250000
          price      | 250 000 Ft                    | 250000
          price      | R250,000.00                   | 250000
          price      | K250,000                      | 250000
          price      | KSh 250,000                   | 250000
          price      | 250 000 kroner                | 250000
          price      | 250,000원                      | 250000
          price      | 250 000 рублей                | 250000
          price      | 250 000 р.                    | 250000
          price      | 250.000 din.                  | 250000
          price      | 250.000 kn                    | 250000
          price      | S/ 250,000                    | 250000
          price      | 250 000 F CFA                 | 250000
          price      | Â£250,000                     | 250000
          price      | 250000円                       | 250000
          price      | 250 000 zł                    | 250000
          price      | 250000 lei                    | 250000
          price      | RMB 250000                    | 250000
          price      | 1.2 mn $                      | 1.2/MN
          price      | M€ 1,2                        | M/1.2
          price      | 250 E Ft                      | 250/E
          price      | 250万元                        | 250/WAN
          price      | Rs 2.5 Cr                     | 2.5/CR
          parcel     | 123.00                        | 123
          parcel     | 123-00                        | 123
          parcel     | 12.000                        | 12
          identifier | 1234-00                       | 123400
          phone      | 212, 555-1234                 | 2125551234
          phone      | +1, 212, 555-1234, 12         | 2125551234
          price      | $1,250,000.00                 | 1250000
          price      | 1.250.000,5 €                 | 1250000
          """)
  void eachRoleHasOneSpelling(String role, String text, String words) {
    assertThat(String.join(" ", NormalForms.of(ColumnRole.parse(role), text, DateOrder.DMY)))
        .isEqualTo(words);
  }

  /** The last column is what verdicts and kept runs of revision 1 rest on. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price      | 250000.0000                | 250000        | 2500000000
          price      | 25.0000                    | 25            | 250000
          price      | 250000.000                 | 250000        | 250000000
          price      | 99.99999999999999          | 100           | 9999999999999999
          price      | 1.25e+07                   | 12500000      | 12507
          price      | 1,250E+07                  | 12500000      | 125007
          price      | 1.25E7                     | 12500000      | 1257
          price      | 250.000,- EUR              | 250000        | 250000
          price      | Fr. 1'250'000.–            | 1250000       | 1250000
          price      | 1 250 500,50 kr            | 1250500       | 1250500
          price      | Rs.12,50,000/-             | 1250000       | 1250000
          price      | 000250000.00               | 250000        | 250000
          price      | -$250,000                  | −250000       | 250000
          price      | (250,000.00)               | −250000       | 250000
          price      | 250000 (EUR)               | 250000        | 250000
          price      | $.50                       | 0             | 50
          price      | 0                          | 0             | ``
          price      | 1.2M                       | 1.2/M         | 1
          price      | 1,95 Mio. EUR              | 1.95/MIO      | 1
          price      | TEUR 250                   | TEUR/250      | 250
          price      | 100 + 20 VAT               | 100/20/VAT    | 10020
          price      | gift                       | ``            | ``
          identifier | 123.00                     | 12300         | 12300
          identifier | 12.000                     | 12000         | 12000
          parcel     | 12-00-5                    | 12/0/5        | 12/5
          parcel     | 0-0-0                      | ``            | ``
          reference  | B:0 P:348                  | 0/348         | 348
          phone      | (603) 555-0100 x12         | 035550100     | 555010012
          phone      | Tel 2: 603 555 0100, 12    | 035550100     | 555010012
          phone      | +1 603 555-0100 home       | 035550100     | 501004663
          postcode   | 037683805                  | 3768          | 37683805
          postcode   | 03768 3805                 | 3768          | 37683805
          date       | 2019-03-14 10:15:00 +0100  | 2019-03-14    | ``
          name       | O´Brien &amp; Sons         | OBRIEN SONS   | O BRIEN AMP SONS
          email      | mailto:a@example.org       | A@EXAMPLE.ORG | MAILTO:A@EXAMPLE.ORG
          """)
  void revisionTwoMendsWhatRevisionOneStillReads(
      String role, String text, String now, String then) {
    for (RoleRevision revision : RoleRevision.values()) {
      boolean revised = revision != RoleRevision.FIRST;
      // Revision 3 keeps the whole area code.
      String area = revision == RoleRevision.THIRD && role.equals("phone") ? "6" : "";
      var reader = new RoleReader(ColumnMap.EMPTY, List.of(), revision, List::of);
      assertThat(String.join(" ", reader.wordsOf(ColumnRole.parse(role), text)))
          .isEqualTo(revised ? area + now : then);
    }
  }

  @Test
  void sinceRevisionTwoACharacterBeyondTheBasicPlaneTakesTheRoomOfOne() {
    ColumnMap map = new ColumnMap(Map.of(ColumnRole.NAME, List.of("c")), null);
    String wide = Character.toString(0x20bb7);
    for (RoleRevision revision : RoleRevision.values()) {
      boolean revised = revision != RoleRevision.FIRST;
      assertThat(
              new RoleReader(map, List.of(), revision, List::of)
                  .texts(ColumnRole.NAME, Map.of("c", List.of(wide.repeat(1001)))))
          .containsExactly(wide.repeat(revised ? 1000 : 500));
    }
  }

  @Test
  void aDateThatCouldBeTwoNeedsTheOfficesOrder() {
    assertThat(DateForm.read("03/04/1977", ColumnRole.DATE, null)).isEmpty();
    assertThat(DateForm.read("03/04/1977", ColumnRole.DATE, DateOrder.MDY)).contains("1977-03-04");
    assertThat(DateForm.read("13/04/1977", ColumnRole.DATE, null)).contains("1977-04-13");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          address postcode      | 5205 Mill Rd Lyme NH 03768     | {address=5205 Mill Rd Lyme NH, postcode=03768}
          address postcode      | 5205 Mill Rd                   | {address=5205 Mill Rd}
          address town postcode | Hauptstr. 5, 10115 Berlin      | {address=Hauptstr. 5, town=Berlin, postcode=10115}
          name birth_date       | Roe, Ada (17.05.1977)          | {name=Roe, Ada, birth_date=17.05.1977}
          name address          | Roe, Ada, Via Roma 3, Pisa     | {name=Roe, Ada, address=Via Roma 3, Pisa}
          phone email           | a1234567@b.org; 020 7946 0958  | {phone=020 7946 0958, email=a1234567@b.org}
          """)
  void oneColumnCanHoldSeveralRoles(String roles, String value, String parts) {
    Set<ColumnRole> held =
        Stream.of(roles.split(" ")).map(ColumnRole::parse).collect(Collectors.toSet());
    assertThat(MixedColumn.divide(value, held)).hasToString(parts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Ada Roe; -250000        | −250000  | 250000
          Ada Roe, -$250,000      | −250000  | 250000
          Ada Roe; 250000-        | −250000  | 250000
          Ada Roe - 250000        | 250000   | 250000
          Ada Roe-250000          | 250000   | 250000
          Ada Roe (250,000)       | 250000   | 250000
          250000 M. Roe, 12B      | 250000   | 250000
          250000, Roe, 12 Mill Rd | 250000   | 250000
          Ada Roe; 1.2M           | 1.2/M    | ''
          Ada Roe; £2m            | 2/M      | ''
          Ada Roe; 250k           | 250/K    | ''
          Ada Roe; 1,95 Mio. EUR  | 1.95/MIO | 1
          Ada Roe; 1.2 million    | 1.2/MILLION | ''
          """)
  void aPriceAmongOtherRolesKeepsItsSignAndMultiplier(String value, String now, String then) {
    var map =
        new ColumnMap(Map.of(ColumnRole.NAME, List.of("c"), ColumnRole.PRICE, List.of("c")), null);
    for (RoleRevision revision : RoleRevision.values()) {
      boolean revised = revision != RoleRevision.FIRST;
      List<String> words =
          new RoleReader(map, List.of(), revision, List::of)
              .words(ColumnRole.PRICE, Map.of("c", List.of(value)));
      assertThat(String.join(" ", words)).isEqualTo(revised ? now : then);
    }
  }

  @Test
  void severalColumnsMakeOneRoleAndPlaceholdersNone() {
    var map =
        new ColumnMap(
            Map.of(
                ColumnRole.NAME,
                List.of("first", "last"),
                ColumnRole.BIRTH_DATE,
                List.of("y", "m", "d")),
            null);
    Map<String, List<String>> record =
        Map.of(
            "FIRST",
            List.of("Unknown"),
            "last",
            List.of("Roe"),
            "d",
            List.of("1"),
            "m",
            List.of("1"),
            "y",
            List.of("1900"));

    assertThat(
            new RoleReader(map, List.of(), RoleRevision.THIRD, List::of)
                .words(ColumnRole.BIRTH_DATE, record))
        .containsExactly("1900-01-01");
    var reader =
        new RoleReader(map, List.of("unknown", "1900-01-01"), RoleRevision.THIRD, List::of);
    assertThat(reader.words(ColumnRole.NAME, record)).containsExactly("ROE");
    assertThat(reader.words(ColumnRole.BIRTH_DATE, record)).isEmpty();
  }

  @Test
  void noValueMakesReadingFail() {
    var random = new Random(1);
    int[] letters = "0019-/.,:+@ ;()aZßЖ王٣½\u0301😀$\\'\n".codePoints().toArray();
    for (int round = 0; round < 2000; round++) {
      Map<ColumnRole, List<String>> roles = new EnumMap<>(ColumnRole.class);
      random
          .ints(1 + random.nextInt(4), 0, ColumnRole.values().length)
          .forEach(it -> roles.put(List.of(ColumnRole.values()).get(it).whole(), List.of("c")));
      int[] text =
          random
              .ints(
                  round % 500 == 0 ? 100_000 : random.nextInt(16),
                  0,
                  1 + random.nextInt(letters.length))
              .map(it -> letters[it])
              .toArray();
      var reader =
          new RoleReader(new ColumnMap(roles, null), List.of(), RoleRevision.THIRD, List::of);
      for (ColumnRole role : ColumnRole.values()) {
        List<String> words =
            reader.words(role, Map.of("c", List.of(new String(text, 0, text.length))));
        assertThat(role.tokens(words, 2))
            .doesNotHaveDuplicates()
            .hasSizeLessThan(10_000)
            .allMatch(UTF_8.newEncoder()::canEncode);
      }
    }
  }
}
