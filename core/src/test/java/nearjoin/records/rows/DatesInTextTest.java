package nearjoin.records.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import nearjoin.records.rows.CellRules.DateOrder;
import nearjoin.records.rows.CellRules.Dotted;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatesInTextTest {
  private static final List<String> DAYS =
      List.of("uuuu-MM-dd", "uuuu/MM/dd", "uuuu.MM.dd", "uuuuMMdd", "uuuu-DDD", "d MMM uuuu");
  private static final List<String> TIMES =
      List.of("HH:mm", "HH:mm:ss", "HH:mm:ss.SS", "HH.mm.ss", "HH.mm.ss,SSS");
  private static final List<String> BEFORE_TIMES =
      List.of(" ", "'T'", ", ", " - ", "' gegen '", "' and was signed around '");
  private static final List<String> OFFSETS = List.of("", "XXX", "xxx", "xx", "x", " xxx");
  private static final List<String> BETWEEN = List.of(" ", "; ", " to ", " (", " paid 12.50 ");

  @ParameterizedTest
  @CsvSource(
      delimiter = '»',
      textBlock =
          """
          2019-04-03-05:00                   »
          2019-04-03-05                      »
          2019-04-03-2020                    »
          2019-04-03-10.11.12.000000         »
          2019-04-03 10-11-12                »
          10:11:12-05-06                     »
          at 1-2-10:11                       »
          10.11.12 PM                        »
          10.11.12+01:00                     »
          10.11.12 on 2019-04-03             »
          3. Mai 2019 gegen 10.11.12         »
          paid 12.50 03.04.19                » paid 12.50 2019-04-03
          paid 1950.00 03.04.19              » paid 1950.00 2019-04-03
          14 Market St, Mr May 03.04.19      » 14 Market St, Mr May 2019-04-03
          03.04.19 gegen 10.11.12            » 2019-04-03 gegen 10.11.12
          03.04.19 10.11.12                  » 2019-04-03 10.11.12
          03-04-19 10-11-12                  » 2019-04-03 10-11-12
          10.11.12 03.04.2019                » 10.11.12 2019-04-03
          3/4/2019 from 10.11.12 to 11.12.13 » 2019-04-03 from 10.11.12 to 11.12.13
          01.03.19 bis 05.04.19              » 2019-03-01 bis 2019-04-05
          01.03.19 bis 25.04.19              » 2019-03-01 bis 2019-04-25
          01.03.19 9:15 - 05.04.19 9:30      » 2019-03-01 9:15 - 2019-04-05 9:30
          01-03-19 filed, 05-04-19 paid      » 2019-03-01 filed, 2019-04-05 paid
          03/04/2019:10:11:12                » 2019-04-03:10:11:12
          03.04.19 10.15.00 GMT-05           » 2019-04-03 10.15.00 GMT-05
          03.04.19 24.00.00                  » 2019-04-03 24.00.00
          03.04.19 10.15 Blatt 12            » 2019-04-03 10.15 Blatt 12
          03.04.19 Blatt 45                  » 2019-04-03 Blatt 45
          03.04.19 May Smith                 » 2019-04-03 May Smith
          03/04/2019-05:00                   » 2019-04-03-05:00
          """)
  void onlyWhatMustBeADateIsRewritten(String cell, String saved) {
    CellRules rules = rules(DateOrder.DMY);
    assertThat(rules.apply(cell)).isEqualTo(saved == null ? cell : saved);
    assertThat(rules.apply(rules.apply(cell))).isEqualTo(rules.apply(cell));
  }

  @ParameterizedTest
  @EnumSource
  void isoDatesTimesAndOffsetsNeverChangeWhileTheDatesBesideThemDo(DateOrder order) {
    Random random = new Random(2770);
    String dayAndMonth = order == DateOrder.DMY ? "dd/MM/" : "MM/dd/";
    for (int round = 0; round < 20_000; round++) {
      StringBuilder cell = new StringBuilder();
      StringBuilder saved = new StringBuilder();
      for (int part = random.nextInt(3); part >= 0; part--) {
        var moment =
            LocalDateTime.of(1990, 1, 1, 0, 0)
                .plus(Duration.ofMillis(random.nextLong(Duration.ofDays(14_000).toMillis())))
                .atOffset(ZoneOffset.ofHours(random.nextInt(-12, 13)));
        boolean iso = random.nextBoolean();
        String day = iso ? any(random, DAYS) : dayAndMonth + any(random, List.of("uu", "uuuu"));
        String time = random.nextBoolean() ? "" : any(random, BEFORE_TIMES) + any(random, TIMES);
        String rest = iso ? time + any(random, OFFSETS) : time.replace("'T'", " ");
        String between = part == 0 ? "" : any(random, BETWEEN);
        cell.append(moment.format(pattern(day + rest))).append(between);
        saved.append(moment.format(pattern((iso ? day : "uuuu-MM-dd") + rest))).append(between);
      }
      assertThat(rules(order).apply(cell.toString())).as("%s", cell).isEqualTo(saved.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Book 12 page 34, 05.06.19",
        "Vol 12 Folio 34 05.06.19",
        "UR 1987, 05.06.19",
        "as at 05.06.19",
        "03.04.19, 05.06.19",
        "03.04.19 05.06.19",
        "03.04.2019-05.06.19",
        "03.04.2019/05.06.19"
      })
  void onlyAnOptionDecidesWhatMayBeADateOrATime(String cell) {
    CellRules rules = rules(DateOrder.DMY);
    assertThat(new DatesInText(cell).undecided())
        .extracting(DatesInText.Undecided::text)
        .containsExactly("05.06.19");
    assertThat(rules.with(Dotted.TIMES).apply(cell)).endsWith("05.06.19");
    assertThat(rules.with(Dotted.DATES).apply(cell)).endsWith("2019-06-05").doesNotContain("03.04");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3.4.19 10.11.12 PM",
        "2019-04-03-10.11.12.000000",
        "03.04.2019 10.11.12",
        "03.04.19 10.11.12,000000000",
        "03/04/19, 10.11.12",
        "3.4.19 klo 10.11.12",
        "3 May 2019 at 10.11.12",
        "17-MAY-77 10.11.12",
        "May 3, 2019 10.11.12"
      })
  void aTimestampEndsInATimeUnderEitherOption(String cell) {
    assertThat(new DatesInText(cell).undecided()).isEmpty();
    assertThat(rules(DateOrder.DMY).with(Dotted.DATES).apply(cell)).contains("10.11.12");
  }

  @Test
  void aSpaceThatDoesNotBreakIsASpace() {
    for (String cell : List.of("10.11.12\u202fPM", "3\u00a0May\u00a02019\u00a010.11.12")) {
      assertThat(rules(DateOrder.DMY).apply(cell)).isEqualTo(cell);
    }
    assertThat(rules(DateOrder.DMY).apply("on\u00a03/4/19")).isEqualTo("on\u00a02019-04-03");
  }

  @Test
  @Timeout(60)
  void aLongTextOfFindsIsRead() {
    for (String between : List.of(" x ", " to ")) {
      assertThat(rules(DateOrder.DMY).apply(("10.11.12" + between).repeat(20_000)))
          .startsWith("2012-11-10" + between);
    }
  }

  private static DateTimeFormatter pattern(String text) {
    return DateTimeFormatter.ofPattern(text, Locale.US);
  }

  private static String any(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static CellRules rules(DateOrder order) {
    List<String> none = List.of();
    return new CellRules(none, order, List.of("on"), 1950, null, false, none, none, none, none);
  }
}
