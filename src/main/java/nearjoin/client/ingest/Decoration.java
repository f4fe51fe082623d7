package nearjoin.client.ingest;

import java.util.List;
import java.util.regex.Pattern;

/** Tells the rows that an export puts around its records. */
final class Decoration {
  private static final Pattern RULE = Pattern.compile("[-=_+| ]*");
  private static final Pattern LABEL =
      Pattern.compile(
          "(?iu)((grand |sub-?)?(totals?|sum)|summe|gesamt|合計|總計|总计|(rows?|records?) ?count|count)( ?:.*)?"
              + "|(total|number of) (rows|records)\\b.*|[\\p{L} .]+:");
  private static final Pattern REMARK =
      Pattern.compile(
          "(?i)\\(?[0-9,]+ (rows?|records?)\\b.*|[-*= ]*(end of|page [0-9]|completion time"
              + "|(report )?(exported|generated|printed|created)|source:).*");

  private Decoration() {}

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

  /** Whether the row is a count or a total, provided that no record follows it. */
  static boolean mayBeFooter(List<String> cells, int width, int idColumn) {
    if (cells.size() == width && !cells.get(idColumn).isEmpty()) {
      String id = cells.get(idColumn);
      boolean alone =
          width > 1
              && id.contains(" ")
              && cells.stream().filter(cell -> !cell.isEmpty()).count() == 1;
      return (Character.isLetter(id.charAt(0)) && LABEL.matcher(id).matches())
          || (alone && REMARK.matcher(id).matches());
    }
    String first = cells.stream().filter(cell -> !cell.isEmpty()).findFirst().orElse("");
    return LABEL.matcher(first).matches() || REMARK.matcher(first).matches();
  }
}
