package nearjoin.client.ingest;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about spellings that could be read in two ways. Such cells are saved in a
 * spelling that can be read in only one.
 *
 * @param nulls the cells that mean "no value"
 * @param decimalComma whether {@code 1.250} is 1250, and {@code 1,250} is 1.25
 * @param zerosStripped the columns in which {@code 06520} is {@code 6520}
 */
public record CellRules(
    List<String> nulls,
    @Nullable DateOrder dates,
    boolean decimalComma,
    List<String> zerosStripped) {
  public static final CellRules NONE = new CellRules(List.of(), null, false, List.of());

  /** A cell that is a date with its year last, perhaps with a time. */
  static final Pattern YEAR_LAST =
      Pattern.compile("([0-9]{1,2})([-/.])([0-9]{1,2})\\2([0-9]{4})([ T][0-9]{1,2}:.*)?");

  private static final Pattern AMOUNT =
      Pattern.compile(
          "([-+\\p{Sc} ]*)([0-9]+|[1-9][0-9]{0,2}(?:\\.[0-9]{3})+)(?:,([0-9]+))?([\\p{Sc}%\\h]*)");
  private static final Pattern PADDED = Pattern.compile("0+([0-9]+)");

  /** Which of a date's first two numbers is the day. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** Empty for no value. */
  String apply(String cell, boolean stripZeros) {
    if (nulls.contains(cell)) {
      return "";
    }
    if (!stripZeros && dates == null && !decimalComma) {
      return cell;
    }
    Matcher found = PADDED.matcher(cell);
    if (stripZeros && found.matches()) {
      return found.group(1);
    }
    if (dates != null && found.usePattern(YEAR_LAST).matches()) {
      return isoDate(found);
    }
    if (decimalComma && found.usePattern(AMOUNT).matches()) {
      String fraction = found.group(3) == null ? "" : "." + found.group(3);
      return found.group(1) + found.group(2).replace(".", "") + fraction + found.group(4);
    }
    return cell;
  }

  private String isoDate(Matcher date) {
    int day = Integer.parseInt(date.group(dates == DateOrder.DMY ? 1 : 3));
    int month = Integer.parseInt(date.group(dates == DateOrder.DMY ? 3 : 1));
    if (month < 1 || month > 12 || day < 1 || day > 31) {
      return date.group();
    }
    String time = date.group(5) == null ? "" : date.group(5);
    return date.group(4) + (month < 10 ? "-0" : "-") + month + (day < 10 ? "-0" : "-") + day + time;
  }
}
