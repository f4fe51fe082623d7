package nearjoin.client.ingest.csv;

import static nearjoin.client.ingest.csv.Likeness.filledCells;
import static nearjoin.client.ingest.csv.Likeness.nearlyAll;

import java.lang.Character.UnicodeScript;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.IdRule;

/**
 * Refuses a first record that may be more of the header, such as its translation or its units.
 * Every office's file would have the same one, and they would all match. The sign is that it has no
 * number, and words where the rows below have digits, or only Latin letters where they have others.
 * Where ids are words too, the row must instead show that it is a record.
 */
final class SecondHeader {
  private static final int MOST_ROWS = 3;

  /** Random ids of this length may have no digit, but a column's name is seldom as long. */
  private static final int RANDOM_ID_CHARS = 16;

  /** What id columns and their types are called. */
  private static final Pattern NAME_OF_AN_ID =
      Pattern.compile(
          "(?iu)(.*[ _-])?(id|identifi(er|ant|cador)|key|code|no|nr|num|number|nummer|n[uú]m[eé]ro|ref|reference|kennung|schlüssel|clé|clave|código|codice|chiave|chave|sleutel|klucz|kod|номер|код|编号|番号|string|text|varchar|int|integer)\\.?");

  private SecondHeader() {}

  /** {@code top} has the file's first rows, under any delimiter. */
  static void refuse(CsvHeader header, List<CsvHeader> top, FileOptions options) {
    List<String> nulls = options.rows().cells().nulls();
    List<CsvHeader> rows =
        header.rowsBelow(top).stream()
            .filter(row -> header.fits(row.names()) && !Decoration.isRule(row.names()))
            .filter(row -> !header.isRepeatedBy(header.fitted(row.names())))
            .skip(options.csv().headerRows() - 1L)
            .toList();
    List<List<String>> cells =
        rows.stream()
            .map(row -> header.fitted(row.names()))
            .map(
                row ->
                    row.stream()
                        .map(
                            cell ->
                                nulls.contains(cell) || CellRules.NULL_WORDS.contains(cell)
                                    ? ""
                                    : cell)
                        .toList())
            .toList();
    for (int count = 1; count <= MOST_ROWS && 2 * count <= cells.size(); count++) {
      List<List<String>> below = cells.subList(count, cells.size());
      if (cells.subList(0, count).stream()
          .allMatch(row -> standsOut(row, header.names(), options.rows().id(), below))) {
        throw refusal(header, rows.getFirst().line(), options.csv().headerRows() + count);
      }
    }
    boolean stated =
        options.csv().headerLine() > 0 || options.csv().headerRows() > 1 || header.line() == 0;
    if (!stated
        && !cells.isEmpty()
        && mayBeEither(
            cells.getFirst(),
            header.names(),
            options.rows().id(),
            cells.subList(1, cells.size()))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Line %d has only words, as a header has. If the header goes on there, add --header-rows 2; if it is a record, --header-line %d."
              .formatted(rows.getFirst().line(), header.line()));
    }
  }

  /** A column that is called "id" would have such a word below it, or one spelt unlike the ids. */
  private static boolean mayBeEither(
      List<String> row, List<String> names, IdRule id, List<List<String>> below) {
    if (row.stream().anyMatch(Decoration::hasDigit)
        || below.stream().anyMatch(other -> Likeness.sharesAWord(row, other))) {
      return false;
    }
    return IntStream.range(0, names.size())
        .filter(at -> id.names(names.get(at)))
        .allMatch(
            at -> {
              List<String> ids = filledCells(below, at);
              return row.get(at).length() > 1
                  && (NAME_OF_AN_ID.matcher(names.get(at)).matches()
                      ? Likeness.isOnlyOneCapitalised(row.get(at), ids)
                      : !Likeness.isLetteredLike(row.get(at), ids));
            });
  }

  /** A year may name a column in each row of a header. */
  static boolean hasOwnNumber(List<String> row, List<String> names) {
    return row.stream().anyMatch(cell -> Decoration.isNumber(cell) && !names.contains(cell));
  }

  static boolean namesAnId(String cell) {
    return NAME_OF_AN_ID.matcher(cell).matches() && !Decoration.hasDigit(cell);
  }

  /** Official forms put 1, 2, 3 or (1), (2), (3) under their columns' names. */
  static boolean numbersTheColumns(List<String> row) {
    return row.size() > 2
        && IntStream.range(0, row.size())
            .allMatch(at -> row.get(at).replaceAll("[()]", "").equals(Integer.toString(at + 1)));
  }

  private static boolean standsOut(
      List<String> row, List<String> names, IdRule id, List<List<String>> below) {
    if (numbersTheColumns(row)) {
      return below.stream().flatMap(List::stream).anyMatch(cell -> !Decoration.hasDigit(cell));
    }
    List<Integer> key =
        IntStream.range(0, names.size()).filter(at -> id.names(names.get(at))).boxed().toList();
    if (hasOwnNumber(row, names)) {
      return key.stream()
          .anyMatch(
              at ->
                  namesAnId(row.get(at))
                      && nearlyAll(filledCells(below, at), Decoration::hasDigit));
    } else if (key.stream().anyMatch(at -> isLikeTheIds(row.get(at), filledCells(below, at)))) {
      return false;
    }
    boolean idIsAWord =
        !key.isEmpty()
            && key.stream()
                .allMatch(
                    at ->
                        !row.get(at).isEmpty()
                            && !Decoration.hasDigit(row.get(at))
                            && isAWordAbove(row.get(at), filledCells(below, at)));
    return idIsAWord
        || isInAnotherScript(row, names, below)
        || hasWordsAboveDigits(row, names, id, below);
  }

  private static boolean isAWordAbove(String id, List<String> others) {
    return nearlyAll(others, Decoration::hasDigit)
        || (NAME_OF_AN_ID.matcher(id).matches()
            && !Likeness.isLetteredLike(id, others)
            && others.stream().noneMatch(NAME_OF_AN_ID.asMatchPredicate()));
  }

  private static boolean isLikeTheIds(String id, List<String> others) {
    return Likeness.isNumberedLike(id, others)
        || (id.length() >= RANDOM_ID_CHARS
            && id.indexOf(' ') < 0
            && nearlyAll(others, other -> other.length() == id.length()));
  }

  private static boolean isInAnotherScript(
      List<String> row, List<String> names, List<List<String>> below) {
    return below.size() > 1
        && row.stream().noneMatch(Decoration::hasDigit)
        && CsvHeader.filled(row) > 1
        && !hasOtherScript(row)
        && hasOtherScript(names)
        && below.stream().allMatch(SecondHeader::hasOtherScript);
  }

  private static boolean hasOtherScript(List<String> cells) {
    return cells.stream()
        .flatMapToInt(String::codePoints)
        .anyMatch(it -> Character.isLetter(it) && UnicodeScript.of(it) != UnicodeScript.LATIN);
  }

  private static boolean hasWordsAboveDigits(
      List<String> row, List<String> names, IdRule id, List<List<String>> below) {
    Set<String> wordsAboveNumbers = new HashSet<>();
    boolean unlikeARecord = false;
    boolean likeARecord = below.stream().anyMatch(other -> Likeness.sharesAWord(row, other));
    for (int at = 0; at < row.size(); at++) {
      List<String> column = filledCells(below, at);
      if (names.get(at).isEmpty()
          || row.get(at).isEmpty()
          || !nearlyAll(column, Decoration::hasDigit)) {
        continue;
      }
      boolean numbers = nearlyAll(column, Decoration::isNumber);
      if (numbers) {
        wordsAboveNumbers.add(row.get(at));
      }
      if (numbers || !Decoration.hasDigit(row.get(at))) {
        // Among addresses, one without a number is common.
        unlikeARecord |= numbers || id.names(names.get(at)) || column.size() > 1;
      } else {
        likeARecord = true;
      }
    }
    // A record such as "A7,unknown,unknown" has an id like the others, and repeats its word.
    return wordsAboveNumbers.size() > 1 || (unlikeARecord && !likeARecord);
  }

  private static NearjoinException refusal(CsvHeader header, long line, int headerRows) {
    String remedy =
        header.line() == 0
            ? "If it is, add --header-line " + line
            : "If the header goes on there, add --header-rows %d; if line %d is a title, --header-line %d"
                .formatted(headerRows, header.line(), line);
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "Line %d looks like a header. %s; if it is a record, --all-rows.".formatted(line, remedy));
  }
}
