package nearjoin.client.ingest.workbook;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells from the unquoted words of a format's section what its number stands for. Some writers
 * leave General, or a date's codes, in their own language.
 */
final class FormatGrammar {
  enum Kind {
    NUMBER,
    DATE,
    TIME,
    ELAPSED,
    /** Words which may as well name a date as a number. */
    UNKNOWN
  }

  /** With two names of formats that can only be a plain value's. */
  private static final Pattern LOCAL_GENERAL =
      Pattern.compile(
          """
          (?iux)[^\\p{L}0\\#?@]*(?:
          Estándar|Standaard|Standardowy|Standardn[oí]|Standarts|Štandardné|Standart|Padrão|Geral
          |Generale|Général|Generelt|Genel|Yleinen|Allmänt|Almindelig|Normál|Általános|Ogóln[ey]
          |Obecný|Všeobecn[éý]|Splošno|Općenito|Opšti|Üldine|Bendra|Vispārīg[ais]+|Umum|Chung
          |Text|Boolean
          |Основной|Общий|Основний|Загальний|Общ|Стандартен|Γενικός(?:\\ τύπος)?|כללי|عام|ทั่วไป
          |(?:G/)?(?:標準|通用格式|常规|표준)
          )[^\\p{L}0\\#?@]*""");

  private static final Pattern WORD = Pattern.compile("\\p{IsLatin}+|[\\p{L}&&\\P{IsLatin}]+");

  /** Besides ECMA-376's codes: eras, Buddhist years, weekdays, ISO 8601's T and Z, and Oracle's. */
  private static final Pattern CODES =
      Pattern.compile("[ymd]+(t?[hms]+z?)?|t?[hms]+z?|g*e+[md]*|b{2,4}|a{3,4}|n{2,4}|r{2,4}|mon");

  /** As in TT.MM.JJJJ and ДДММГГГГ: runs of one letter, with a year of four or three parts. */
  private static final Pattern LOCAL_CODES =
      Pattern.compile(
          "(?=.*(\\p{L})\\1{3}|\\p{L}+[-/.]\\p{L}+[-/.]\\p{L}{2}\\P{L}*$)\\P{L}*(?:(?:(\\p{L})\\2++|\\b\\p{L}\\b)\\P{L}*){2,3}"
              + "(?:\\b\\p{L}{1,2}(?::\\p{L}{2}){1,2}\\P{L}*)?",
          Pattern.UNICODE_CHARACTER_CLASS);

  private static final Pattern FRACTION_OF_SECONDS = Pattern.compile("(?<=\\bss?)[.,]0+");

  private FormatGrammar() {}

  static List<String> withEnglishGeneral(List<String> pieces) {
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

  static Kind kindOf(List<String> pieces) {
    if (pieces.stream().anyMatch(it -> it.matches("(?i)\\[[hms]+\\]"))) {
      return Kind.ELAPSED;
    }
    String signs = pieces.stream().map(FormatGrammar::signOf).collect(joining());
    signs = FRACTION_OF_SECONDS.matcher(signs.replaceAll("am/pm|a/p", " ")).replaceAll("");
    if (signs.matches("(?s).*[#?@].*")) {
      return Kind.NUMBER;
    }
    // After a place for a digit, letters are a unit.
    String start = signs.replaceFirst("(?s)0.*", "");
    List<String> words = WORD.matcher(start).results().map(MatchResult::group).toList();
    List<String> codes = words.stream().filter(CODES.asMatchPredicate()).toList();
    boolean severalCodes = codes.stream().filter(it -> it.matches("[ymdhs]+")).count() > 1;
    if (start.length() < signs.length()) {
      if (!severalCodes && codes.stream().anyMatch(it -> it.length() > 3)) {
        // As SAS's MMDDYY10.
        return Kind.UNKNOWN;
      }
      // DM 0.00 is an amount, and yyyy-mm-dd 00:00 a date.
      return severalCodes && start.matches("(?s).*(yy|mm|dd).*")
          ? kindOf(codes, start)
          : Kind.NUMBER;
    } else if (words.isEmpty()) {
      return Kind.NUMBER;
    }
    boolean onlyCodes =
        !codes.isEmpty() && words.stream().allMatch(it -> codes.contains(it) || !isLatin(it));
    if (!onlyCodes && LOCAL_CODES.matcher(start).matches()) {
      return Kind.DATE;
    }
    return onlyCodes || severalCodes ? kindOf(codes, start) : Kind.UNKNOWN;
  }

  private static Kind kindOf(List<String> codes, String signs) {
    boolean ofADay = codes.stream().anyMatch(it -> it.matches(".*[yd].*|g*e+m*|b+"));
    return !ofADay && signs.matches("(?s).*[hs].*") ? Kind.TIME : Kind.DATE;
  }

  private static boolean isLatin(String word) {
    return word.matches("\\p{IsLatin}+");
  }

  /** Quoted text and the like only part the words. */
  private static String signOf(String piece) {
    if (NumberLayout.isGeneral(piece)) {
      return "#";
    }
    return piece.matches("(?s).") ? piece.toLowerCase(Locale.ROOT) : " ";
  }
}
