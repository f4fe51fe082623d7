package nearjoin.client.ingest;

import java.util.List;
import java.util.Map;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/** Tells a changed record from the same row under other options. */
final class Novelty {
  private Novelty() {}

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
