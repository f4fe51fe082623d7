package nearjoin.client.ingest.workbook;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.records.rows.TypedText;

/** One section of a {@link CellFormat}: a date, a time, or a {@link NumberLayout}. */
final class FormatSection {
  /** Further digits of a fraction are the noise of binary arithmetic, which Excel hides too. */
  static final MathContext SHOWN = new MathContext(15);

  private static final int DAYS_TO_YEAR_10000 = 2_958_466;
  private static final int MOST_DAYS_OF_A_SUM = 61;

  /**
   * Some writers leave General in their own language: one word, and no place for a digit. A Latin
   * word, such as Estándar, is told from yyyymmdd by its letters.
   */
  private static final Pattern LOCAL_GENERAL =
      Pattern.compile(
          "(?i)[^\\p{L}0#?@]*(?:(?!.*([ymdhs])\\1)(?=.*[lnr])\\p{IsLatin}{5,}"
              + "|(?:G/)?[\\p{L}&&\\P{IsLatin}]{2,})[^\\p{L}0#?@]*");

  private enum Kind {
    NUMBER,
    DATE,
    TIME,
    ELAPSED
  }

  private final Kind kind;
  private final NumberLayout layout;
  private final DateSystem dates;

  FormatSection(List<String> written, DateSystem dates) {
    this.dates = dates;
    List<String> pieces = withEnglishGeneral(written);
    kind =
        kindOf(
            pieces.stream()
                .map(it -> NumberLayout.isGeneral(it) ? "#" : it.toLowerCase(Locale.ROOT))
                .filter(it -> it.matches("(?s).|\\[[hms]+\\]"))
                .collect(joining()));
    layout = new NumberLayout(kind == Kind.NUMBER ? pieces : List.of("0"));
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
    if (kind != Kind.NUMBER && Math.abs(stored.doubleValue()) < DAYS_TO_YEAR_10000) {
      return time(stored.doubleValue());
    }
    BigDecimal value = stored.stripTrailingZeros();
    return layout.textOf(value.scale() <= 0 ? value : value.round(SHOWN).stripTrailingZeros());
  }

  private static List<String> withEnglishGeneral(List<String> pieces) {
    List<String> signs =
        pieces.stream().map(it -> it.matches("(?s)[\"\\[\\\\_*].*") ? " " : it).toList();
    if (!LOCAL_GENERAL.matcher(String.join("", signs)).matches()) {
      return pieces;
    }
    int[] word =
        IntStream.range(0, signs.size()).filter(at -> signs.get(at).matches("\\p{L}+")).toArray();
    List<String> english = new ArrayList<>(pieces.subList(0, word[0]));
    english.add("General");
    english.addAll(pieces.subList(word[word.length - 1] + 1, pieces.size()));
    return english;
  }

  private static Kind kindOf(String signs) {
    // Some writers leave a word such as Rs. without its quotes, but a date has no such letters.
    boolean hasWord =
        signs.replaceAll("am/pm|a/p", "").matches("(?s)[^0]*[a-z&&[^ymdhsegbt]][^0]*0.*");
    if (signs.contains("[")) {
      return Kind.ELAPSED;
    } else if (hasWord || signs.contains("#") || !signs.matches("(?s)[^0]*[ymdhs].*")) {
      return Kind.NUMBER;
    }
    return signs.matches("(?s)[^0yd]*[hs][^yd]*") ? Kind.TIME : Kind.DATE;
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
