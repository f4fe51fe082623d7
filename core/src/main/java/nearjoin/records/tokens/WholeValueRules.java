package nearjoin.records.tokens;

import nearjoin.records.spelling.TextShapes;
import nearjoin.records.spelling.TimeSpelling;
import nearjoin.records.spelling.ValueSpelling;

/**
 * A glance at a plain ASCII value, for the rules that read a value as a whole: JSON in a cell, and
 * those of {@link ValueSpelling}. It must pass every value that they would change, so a new rule
 * needs a line here.
 */
final class WholeValueRules {
  private WholeValueRules() {}

  static boolean mayApply(byte[] text, int start, int end) {
    int from = start;
    int to = end;
    while (from < to && text[from] == ' ') {
      from++;
    }
    while (from < to && text[to - 1] == ' ') {
      to--;
    }
    if (from == to) {
      return false;
    }
    int first = text[from] | ' ';
    int last = text[to - 1] | ' ';
    int length = to - from;
    if (last == ')' || last == '>' || last == '}') {
      return true;
    } else if ((first < 'a' || first > 'z') && mayBeFigure(text, from, to)) {
      return true;
    } else if (length <= 5) {
      return (first == 't' || first == 'f') && (length == 1 || last == 'e');
    }
    boolean endsInEmpty = (text[to - 3] | ' ') == 'p' && last == 'y';
    boolean endsInYear = last <= '9' && text[to - 5] == ' ' && length <= TimeSpelling.LONGEST_DATE;
    return endsInEmpty
        || endsInYear
        || (length >= TextShapes.SHORTEST_BINARY && mayBeBinary(text, from));
  }

  /** Timestamps, corners, exponents, grouped numbers and bare fractions. */
  private static boolean mayBeFigure(byte[] text, int from, int to) {
    boolean split = text[from] == '.' || (text[from] < '0' && text[from + 1] == '.');
    boolean letters = false;
    int points = 0;
    for (int at = from; at < to; at++) {
      int c = text[at];
      if (c > '9' || c == ' ' || c == '\'') {
        if (c == ':') {
          return true;
        }
        split = true;
        letters |= (c | ' ') != 'e' && (c | ' ') >= 'a' && (c | ' ') <= 'z';
        if (letters && at > from + TimeSpelling.LAST_COLON) {
          break;
        }
      }
      points += c == '.' ? 1 : 0;
    }
    return !letters && (split || points >= TextShapes.CORNERS_NUMBERS);
  }

  private static boolean mayBeBinary(byte[] text, int from) {
    int to = from + TextShapes.SHORTEST_BINARY;
    return JsonBytes.indexOf((byte) ' ', text, from, to) == to;
  }
}
