package nearjoin.client.ingest.workbook;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.client.ingest.rows.TypedText;
import org.jspecify.annotations.Nullable;

/**
 * A cell's number format (ECMA-376, 18.8.31), which alone shows that a number is a date or a code
 * with leading zeros. It is heeded where it adds to the value, and never where it rounds or depends
 * on the reader's country.
 */
final class CellFormat {
  private static final Pattern PIECE =
      Pattern.compile("(?is)\"[^\"]*\"|\\[[^\\]]*\\]|[\\\\_*].|General|.");
  private static final Pattern UP_TO = Pattern.compile("\\[<=([0-9]{1,18})\\]");

  /** Further digits of a fraction are the noise of binary arithmetic, which Excel hides too. */
  private static final MathContext SHOWN = new MathContext(15);

  private static final int DAYS_TO_YEAR_10000 = 2_958_466;
  private static final int MOST_DAYS_OF_A_SUM = 61;

  private static final Set<Integer> ASIAN_TIMES = Set.of(32, 33, 75, 76, 78, 79, 80);

  private enum Kind {
    NUMBER,
    PERCENT,
    CODE,
    DATE,
    TIME,
    ELAPSED
  }

  private final List<String> pieces = new ArrayList<>();
  private final Kind kind;
  private final int decimals;
  private final int wholeDigits;
  private final DateSystem dates;
  private final char decimalMark;
  private double greatest = Double.POSITIVE_INFINITY;

  /** For numbers over the greatest, as the format of telephone numbers has. */
  private @Nullable CellFormat ofLarger;

  /** {@code id} names a built-in format, and {@code code} is empty if the library lacks it. */
  CellFormat(int id, String code, DateSystem dates, char decimalMark) {
    this.dates = dates;
    this.decimalMark = decimalMark;
    var unquoted = new StringBuilder();
    for (Matcher piece = PIECE.matcher(code); piece.find(); ) {
      Matcher limit = UP_TO.matcher(piece.group());
      if (piece.group().equals(";")) {
        ofLarger = new CellFormat(id, code.substring(piece.end()), dates, decimalMark);
        break;
      } else if (limit.matches()) {
        greatest = Double.parseDouble(limit.group(1));
      } else if (piece.group().matches("(?is).|\\[[hms]+\\]")) {
        unquoted.append(piece.group().toLowerCase(Locale.ROOT));
      }
      pieces.add(piece.group());
    }
    String signs = unquoted.toString();
    kind = kindOf(id, signs);
    decimals = signs.contains("e") ? 0 : signs.replaceFirst("(?s)[^.]*\\.?(0*).*", "$1").length();
    wholeDigits = signs.matches("0+\\.[0#]+") ? signs.indexOf('.') : 0;
  }

  /** Throws as {@link DateSystem#textOf} does. */
  String textOf(BigDecimal stored) {
    if (ofLarger != null && stored.doubleValue() > greatest) {
      return ofLarger.textOf(stored);
    }
    BigDecimal value = (stored.scale() == 0 ? stored : stored.round(SHOWN)).stripTrailingZeros();
    return switch (kind) {
      case NUMBER -> number(value);
      case PERCENT -> number(value.movePointRight(2)) + "%";
      case CODE -> value.scale() <= 0 && value.signum() >= 0 ? code(value) : number(value);
      case DATE, TIME, ELAPSED ->
          Math.abs(stored.doubleValue()) < DAYS_TO_YEAR_10000
              ? time(stored.doubleValue())
              : number(value);
    };
  }

  private static Kind kindOf(int id, String signs) {
    boolean isAsianDate =
        (id >= 27 && id <= 36) || (id >= 50 && id <= 58) || (id >= 71 && id <= 81);
    if (signs.contains("[")) {
      return Kind.ELAPSED;
    } else if (signs.isEmpty()
        ? ASIAN_TIMES.contains(id)
        : signs.matches("(?s)[^0#yd]*[hs][^yd]*")) {
      return Kind.TIME;
    } else if (signs.isEmpty() ? isAsianDate : signs.matches("(?s)[^0#]*[ymdhs].*")) {
      return Kind.DATE;
    } else if (signs.contains("%")) {
      return Kind.PERCENT;
    }
    return signs.matches("[-+() ]*[0#][-+() 0#]*") ? Kind.CODE : Kind.NUMBER;
  }

  private String number(BigDecimal value) {
    BigDecimal size = value.abs().setScale(Math.max(decimals, value.scale()));
    int zeros = wholeDigits - Math.max(1, size.precision() - size.scale());
    return (value.signum() < 0 ? "-" : "")
        + "0".repeat(Math.max(0, zeros))
        + size.toPlainString().replace('.', decimalMark);
  }

  /** Fills the places from the right, and the first of them takes all digits that are left. */
  private String code(BigDecimal value) {
    String digits = value.toPlainString();
    int left = digits.length();
    long places = pieces.stream().filter(it -> it.equals("0") || it.equals("#")).count();
    Deque<String> text = new ArrayDeque<>();
    for (String piece : pieces.reversed()) {
      switch (piece.charAt(0)) {
        case '0', '#' -> {
          int from = --places == 0 ? 0 : Math.max(0, left - 1);
          text.addFirst(left == 0 && piece.equals("0") ? "0" : digits.substring(from, left));
          left = from;
        }
        case '"' -> text.addFirst(piece.replace("\"", ""));
        case '\\' -> text.addFirst(piece.substring(1));
        case '[', '_', '*' -> {}
        default -> text.addFirst(piece);
      }
    }
    return String.join("", text);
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
