package nearjoin.client.ingest.csv;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import nearjoin.records.rows.Columns;

/** Tells the rows that an export puts around its records, and those that could be either. */
final class Decoration {
  private static final Pattern RULE = Pattern.compile("[-=_+| ]*");
  private static final Pattern SUBTOTAL =
      Pattern.compile("(?iu)(sub[- ]?totals?|zwischensumme|小計|小计)( ?:.*)?");
  private static final Pattern TOTAL =
      Pattern.compile(
          "(?iu)((grand )?totals?|grand sum|summe|(ins)?gesamt|gesamt(summe|ergebnis)|合計|總計|总计|(rows?|records?) ?count"
              + "|(total|number of) (rows|records))( ?:.*)?|(sum|count) ?:.*|[\\p{L} .]+:");

  /** These may be names too. */
  private static final Pattern TOTAL_OR_NAME =
      Pattern.compile("(?i)sum|count|(sub-?)?totals? .*|.* (sub-?)?totals?");

  private static final Pattern REMARK =
      Pattern.compile(
          "(?i)[-*=( ]*([0-9,]+ (rows?|records?)(\\(s\\))?( (affected|selected|returned|found|exported|in set\\b.*))?"
              + "|(total|number of) (rows|records)\\b.*|end of (the )?(report|file|data|list|export|table)"
              + "|page [0-9]+( ?(of|/) ?[0-9]+)?|(completion time|source):.*"
              + "|(report )?(exported|generated|printed|created)(:| (on|at|by|from|with|today)\\b| [0-9]).*)[-*=). ]*");

  /** What a row below the header is. */
  enum Kind {
    RECORD,
    RULE,
    REPEATED_HEADER,
    OTHER_HEADER,
    /** A count, a total or a remark. It holds no words but its label. */
    FOOTER,
    /** It may as well be a record or a total, wherever it stands. */
    UNCLEAR,
    /** It is labelled as a total, but has other words too. Between records it is a record. */
    UNCLEAR_IF_LAST
  }

  private final List<String> names;
  private final Set<String> knownNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Columns columns;
  private final boolean allRows;

  Decoration(List<String> names, Columns columns, boolean allRows) {
    this.names = names;
    this.columns = columns;
    this.allRows = allRows;
    names.stream().filter(name -> !name.isEmpty()).forEach(knownNames::add);
  }

  /** A number, an amount or a date: no column would be named so, and no person. */
  static boolean isFigure(String cell) {
    return !cell.isEmpty() && cell.codePoints().noneMatch(Character::isLetter);
  }

  static boolean isNumber(String cell) {
    return isFigure(cell) && hasDigit(cell);
  }

  static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  Kind of(List<String> cells) {
    boolean fullWidth = cells.size() == names.size();
    if (fullWidth && allRows) {
      return cells.equals(names) ? Kind.REPEATED_HEADER : Kind.RECORD;
    }
    if (isRule(cells)) {
      return Kind.RULE;
    }
    String id = fullWidth ? cells.get(columns.firstOfKey()) : "";
    if (fullWidth && (knownNames.contains(id) || id.chars().noneMatch(Character::isDigit))) {
      Kind header = asHeader(cells);
      if (header != Kind.RECORD) {
        return header;
      }
    }
    Kind byId = id.isEmpty() ? Kind.RECORD : asTotal(id, cells, true);
    String first = cells.stream().filter(cell -> !cell.isEmpty()).findFirst().orElse("");
    if (byId != Kind.RECORD || first.equals(id)) {
      return byId;
    }
    Kind byFirst = asTotal(first, cells, fullWidth && !hasNoId(cells));
    if (id.isEmpty() && fullWidth && columns.key().isEmpty() && hasOnlyFigures(cells)) {
      // Where rows are numbered, a total needs no label to pass for a record.
      return Kind.UNCLEAR_IF_LAST;
    }
    if (id.isEmpty()) {
      return !fullWidth && byFirst == Kind.UNCLEAR_IF_LAST ? Kind.FOOTER : byFirst;
    }
    // The figure in the id's column may be an id, or a count.
    return byFirst == Kind.FOOTER ? Kind.UNCLEAR_IF_LAST : Kind.RECORD;
  }

  /** A line drawn under the header or above the totals. */
  static boolean isRule(List<String> cells) {
    for (String cell : cells) {
      if (!cell.isEmpty()
          && (Character.isLetterOrDigit(cell.charAt(0)) || !RULE.matcher(cell).matches())) {
        return false;
      }
    }
    return cells.stream().anyMatch(cell -> cell.length() > 1);
  }

  private Kind asHeader(List<String> cells) {
    int inPlace = 0;
    int named = 0;
    boolean namesKey = false;
    for (int at = 0; at < cells.size(); at++) {
      String cell = cells.get(at);
      inPlace += cell.equalsIgnoreCase(names.get(at)) ? 1 : 0;
      if (knownNames.contains(cell)) {
        named++;
        namesKey |= columns.key().stream().map(names::get).anyMatch(cell::equalsIgnoreCase);
      }
    }
    if (inPlace == names.size()) {
      return Kind.REPEATED_HEADER;
    }
    boolean wordsOnly = named > 0 && cells.stream().noneMatch(Decoration::isFigure);
    return named > 1 || (wordsOnly && (namesKey || columns.key().isEmpty()))
        ? Kind.OTHER_HEADER
        : Kind.RECORD;
  }

  private static boolean hasOnlyFigures(List<String> cells) {
    return cells.stream().allMatch(cell -> cell.isEmpty() || isFigure(cell));
  }

  private boolean hasNoId(List<String> cells) {
    return !columns.key().isEmpty() && columns.key().stream().map(cells::get).allMatch(""::equals);
  }

  private static Kind asTotal(String label, List<String> cells, boolean couldBeRecord) {
    // Most ids are spared the patterns, which take no digit in a label without a space or a colon.
    if (label.indexOf(' ') < 0 && label.indexOf(':') < 0 && hasDigit(label)) {
      return Kind.RECORD;
    }
    boolean remark = REMARK.matcher(label).matches();
    boolean subtotal = SUBTOTAL.matcher(label).matches();
    boolean total = remark || subtotal || TOTAL.matcher(label).matches();
    if (!total && !TOTAL_OR_NAME.matcher(label).matches()) {
      return Kind.RECORD;
    }
    List<String> others = cells.stream().filter(it -> !it.isEmpty() && !it.equals(label)).toList();
    boolean figuresOnly = hasOnlyFigures(others);
    if (!total) {
      return !figuresOnly ? Kind.RECORD : couldBeRecord ? Kind.UNCLEAR : Kind.FOOTER;
    }
    if (figuresOnly && !(remark && couldBeRecord && !others.isEmpty())) {
      return Kind.FOOTER;
    }
    return subtotal ? Kind.UNCLEAR : Kind.UNCLEAR_IF_LAST;
  }
}
