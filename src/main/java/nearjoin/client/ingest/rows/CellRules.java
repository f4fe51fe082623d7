package nearjoin.client.ingest.rows;

import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about spellings that could be read in two ways. Such cells are saved in a
 * spelling that can be read in only one.
 *
 * @param nulls the cells that mean "no value"
 * @param dateColumns those that hold dates; if none is named, any column may
 * @param decimalComma whether {@code 1.250} is 1250, and {@code 1,250} is 1.25
 * @param zerosStripped the columns in which {@code 06520} is {@code 6520}
 */
public record CellRules(
    List<String> nulls,
    @Nullable DateOrder dates,
    List<String> dateColumns,
    boolean decimalComma,
    List<String> zerosStripped) {
  public static final CellRules NONE = new CellRules(List.of(), null, List.of(), false, List.of());

  /** The years are those that tokens take for dates. A time may follow. */
  private static final Pattern YEAR_LAST =
      Pattern.compile(
          "([0-9]{1,2})([-/.])([0-9]{1,2})\\2((?:1[5-9]|2[01])[0-9]{2})([ T][0-9]{1,2}:.*)?");

  private static final Pattern AMOUNT =
      Pattern.compile(
          "([-+\\p{Sc} ]*)([0-9]+|[1-9][0-9]{0,2}(?:\\.[0-9]{3})+)(?:,([0-9]+))?([\\p{Sc}%\\h]*)");
  private static final Pattern PADDED = Pattern.compile("0+([0-9]+)");

  /** Which of a date's first two numbers is the day. */
  public enum DateOrder {
    DMY,
    MDY;

    /** Empty unless the cell is a real day in this order, with its year last. */
    public Optional<String> toIso(String cell) {
      Matcher date = YEAR_LAST.matcher(cell);
      if (!date.matches()) {
        return Optional.empty();
      }
      int day = Integer.parseInt(date.group(this == DMY ? 1 : 3));
      int month = Integer.parseInt(date.group(this == DMY ? 3 : 1));
      int year = Integer.parseInt(date.group(4));
      if (month < 1 || month > 12 || !YearMonth.of(year, month).isValidDay(day)) {
        return Optional.empty();
      }
      String time = date.group(5) == null ? "" : date.group(5);
      return Optional.of(YearMonth.of(year, month).atDay(day) + time);
    }
  }

  /** Those that hold in one column. */
  public CellRules in(String column) {
    boolean dated = dateColumns.isEmpty() || Columns.isAmong(column, dateColumns);
    return new CellRules(
        nulls,
        dated ? dates : null,
        dated ? dateColumns : List.of(),
        decimalComma,
        Columns.isAmong(column, zerosStripped) ? zerosStripped : List.of());
  }

  /** Of one column's rules, those that may change an id. */
  CellRules ofId() {
    return new CellRules(List.of(), null, List.of(), false, zerosStripped);
  }

  CellRules withoutDecimalComma() {
    return new CellRules(nulls, dates, dateColumns, false, zerosStripped);
  }

  /** Call it on one column's rules. Empty for no value. */
  String apply(String cell) {
    if (nulls.contains(cell)) {
      return "";
    }
    if (zerosStripped.isEmpty() && dates == null && !decimalComma) {
      return cell;
    }
    Matcher found = PADDED.matcher(cell);
    if (!zerosStripped.isEmpty() && found.matches()) {
      return found.group(1);
    }
    if (decimalComma && found.usePattern(AMOUNT).matches()) {
      String fraction = found.group(3) == null ? "" : "." + found.group(3);
      return found.group(1) + found.group(2).replace(".", "") + fraction + found.group(4);
    }
    return dates == null ? cell : dates.toIso(cell).orElse(cell);
  }
}
