package nearjoin.lab.workload;

import java.util.ArrayList;
import java.util.List;
import nearjoin.lab.workload.SyntheticRecord.Field;

/** What goes wrong when a record is typed or scanned again. Every word is equally at risk. */
final class Slips {
  private static final List<String> REMARKS =
      List.of(
          "sic",
          "formerly",
          "approx",
          "illegible",
          "amended",
          "copy",
          "refiled",
          "ditto",
          "aka",
          "see",
          "overleaf",
          "unverified");

  private Slips() {}

  /** A copy with one word respelt (mostly), left out or added. */
  static Draft any(Draft source, Dice dice) {
    var copy = new Draft(source);
    Field field = drawByWords(source.editableFields(), dice);
    List<String> words = new ArrayList<>(List.of(field.value().split(" ")));
    int at = dice.below(words.size());
    double draw = dice.unit();
    if (draw < 0.15 && words.size() > 1) {
      words.remove(at);
    } else if (draw > 0.85) {
      words.add(at, dice.pick(REMARKS));
    } else {
      words.set(at, respell(words.get(at), dice));
    }
    copy.edit(field.name(), _ -> String.join(" ", words));
    return copy;
  }

  static Draft several(Draft source, int count, Dice dice) {
    return count == 0 ? source : several(any(source, dice), count - 1, dice);
  }

  private static Field drawByWords(List<Field> fields, Dice dice) {
    int[] words =
        fields.stream()
            .mapToInt(field -> 1 + (int) field.value().chars().filter(c -> c == ' ').count())
            .toArray();
    return fields.get(Shares.of(words).draw(dice));
  }

  /** Changes one letter or digit for another. Every generated word has one. */
  static String respell(String word, Dice dice) {
    char[] letters = word.toCharArray();
    int at = dice.below(letters.length);
    while (!Character.isLetterOrDigit(letters[at])) {
      at = dice.below(letters.length);
    }
    letters[at] =
        Character.isDigit(letters[at])
            ? another('0', 10, letters[at], dice)
            : another(Character.isUpperCase(letters[at]) ? 'A' : 'a', 26, letters[at], dice);
    return new String(letters);
  }

  private static char another(char first, int count, char current, Dice dice) {
    return (char) (first + Math.floorMod(current - first + dice.between(1, count - 1), count));
  }
}
