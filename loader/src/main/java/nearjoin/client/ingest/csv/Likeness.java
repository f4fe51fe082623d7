package nearjoin.client.ingest.csv;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compares a row that may be a header with the rows below it, which are as wide. */
final class Likeness {
  private static final Pattern DIGITS = Pattern.compile("\\p{Nd}+");
  private static final Pattern CAPITALISED = Pattern.compile("^\\p{Lu}\\p{Ll}");

  private Likeness() {}

  /** Whether one of the others differs from the cell only in its numbers, as P7 from P12. */
  static boolean isNumberedLike(String cell, List<String> others) {
    String form = DIGITS.matcher(cell).replaceAll("0");
    return Decoration.hasDigit(cell)
        && others.stream().anyMatch(other -> DIGITS.matcher(other).replaceAll("0").equals(form));
  }

  /** Whether it and the others are codes of as many capitals, as NO, SE and DK are. */
  static boolean isLetteredLike(String cell, List<String> others) {
    Predicate<String> isCode =
        it -> it.length() == cell.length() && it.chars().allMatch(Character::isUpperCase);
    return isCode.test(cell) && nearlyAll(others, isCode);
  }

  /** Whether it is spelt as a heading is, and none of several others. */
  static boolean isOnlyOneCapitalised(String cell, List<String> others) {
    Predicate<String> capitalised = CAPITALISED.asPredicate();
    return capitalised.test(cell) && others.size() > 1 && others.stream().noneMatch(capitalised);
  }

  /** Records share values, as their town. A header shares none with them, unless it is repeated. */
  static boolean sharesAWord(List<String> row, List<String> other) {
    return !row.equals(other)
        && IntStream.range(0, row.size())
            .anyMatch(
                at ->
                    row.get(at).equals(other.get(at))
                        && !row.get(at).isEmpty()
                        && !Decoration.isFigure(row.get(at)));
  }

  static List<String> filledCells(List<List<String>> rows, int column) {
    return rows.stream().map(row -> row.get(column)).filter(cell -> !cell.isEmpty()).toList();
  }

  static boolean nearlyAll(List<String> cells, Predicate<String> test) {
    return !cells.isEmpty() && 5 * cells.stream().filter(test).count() >= 4L * cells.size();
  }
}
