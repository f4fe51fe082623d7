package nearjoin.client.ingest.guards;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/** Tells a changed record from the same row under other options, or as release 0.4.0 read it. */
final class Novelty {
  /** Release 0.4.0 left out up to so many last rows of a table, if they looked like footers. */
  static final int MAX_FOOTERS = 5;

  /** Each such row had a cell with one of these. */
  private static final Pattern OF_A_FOOTER =
      Pattern.compile(
          "(?iu)total|sum|gesamt|合計|總計|总计|count\\b|(rows?|records?)\\b|:(\\W|$)|end of|page [0-9]"
              + "|completion time|exported|generated|printed|created|source:");

  private Novelty() {}

  static boolean mayHaveBeenAFooter(ValidRecord record) {
    return OF_A_FOOTER.matcher(record.id()).find()
        || Fields.valuesByField(record.fields()).values().stream()
            .flatMap(List::stream)
            .anyMatch(value -> OF_A_FOOTER.matcher(value).find());
  }

  /**
   * Options add and drop whole values, decode other characters, and move the digits of dates and
   * amounts. None changes which ASCII letters and nonzero digits a value has, escapes aside.
   */
  static boolean differsBeyondOptions(ValidRecord held, ValidRecord next) {
    Map<String, List<String>> before = Fields.valuesByField(held.fields());
    return Fields.valuesByField(next.fields()).entrySet().stream()
        .anyMatch(
            field -> {
              List<String> old = before.getOrDefault(field.getKey(), List.of());
              String one = String.join("", old);
              String other = String.join("", field.getValue());
              return old.size() == field.getValue().size()
                  && !(one + other).contains("\\")
                  && !substanceOf(one).equals(substanceOf(other));
            });
  }

  private static List<Integer> substanceOf(String text) {
    return text.chars()
        .filter(letter -> letter < 0x80 && letter != '0' && Character.isLetterOrDigit(letter))
        .sorted()
        .boxed()
        .toList();
  }
}
