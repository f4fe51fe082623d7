package nearjoin.lab.workload;

import java.util.List;
import java.util.regex.Pattern;

/** The standard text of one kind of record: one of 8 forms, and up to two of 40 clauses. */
record Boilerplate(List<String> forms, List<String> clauses) {
  private static final Pattern LONG_WORD = Pattern.compile("(\\p{L}{5})\\p{L}+");

  /** Abbreviated text keeps nearly all its tokens in fewer bytes. */
  static Boilerplate of(String kind, boolean abbreviated) {
    return new Boilerplate(
        load(kind + "-forms.txt", abbreviated), load(kind + "-clauses.txt", abbreviated));
  }

  String draw(Dice dice) {
    var text = new StringBuilder(forms.get(dice.zipf(forms.size(), 1)));
    for (int left = dice.between(0, 2); left > 0; left--) {
      text.append(' ').append(clauses.get(dice.zipf(clauses.size(), 3)));
    }
    return text.toString();
  }

  private static List<String> load(String name, boolean abbreviated) {
    return Resources.lines(name).stream()
        .map(line -> abbreviated ? LONG_WORD.matcher(line).replaceAll("$1") : line)
        .toList();
  }
}
