package nearjoin.client.ingest.workbook;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CellFormatTest {
  // A row that begins with # is a comment, so such a format needs quotes.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          General                     | 0.30000000000000004  | 0.3
          General                     | 1.23456789012345E+17 | 123456789012345000
          0                           | 123456789012345678   | 123456789012345678
          0.00E+00                    | 1.2E-7               | 0.00000012
          0.00                        | 1250.5               | 1250.50
          0.00                        | 0.125                | 0.125
          "$"#,##0.00_);[Red]\\("$"#,##0.00\\) | -1250       | -1250.00
          [$€-407]\\ #,##0            | 1250                 | 1250
          0.0%                        | 0.07                 | 7.0%
          00000                       | 6520                 | 06520
          00000                       | 1234567              | 1234567
          00000                       | 0                    | 00000
          00000                       | 6.5                  | 6.5
          000\\-00\\-0000             | 12345678             | 012-34-5678
          "P-"0000                    | 7                    | P-0007
          0" days"                    | 30                   | 30 days
          [<=9999999]###\\-####;\\(###\\)\\ ###\\-#### | 5550100    | 555-0100
          [<=9999999]###\\-####;\\(###\\)\\ ###\\-#### | 6035550100 | (603) 555-0100
          mm-dd-yy                    | 43558                | 2019-04-03
          [$-F800]dddd\\,\\ mmmm\\ dd\\,\\ yyyy | 43558      | 2019-04-03
          DD.MM.YYYY;@                | 43558.427083333336   | 2019-04-03 10:15:00
          yyyy\\-mm\\-dd              | 1                    | 1900-01-01
          yyyy\\-mm\\-dd              | 61                   | 1900-03-01
          yyyy\\-mm\\-dd              | 0                    | 1900-01-00
          yyyy\\-mm\\-dd              | 20190403             | 20190403
          h:mm AM/PM                  | 0.75                 | 18:00:00
          h:mm                        | 0                    | 00:00:00
          h:mm                        | 1                    | 24:00:00
          00.000                      | 7.12                 | 07.120
          00.000                      | -0.5                 | -00.500
          [h]:mm:ss                   | 1.5                  | 36:00:00
          '#\\ ##0'                   | 1250002              | 1250002
          '#\\''###\\''##0.00'        | 1250001              | 1250001.00
          '#\\ ###\\ ##0\\ "kr"'      | 1250                 | 1250
          [>=10000000]##\\,##\\,##\\,##0;[>=100000]##\\,##\\,##0;##,##0 | 1250004              | 1250004
          0\\ "zł"                    | 1250                 | 1250
          "Rp"0                       | 1250                 | 1250
          Rs. #,##0                   | 1250                 | 1250
          Rs.0                        | 1250                 | 1250
          0.0,,"M"                    | 1250000              | 1250000.0
          "CAD"0000                   | 12                   | CAD0012
          000\\ 000                   | 12345                | 012 345
          [>99999]00000-0000;00000    | 6520                 | 06520
          [>99999]00000-0000;00000    | 65201234             | 06520-1234
          [<100]"A"0;[<1000]"B"0;"C"0 | 100                  | B100
          [<100]"A"0;"B"0;"C"0        | 5000                 | C5000
          [<>7]"A"0                   | 7                    | 7
          [=0]"";yyyy-mm-dd           | 43558                | 2019-04-03
          [=0]"";yyyy-mm-dd           | 0                    | ''
          [=0]"-";0.00                | 0                    | 0
          "P-"General                 | 7                    | P-7
          General"/2019"              | 7                    | 7/2019
          P-000                       | 7                    | P-007
          "Lot "0.00                  | 12.1                 | Lot 12.10
          0.00\\ "Ft"                 | 1250                 | 1250.00
          "R"\\ 0.00                  | 1250                 | 1250.00
          0.00"р."                    | 1250                 | 1250.00
          "S/"0.00                    | 1250                 | 1250.00
          0\\ "лв."                   | 1250                 | 1250
          0.00" ft"                   | 1250                 | 1250.00 ft
          0.00" L"                    | 1250                 | 1250.00 L
          "Lt. "0                     | 12                   | Lt. 12
          "Br. "General               | 12                   | Br. 12
          0.00"円"                    | 1250                 | 1250.00
          "Top "0                     | 12                   | Top 12
          "RM "General                | 101                  | RM 101
          "LV"0                       | 3                    | LV3
          0"R"                        | 3                    | 3R
          \\+0;\\-0;0                 | -5                   | -5
          \\+0;\\-0;0                 | 0                    | 0
          0.00" Dr";0.00" Cr"         | -5                   | 5.00 Cr
          0.00" Dr";(0.00)            | -5                   | (5.00)
          0.0"°N";0.0"°S"             | -33.5                | 33.5°S
          [<0]0.0"°S";0.0"°N"         | -33.5                | 33.5°S
          +0" days";[Red]0" days"     | -5                   | -5 days
          0.00;(0.00)                 | -5                   | -5.00
          00:00                       | 915                  | 09:15
          '# ?/?'                     | 1.5                  | 1.5
          0                           | 1234567890123456.0   | 1234567890123456
          Estándar                    | 1250                 | 1250
          Standaard                   | 1250.5               | 1250.5
          Standardowy                 | 1250                 | 1250
          Yleinen                     | 1250                 | 1250
          Allmänt                     | 1250                 | 1250
          [$-40E]Normál;[Red]-Normál  | -1250                | -1250
          Estándar" m²"               | 1250                 | 1250 m²
          "P-"Основной                | 7                    | P-7
          "P-"G/標準                  | 7                    | P-7
          Umum                        | 1250                 | 1250
          BOOLEAN                     | 1                    | 1
          Text                        | 1250                 | 1250
          DD-MON-RR                   | 43558                | 2019-04-03
          Geral                       | 1250                 | 1250
          Padrão                      | 1250                 | 1250
          Γενικός τύπος               | 1250                 | 1250
          DM 0.00                     | 1250                 | 1250.00
          D-0000                      | 7                    | D-0007
          0;-0;nil                    | 0                    | 0
          ;;;                         | 5                    | 5
          @                           | 5                    | 5
          ДД.ММ.ГГГГ                  | 43558                | 2019-04-03
          ДДММГГГГ                    | 43558                | 2019-04-03
          TT.MM.JJJJ hh:mm            | 43558                | 2019-04-03
          p.k.vvvv                    | 43558                | 2019-04-03
          éééé.hh.nn                  | 43558                | 2019-04-03
          DD/MM/AAAA                  | 43558                | 2019-04-03
          TT.MM.JJ                    | 43558                | 2019-04-03
          yyyy-mm-ddThh:mm:ss.000Z    | 43558                | 2019-04-03
          yyyy-mm-dd 00:00:00         | 43558                | 2019-04-03
          [$-411]ggge"年"m"月"d"日"      | 43558                | 2019-04-03
          [$-411]ge.m.d               | 43558                | 2019-04-03
          d/m/bbbb                    | 43558                | 2019-04-03
          mmm-yy                      | 43558                | 2019-04-03
          yyyy年                       | 43558                | 2019-04-03
          NNNNd mmmm yyyy             | 43558                | 2019-04-03
          dd.mm.yyyy;;none            | 43558                | 2019-04-03
          mm:ss.0                     | 0.5                  | 12:00:00
          h:mm Uhr                    | 0.5                  | 12:00:00
          上午/下午h时mm分                  | 0.5                  | 12:00:00
          yyyymmdd                    | 43558                | 2019-04-03
          AAAAMMJJ                    | 43558                | 2019-04-03
          m月d日                      | 43558                | 2019-04-03
          m"月"d"日"aaa               | 43558                | 2019-04-03
          d de mmmm de yyyy           | 43558                | 2019-04-03
          d.m.yy года                 | 43558                | 2019-04-03
          '#,##0.00" m²";-#,##0.00" m²";"-"??" m²"' | 0      | 0.00 m²
          '#,##0" m²";-#,##0" m²";"–"??' | 0                 | 0 m²
          '#,##0" m²"'                | 1250                 | 1250 m²
          '#,##0.00\\ "ha"'           | 1250.5               | 1250.50 ha
          '#\\ ##0"㎡"'                | 1250                 | 1250㎡
          "Lot "#,##0                 | 1250                 | Lot 1250
          '#,##0" m";\\-#,##0" m";"-"' | -1250                | -1250 m
          '#,##0" m";[Red]#,##0" m"'  | -1250                | -1250 m
          '#,##0" m";(#,##0)'         | -1250                | -1250
          0.00E+00" m"                | 1250                 | 1250 m
          '#\\ ?/?" ac"'              | 1.5                  | 1.5 ac
          '#,##0,"K"'                 | 1250                 | 1250
          '#,##0,.0"K"'               | 1250                 | 1250.0
          '#,##0",-"'                 | 1250                 | 1250
          "RM "#,##0                  | 1250                 | 1250
          '#,##0.00\\ "Ft"'           | 1250                 | 1250.00
          [<0]\\-"kr "#,##0;"kr "#,##0 | -1250               | -1250
          _-* #,##0\\ _z_ł_-          | 1250                 | 1250
          '#\\ ?/8'                   | 3                    | 3
          '#\\ #/8'                   | 3                    | 3
          '#\\ ??/16'                 | 0.25                 | 0.25
          '#\\ ??/100'                | 0.25                 | 0.25
          '#\\ ?/4" ac"'              | 1.5                  | 1.5 ac
          """)
  void aFormatAddsToAValueAndNeverRoundsIt(String code, BigDecimal stored, String text) {
    CellFormat format = new CellFormat(code, DateSystem.EXCEL_1900);
    assertThat(format.isKnown()).isTrue();
    assertThat(format.textOf(stored)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MMDDYY10.",
        "Datum",
        "Short Date",
        "Fecha",
        "Дата",
        "Nombor",
        "Yes;Yes;No",
        "tt:mm",
        "ГГГГ"
      })
  void aWordThatMayNameADateIsRefused(String code) {
    assertThat(new CellFormat(code, DateSystem.EXCEL_1900).isKnown()).isFalse();
  }

  @Test
  void aJapaneseMacsDateHasNoCodeAndAnotherFirstDay() {
    assertThat(
            new CellFormat(CellFormat.builtIn(31), DateSystem.FROM_1904)
                .textOf(new BigDecimal(42096)))
        .isEqualTo("2019-04-03");
  }
}
