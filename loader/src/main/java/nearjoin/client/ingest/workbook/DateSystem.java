package nearjoin.client.ingest.workbook;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import nearjoin.records.rows.TypedText;

/** How a workbook counts its days. */
enum DateSystem {
  FROM_1904,
  /** Day 1 is 1 January 1900, and day 60 a 29 February that never was. */
  EXCEL_1900,
  /** Agrees with Excel from March 1900. Before that, some programs do and some do not. */
  OTHER_1900;

  private static final int FALSE_LEAP_DAY = 60;

  /** What Excel shows for day 0, as where a formula refers to an empty cell. */
  private static final String NO_DAY = "1900-01-00";

  /** Throws {@link DateTimeException} if the day depends on the program that wrote it. */
  String textOf(Duration since) {
    if (since.isPositive() && since.toDays() == 0) {
      return TypedText.of(LocalTime.MIDNIGHT.plus(since));
    } else if (this == FROM_1904) {
      return after(LocalDate.of(1904, 1, 1), since);
    } else if (since.toDays() > FALSE_LEAP_DAY) {
      return after(LocalDate.of(1899, 12, 30), since);
    } else if (this == EXCEL_1900 && !since.isNegative() && since.toDays() < FALSE_LEAP_DAY) {
      return since.isZero() ? NO_DAY : after(LocalDate.of(1899, 12, 31), since);
    }
    throw new DateTimeException("Programs count the days before March 1900 differently.");
  }

  private static String after(LocalDate dayZero, Duration since) {
    return TypedText.of(dayZero.atStartOfDay().plus(since));
  }
}
