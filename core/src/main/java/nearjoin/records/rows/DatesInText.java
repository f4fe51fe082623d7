package nearjoin.records.rows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The dates within a text that have their year last. A find such as {@code 10.11.12} can be a time
 * too. It is a date if the text has no other, and a time if the text is a timestamp. Otherwise it
 * is <b>undecided</b>.
 */
public final class DatesInText {
  private static final String YEAR = "(?:1[5-9]|2[01])[0-9]{2}";
  private static final String MONTH =
      "(?:" + CellRules.MONTHS + ")" + CellRules.REST_OF_MONTH + "(?!\\p{L})";
  private static final String DAY = "(?<![0-9][.:])[0-9]{1,2}";
  private static final String LAST_YEAR = "(?:" + YEAR + "|[0-9]{2})(?![.,:]?[0-9])";

  /** It is no part of a longer code, an ISO date or a time, but may be either end of a range. */
  private static final Pattern FIND =
      Pattern.compile(
          "(?:(?<![\\w/.])(?<![0-9]:)(?<!\\p{L}-)(?<!\\b[0-9]{1,3}-)(?!(?<=[0-9]-)[0-9]{1,2}-)"
              + "|(?<=[0-9]\\G[-/]))"
              + "[0-9]{1,2}([-/.])[0-9]{1,2}\\1"
              + "(?:[0-9]{4}(?!-[0-9]{2}-[0-9]{2}(?![-0-9]))|[0-9]{2}(?!:[0-9]))"
              + "(?=(?:\\1[0-9]{1,2}\\1[0-9]{1,2}\\1[0-9]{4})?(?!\\w|\\1[0-9]))");

  /** A whole date in a spelling that is no find. */
  private static final Pattern OTHER_DATE =
      anyOf(
          YEAR + "[-/.]W?[0-9]{1,2}[-/.][0-9]{1,2}(?![0-9])",
          DAY + "(?:st|nd|rd|th)?[-/. ]{0,2}" + MONTH + "[-/., ]{0,2}" + LAST_YEAR,
          "[0-9]{1,2}\\. ?[0-9]{1,2}\\. " + LAST_YEAR,
          "\\b" + MONTH + "\\.?[-/ ][0-9]{1,2},? " + LAST_YEAR);

  /** Any word may be a month's name in some language, so {@code 12 page 34} is one of these. */
  private static final Pattern POSSIBLE_DATE =
      anyOf(
          YEAR + "(?:-[0-9]{3}|[0-9]{4}|年)(?![0-9])",
          DAY + "[-/. ]{0,2}\\p{L}{3,9}[-/. ]{0,2}" + LAST_YEAR,
          DAY + "(?:st|nd|rd|th|\\.)?[- ]?" + MONTH,
          "[0-9]{1,2}\\. ?[0-9]{1,2}\\.(?= )",
          "\\b" + MONTH + "\\.?[-/ ][0-9]{1,2}(?![.:]?[0-9])",
          "(?<=\\p{L}[.,]? )" + YEAR + "(?![-/.,]?[0-9])");

  private static final Pattern SHORT_WITH_DOTS = Pattern.compile("[0-9]+\\.[0-9]+\\.[0-9]{2}");

  private static final Pattern RANGE =
      Pattern.compile("(?i)[-–/]| (?:to|until|till|through|bis|tot|au|al) ");

  /** What has a time of its own is a date. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?:[01]?[0-9]|2[0-3]|24(?=.00.00))([-.])[0-5][0-9]\\1[0-5][0-9](?!,? +[0-9]{1,2}:)");

  private static final Pattern HOUR_BEFORE =
      Pattern.compile("(?i)(?<=\\b(?:at|um|ore|las|klo?|pukul)\\.? )");

  /** All that a timestamp may have between its date and its time. */
  private static final Pattern BEFORE_TIME =
      Pattern.compile("(?i),? +(?:(?:at|um|(?:alle )?ore|(?:a )?las|klo?|pukul)\\.? )?");

  private static final Pattern HOUR_AFTER =
      Pattern.compile(" (?:[AP]M|pm|[ap]\\.m|Uhr|UTC|GMT)\\b|[-+][0-9]{2}:[0-9]{2}");

  private static final Pattern FRACTION = Pattern.compile(",[0-9]{3}");

  private static final Pattern OTHER_SPACE = Pattern.compile("[\\h&&[^ ]]");

  private static final int FORM_CHARS = 6;

  private final String written;

  /** With plain spaces, and as long. */
  private final String text;

  private final List<MatchResult> dates = new ArrayList<>();
  private final List<MatchResult> undecided = new ArrayList<>();

  /**
   * A find that may be a date or a time.
   *
   * @param form the text just before it, or else just after it, with each number as one 0
   */
  public record Undecided(String text, String form) {}

  public DatesInText(String written) {
    this.written = written;
    text = OTHER_SPACE.matcher(written).replaceAll(" ");
    List<MatchResult> finds = FIND.matcher(text).results().toList();
    if (finds.stream().anyMatch(this::hasShapeOfTime)) {
      tellFromTimes(finds);
    } else {
      dates.addAll(finds);
    }
  }

  /** Also those whose numbers are those of no day. */
  public List<Undecided> undecided() {
    return undecided.stream().map(it -> new Undecided(it.group(), formOf(it))).toList();
  }

  /** The forms of the finds that can be no time. See {@link Undecided}. */
  public List<String> formsOfSureDates() {
    return dates.stream().filter(it -> !hasShapeOfTime(it)).map(this::formOf).toList();
  }

  /** Takes each undecided find for a date. */
  DatesInText decidedForDates() {
    dates.addAll(undecided);
    dates.sort(Comparator.comparingInt(MatchResult::start));
    undecided.clear();
    return this;
  }

  List<String> dates() {
    return dates.stream().map(MatchResult::group).toList();
  }

  /** Whether the text's beginning may be read as a date, in this spelling or another. */
  boolean mayBeginWithDate() {
    return !FIND.matcher(text).lookingAt() || (!dates.isEmpty() && dates.getFirst().start() == 0);
  }

  String respelt(UnaryOperator<String> respell) {
    StringBuilder result = new StringBuilder();
    int done = 0;
    for (MatchResult date : dates) {
      result.append(written, done, date.start()).append(respell.apply(date.group()));
      done = date.end();
    }
    return result.append(written, done, written.length()).toString();
  }

  private void tellFromTimes(List<MatchResult> finds) {
    NavigableMap<Integer, String> datesByEnd = new TreeMap<>();
    OTHER_DATE.matcher(text).results().forEach(it -> datesByEnd.put(it.end(), it.group()));
    Set<Integer> endsOfDays = new HashSet<>(datesByEnd.keySet());
    POSSIBLE_DATE.matcher(text).results().forEach(it -> endsOfDays.add(it.end()));
    boolean dated = !endsOfDays.isEmpty();
    finds.forEach(it -> endsOfDays.add(it.end()));
    List<List<MatchResult>> ranges = ranges(finds);
    dated |= !ranges.stream().allMatch(range -> mayBeTimes(range, endsOfDays));
    for (List<MatchResult> range : ranges) {
      MatchResult first = range.getFirst();
      boolean mayBeTimes = mayBeTimes(range, endsOfDays);
      if (mayBeTimes
          && (isAt(HOUR_AFTER, range.getLast().end()) || endsTimestamp(first, datesByEnd))) {
        continue;
      }
      if (mayBeTimes
          && (dated || followsDay(first, endsOfDays) || isAt(HOUR_BEFORE, first.start()))) {
        undecided.addAll(range);
      } else {
        dates.addAll(range);
        datesByEnd.put(range.getLast().end(), range.getLast().group());
        dated = true;
      }
    }
  }

  /** Two finds that are spelt alike, with no word between them, may be a list of dates. */
  private boolean endsTimestamp(MatchResult find, NavigableMap<Integer, String> datesByEnd) {
    Map.Entry<Integer, String> date = datesByEnd.floorEntry(find.start());
    if (date == null || !BEFORE_TIME.matcher(text).region(date.getKey(), find.start()).matches()) {
      return false;
    }
    String mark = Pattern.quote(find.group(1));
    return isAt(HOUR_BEFORE, find.start())
        || isAt(FRACTION, find.end())
        || !date.getValue().matches("[0-9]{1,2}(" + mark + "[0-9]{1,2}){2}");
  }

  private String formOf(MatchResult find) {
    if (find.start() == 0) {
      String after = text.substring(find.end(), Math.min(text.length(), find.end() + 3));
      return "\n" + after.replaceAll("[0-9].*", "0");
    }
    String before = text.substring(Math.max(0, find.start() - 4 * FORM_CHARS), find.start());
    String form = before.replaceAll("[0-9]+", "0");
    return form.substring(Math.max(0, form.length() - FORM_CHARS));
  }

  private static Pattern anyOf(String... spellings) {
    return Pattern.compile("(?i)(?<![0-9])(?:" + String.join("|", spellings) + ")");
  }

  /** The ends of a range are both dates or both times. Any other find is a range of its own. */
  private List<List<MatchResult>> ranges(List<MatchResult> finds) {
    List<List<MatchResult>> ranges = new ArrayList<>();
    for (MatchResult find : finds) {
      if (ranges.isEmpty() || !isRange(ranges.getLast().getLast(), find)) {
        ranges.add(new ArrayList<>());
      }
      ranges.getLast().add(find);
    }
    return ranges;
  }

  private boolean isRange(MatchResult from, MatchResult to) {
    return SHORT_WITH_DOTS.matcher(from.group()).matches()
        && SHORT_WITH_DOTS.matcher(to.group()).matches()
        && RANGE.matcher(text).region(from.end(), to.start()).matches();
  }

  /** A time has dashes only just after its day. */
  private boolean mayBeTimes(List<MatchResult> range, Set<Integer> endsOfDays) {
    return range.stream()
        .allMatch(
            it -> hasShapeOfTime(it) && (it.group(1).equals(".") || followsDay(it, endsOfDays)));
  }

  private boolean hasShapeOfTime(MatchResult find) {
    return find.end() - find.end(1) == "11.12".length() && isAt(TIME, find.start());
  }

  private boolean followsDay(MatchResult find, Set<Integer> endsOfDays) {
    int at = find.start();
    while (text.startsWith(" ", at - 1)) {
      at--;
    }
    return at < find.start() && endsOfDays.contains(text.startsWith(",", at - 1) ? at - 1 : at);
  }

  private boolean isAt(Pattern pattern, int at) {
    return pattern.matcher(text).region(at, text.length()).useTransparentBounds(true).lookingAt();
  }
}
