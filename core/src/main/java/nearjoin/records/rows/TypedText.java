package nearjoin.records.rows;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;

/** Spells typed values as a CSV export would, in forms that can be read in only one way. */
public final class TypedText {
  private TypedText() {}

  /** A binary fraction has no scale of its own, so 6520.0 is {@code 6520}. */
  public static String ofFloating(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }

  /** Spreadsheets and data frames keep a day as its midnight. */
  public static String of(LocalDateTime moment) {
    LocalTime time = moment.toLocalTime();
    return moment.toLocalDate() + (time.equals(LocalTime.MIDNIGHT) ? "" : " " + of(time));
  }

  public static String of(LocalTime time) {
    return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
  }
}
