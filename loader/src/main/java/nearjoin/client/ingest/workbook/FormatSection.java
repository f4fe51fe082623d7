package nearjoin.client.ingest.workbook;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import nearjoin.client.ingest.workbook.FormatGrammar.Kind;
import nearjoin.records.rows.TypedText;

/** One section of a {@link CellFormat}: a date, a time, or a {@link NumberLayout}. */
final class FormatSection {
  /** Further digits of a fraction are the noise of binary arithmetic, which Excel hides too. */
  static final MathContext SHOWN = new MathContext(15);

  private static final int DAYS_TO_YEAR_10000 = 2_958_466;
  private static final int MOST_DAYS_OF_A_SUM = 61;

  private final Kind kind;
  private final NumberLayout layout;
  private final DateSystem dates;

  FormatSection(List<String> written, DateSystem dates) {
    this.dates = dates;
    List<String> pieces = FormatGrammar.withEnglishGeneral(written);
    kind = FormatGrammar.kindOf(pieces);
    layout = new NumberLayout(isMoment() ? List.of("0") : pieces);
  }

  boolean isUnknown() {
    return kind == Kind.UNKNOWN;
  }

  boolean isDate() {
    return kind == Kind.DATE;
  }

  /** False for one that is only text. */
  boolean showsValue() {
    return layout.hasDigits();
  }

  String label() {
    return layout.label();
  }

  String textOf(BigDecimal stored) {
    if (isMoment() && Math.abs(stored.doubleValue()) < DAYS_TO_YEAR_10000) {
      return time(stored.doubleValue());
    }
    BigDecimal value = stored.stripTrailingZeros();
    return layout.textOf(value.scale() <= 0 ? value : value.round(SHOWN).stripTrailingZeros());
  }

  private boolean isMoment() {
    return kind != Kind.NUMBER && kind != Kind.UNKNOWN;
  }

  private String time(double days) {
    Duration since = Duration.ofMillis(Math.round(days * Duration.ofDays(1).toMillis()));
    // Under a time's format, a small number is a sum of times, such as 24:00, and a large one a
    // day.
    if (kind == Kind.ELAPSED || (kind == Kind.TIME && Math.abs(days) < MOST_DAYS_OF_A_SUM)) {
      String time = TypedText.of(LocalTime.MIDNIGHT.plus(since.abs()));
      long hours = since.abs().toHours();
      return (days < 0 ? "-" : "")
          + (kind == Kind.TIME && hours < 10 ? "0" : "")
          + hours
          + time.substring("00".length());
    }
    return dates.textOf(since);
  }
}
