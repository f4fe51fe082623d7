package nearjoin.client.ingest.workbook;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cell's number format (ECMA-376, 18.8.31), which alone shows that a number is a date or a code
 * with leading zeros. It is heeded where it adds to the value, and never where it rounds or depends
 * on the reader's country. This class chooses among its sections.
 */
final class CellFormat {
  private static final Pattern PIECE =
      Pattern.compile("(?is)\"[^\"]*\"|\\[[^\\]]*\\]|[\\\\_*].|General|Standard|E[-+](?=[0#])|.");
  private static final Pattern CONDITION =
      Pattern.compile("\\[([<>=]{1,2}) *([-+]?[0-9]*\\.?[0-9]+([eE][-+]?[0-9]{1,3})?) *\\]");

  /** A fourth section is for text. */
  private static final int MOST_SECTIONS = 3;

  private final List<FormatSection> sections = new ArrayList<>();
  private final Map<Integer, Predicate<BigDecimal>> conditions = new HashMap<>();
  private final FormatSection general;

  CellFormat(String code, DateSystem dates) {
    general = new FormatSection(List.of("General"), dates);
    List<String> pieces = new ArrayList<>();
    for (Matcher piece = PIECE.matcher(code + " ;");
        sections.size() < MOST_SECTIONS && piece.find(); ) {
      Matcher condition = CONDITION.matcher(piece.group());
      if (piece.group().equals(";")) {
        sections.add(new FormatSection(List.copyOf(pieces), dates));
        pieces.clear();
      } else if (condition.matches()) {
        String relations = condition.group(1);
        var limit = new BigDecimal(condition.group(2));
        conditions.put(
            sections.size(),
            it -> relations.indexOf("<=>".charAt(Integer.signum(it.compareTo(limit)) + 1)) >= 0);
      } else {
        pieces.add(piece.group());
      }
    }
  }

  /** A code that reads as the format does which a workbook need not define (18.8.30). */
  static String builtIn(int id) {
    return switch (id) {
      case 2, 4, 7, 8, 39, 40, 43, 44, 60, 62 -> "0.00";
      case 9, 67 -> "0%";
      case 10, 68 -> "0.00%";
      case 18, 19, 20, 21, 32, 33, 45, 47, 75, 76, 78, 80 -> "h:mm";
      case 46, 79 -> "[h]:mm";
      default ->
          (id >= 14 && id <= 22)
                  || (id >= 27 && id <= 36)
                  || (id >= 50 && id <= 58)
                  || (id >= 71 && id <= 81)
              ? "yyyy-mm-dd"
              : "General";
    };
  }

  /** False if only words that may name a date say what its numbers are. */
  boolean isKnown() {
    return sections.stream().anyMatch(it -> it.showsValue() && !it.isUnknown())
        || sections.stream().noneMatch(FormatSection::isUnknown);
  }

  /** Throws as {@link DateSystem#textOf} does. */
  String textOf(BigDecimal stored) {
    FormatSection section = sectionFor(stored);
    if (!section.showsValue()
        && stored.signum() == 0
        && sections.stream().anyMatch(FormatSection::isDate)) {
      // Such a format hides day 0, which a formula gives for an empty cell.
      return "";
    }
    FormatSection unsigned =
        conditions.isEmpty() ? sections.getFirst() : sectionFor(BigDecimal.ZERO);
    if (unsigned.label().isEmpty()) {
      // Without conditions, a bare number's later sections only dress up a minus or a zero.
      return (conditions.isEmpty() ? unsigned : section).textOf(stored);
    }
    if (stored.signum() == 0 && showsADashForZero(section, unsigned)) {
      return unsigned.textOf(stored);
    }
    // Text of its own, such as Cr beside Dr, stands for the minus. A colour would be lost.
    boolean showsSign =
        !section.label().isEmpty()
            && !section.label().replace("+", "").equals(unsigned.label().replace("+", ""));
    return section.textOf(showsSign ? stored.abs() : stored);
  }

  /** As accounting formats do. That dash is neither a minus nor a part of a code. */
  private static boolean showsADashForZero(FormatSection section, FormatSection unsigned) {
    String rest = section.label().replaceFirst("\\p{Pd}", "");
    return !rest.equals(section.label()) && (rest.isEmpty() || rest.equals(unsigned.label()));
  }

  private FormatSection sectionFor(BigDecimal value) {
    for (int at = 0; at < sections.size(); at++) {
      Predicate<BigDecimal> condition = conditions.get(at);
      if (condition == null ? appliesBySign(at, value.signum()) : condition.test(value)) {
        return sections.get(at);
      }
    }
    return general;
  }

  private boolean appliesBySign(int section, int sign) {
    return section == sections.size() - 1
        || (section == 0 ? sign > 0 || (sign == 0 && sections.size() == 2) : sign < 0);
  }
}
