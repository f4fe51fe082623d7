package nearjoin.records.rows;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.YearMonth;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about spellings that could be read in two ways. Such cells are saved in a
 * spelling that can be read in only one.
 *
 * @param nulls the cells that mean "no value"
 * @param dateColumns those that hold dates. In no other does {@code dates} change a cell
 * @param yearsFrom the first of the hundred years in which those of two digits lie
 * @param dotted what an {@link DatesInText.Undecided} find is
 * @param decimalComma whether {@code 1.250} is 1250, and {@code 1,250} is 1.25
 * @param zerosStripped the columns in which {@code 06520} is {@code 6520}
 * @param booleans the columns in which {@code t} is {@code true}
 * @param decimalColumns if any are named, {@code decimalComma} changes no other
 * @param numberLists the columns whose long lists of decimal numbers are no outlines
 */
public record CellRules(
    @JsonProperty("nulls") List<String> nulls,
    @JsonProperty("dates") @Nullable DateOrder dates,
    @JsonProperty("date_columns") List<String> dateColumns,
    @JsonProperty("years_from") @Nullable Integer yearsFrom,
    @JsonProperty("dotted") @Nullable Dotted dotted,
    @JsonProperty("decimal_comma") boolean decimalComma,
    @JsonProperty("strip_zeros") List<String> zerosStripped,
    @JsonProperty("booleans") List<String> booleans,
    @JsonProperty("decimal_columns") List<String> decimalColumns,
    @JsonProperty("number_lists") List<String> numberLists) {
  public static final CellRules NONE =
      new CellRules(
          List.of(), null, List.of(), null, null, false, List.of(), List.of(), List.of(),
          List.of());

  /** What exporters write for "no value". Only the user can say that it is meant so. */
  public static final Set<String> NULL_WORDS =
      Set.of(
          "NULL", "null", "(null)", "\\N", "NaN", "nan", "#N/A", "N/A", "n/a", "NA", "None",
          "#DIV/0!", "#VALUE!", "#REF!");

  /** For a message on a date that {@link #lacksCentury}. */
  public static final String CENTURY_ADVICE =
      "Say which hundred years are meant, as in --years-from 1950, or if it is no date, take the column out of --date-columns.";

  static final String MONTHS = "JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC";
  static final String REST_OF_MONTH = "(?:UARY|RUARY|CH|IL|E|Y|UST|T|TEMBER|OBER|EMBER)?";
  private static final String SEPARATOR = "([-/.]|\\. )";

  /** A pattern for the time that may follow a date in its cell. */
  public static final String TIME =
      "(?:,? +|T)[0-9]{1,2}(?::.*|\\.[0-9]{2}(?:[. ].*)?| ?[AaPp][Mm])";

  private static final Pattern SHORT_YEAR =
      Pattern.compile(
          "(?i)([0-9]{1,2}"
              + SEPARATOR
              + "[0-9]{1,2}\\2|[0-9]{1,2}([-/. ]?)(?<month>"
              + MONTHS
              + ")"
              + REST_OF_MONTH
              + "\\3)"
              + "['’]?(?<year>[0-9]{2})(?<time>("
              + TIME
              + ")?)");

  /** The years are those that tokens take for dates. A time may follow. */
  private static final Pattern YEAR_LAST =
      Pattern.compile(
          "([0-9]{1,2})" + SEPARATOR + "([0-9]{1,2})\\2((?:1[5-9]|2[01])[0-9]{2})(" + TIME + ")?");

  private static final Pattern MONTH_FIRST =
      Pattern.compile(
          "(?i)("
              + MONTHS
              + ")"
              + REST_OF_MONTH
              + "\\.?[-/ ]+([0-9]{1,2}),?[-/ ]'?([0-9]{2}|[0-9]{4})((?:"
              + TIME
              + ")?)");

  private static final Pattern NETWORK_ADDRESS =
      Pattern.compile("[0-9]{1,3}(\\.(1[0-9]|2[0-5])[0-9]){3}");

  /** For a message on a cell that may be a code, though it is grouped like an amount. */
  public static final String DECIMAL_ADVICE =
      "Name the columns that --decimal-comma is for with --decimal-columns.";

  private static final Pattern AMOUNT =
      Pattern.compile(
          "([-+\\p{Sc} ]*)([0-9]+|[1-9][0-9]{0,2}(?:\\.[0-9]{3})+)(?:,([0-9]+))?([\\p{Sc}%\\h]*)");
  private static final Pattern TRUTH = Pattern.compile("(?i)t|f|y|n|yes|no");
  private static final Pattern PADDED = Pattern.compile("0+([0-9]+)");

  public CellRules {
    nulls = orEmpty(nulls);
    dateColumns = orEmpty(dateColumns);
    zerosStripped = orEmpty(zerosStripped);
    booleans = orEmpty(booleans);
    decimalColumns = orEmpty(decimalColumns);
    numberLists = orEmpty(numberLists);
  }

  private static List<String> orEmpty(@Nullable List<String> names) {
    return names == null ? List.of() : List.copyOf(names);
  }

  /** What {@code 10.11.12} is, where its cell does not show it. */
  public enum Dotted {
    @JsonProperty("dates")
    DATES,
    @JsonProperty("times")
    TIMES
  }

  /** Which of a date's first two numbers is the day. */
  public enum DateOrder {
    @JsonProperty("dmy")
    DMY,
    @JsonProperty("mdy")
    MDY;

    /** Takes a date whose year has two digits. */
    public boolean isDayInSomeCentury(String date) {
      return toIso(withCentury(date, this, 2000)).isPresent();
    }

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
    return in(column, column, Columns.isAmong(column, dateColumns));
  }

  /** Likewise for a column that may be saved under another name, and answers to both. */
  CellRules in(String column, String savedAs, boolean dated) {
    return new CellRules(
        nulls,
        dated ? dates : null,
        dated ? dateColumns : List.of(),
        yearsFrom,
        dotted,
        decimalComma && (decimalColumns.isEmpty() || Columns.isAmong(savedAs, decimalColumns)),
        Columns.isAmong(column, zerosStripped) || Columns.isAmong(savedAs, zerosStripped)
            ? zerosStripped
            : List.of(),
        Columns.isAmong(column, booleans) || Columns.isAmong(savedAs, booleans)
            ? booleans
            : List.of(),
        decimalColumns,
        List.of());
  }

  /**
   * Those for a path within a column, whose own rules apply afterwards. A second decimal comma
   * would make 1250 of 1,250, so only the outermost name applies it.
   *
   * @param place gives the names of one value the same spelling
   */
  public CellRules at(String path, UnaryOperator<String> place) {
    UnaryOperator<String> prefix = name -> place.apply(name).toLowerCase(Locale.ROOT) + ".";
    Optional<String> outermost =
        decimalColumns.stream()
            .filter(name -> prefix.apply(path).startsWith(prefix.apply(name)))
            .min(Comparator.comparing(prefix).thenComparingInt(String::length));
    return outermost.equals(Optional.of(path)) ? in(path) : in(path).withoutDecimalComma();
  }

  /** Of one column's rules, those that may change an id. */
  CellRules ofId() {
    return new CellRules(
        List.of(),
        null,
        List.of(),
        null,
        null,
        false,
        zerosStripped,
        List.of(),
        List.of(),
        List.of());
  }

  public CellRules withoutDates() {
    return new CellRules(
        nulls,
        null,
        List.of(),
        null,
        null,
        decimalComma,
        zerosStripped,
        booleans,
        decimalColumns,
        numberLists);
  }

  public CellRules with(Dotted other) {
    return new CellRules(
        nulls,
        dates,
        dateColumns,
        yearsFrom,
        other,
        decimalComma,
        zerosStripped,
        booleans,
        decimalColumns,
        numberLists);
  }

  CellRules renamed(UnaryOperator<String> column) {
    UnaryOperator<List<String>> all = names -> names.stream().map(column).toList();
    return new CellRules(
        nulls,
        dates,
        all.apply(dateColumns),
        yearsFrom,
        dotted,
        decimalComma,
        all.apply(zerosStripped),
        all.apply(booleans),
        all.apply(decimalColumns),
        all.apply(numberLists));
  }

  CellRules withoutDecimalComma() {
    return new CellRules(
        nulls,
        dates,
        dateColumns,
        yearsFrom,
        dotted,
        false,
        zerosStripped,
        booleans,
        decimalColumns,
        numberLists);
  }

  /** As {@link #apply}, to each text within a value of JSON. */
  public Object applyWithin(Object value) {
    return value instanceof String cell ? apply(cell) : JsonText.withStrings(value, this::apply);
  }

  /** Call it on one column's rules. Empty for no value. */
  String apply(String cell) {
    if (nulls.contains(cell)) {
      return "";
    }
    if (!booleans.isEmpty() && TRUTH.matcher(cell).matches()) {
      return Boolean.toString("tTyY".indexOf(cell.charAt(0)) >= 0);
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
    return dates == null ? cell : withIsoDates(cell, dates);
  }

  private String withIsoDates(String cell, DateOrder order) {
    UnaryOperator<String> toIso = it -> order.toIso(withCentury(it)).orElse(it);
    // This comes first, since beside a respelt date an undecided find would pass for its time.
    String text = dotted == Dotted.DATES ? findsIn(cell).respelt(toIso) : cell;
    // As a whole, a cell can be a date in more spellings.
    text = new DatesInText(text).mayBeginWithDate() ? toIso.apply(text) : text;
    return new DatesInText(text).respelt(toIso);
  }

  private DatesInText findsIn(String cell) {
    DatesInText found = new DatesInText(cell);
    return dotted == Dotted.DATES ? found.decidedForDates() : found;
  }

  /** What may be dates in a cell: those within its text, or else the cell itself. */
  public List<String> datesIn(String cell) {
    DatesInText found = findsIn(cell);
    List<String> within = found.dates().stream().map(this::withCentury).toList();
    return within.isEmpty() && found.mayBeginWithDate() ? List.of(withCentury(cell)) : within;
  }

  /**
   * Whether {@link #apply} would make an amount of a network address, in a column that nobody
   * named.
   */
  boolean maySpoil(String cell) {
    return decimalComma && decimalColumns.isEmpty() && NETWORK_ADDRESS.matcher(cell).matches();
  }

  /** Whether the cell is a real day, in either order, with a year of two digits. */
  public static boolean lacksCentury(String cell) {
    String whole = withCentury(cell, DateOrder.DMY, 2000);
    return !whole.equals(inFigures(cell, DateOrder.DMY)) && isDateInEitherOrder(whole);
  }

  public static boolean isDateInEitherOrder(String cell) {
    return Stream.of(DateOrder.values()).anyMatch(order -> order.toIso(cell).isPresent());
  }

  /** The cell as written, or with four digits for its year if the user has said which. */
  public String withCentury(String cell) {
    if (dates == null) {
      return cell;
    }
    return yearsFrom == null ? inFigures(cell, dates) : withCentury(cell, dates, yearsFrom);
  }

  /** Respells a date that begins with its month's name. */
  private static String inFigures(String cell, DateOrder order) {
    Matcher date = MONTH_FIRST.matcher(cell);
    return date.matches()
        ? dayAndMonth(date.group(2), date.group(1), order) + date.group(3) + date.group(4)
        : cell;
  }

  private static String dayAndMonth(String day, String monthName, DateOrder order) {
    int month = MONTHS.indexOf(monthName.toUpperCase(Locale.ROOT)) / 4 + 1;
    return order == DateOrder.DMY ? day + "/" + month + "/" : month + "/" + day + "/";
  }

  private static String withCentury(String written, DateOrder order, int from) {
    String cell = inFigures(written, order);
    Matcher date = SHORT_YEAR.matcher(cell);
    if (!date.matches()) {
      return cell;
    }
    int year = from + Math.floorMod(Integer.parseInt(date.group("year")) - from, 100);
    String start = date.group(1);
    if (date.group("month") != null) {
      start = dayAndMonth(start.substring(0, date.start(3)), date.group("month"), order);
    }
    return start + year + date.group("time");
  }
}
