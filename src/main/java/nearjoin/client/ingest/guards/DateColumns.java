package nearjoin.client.ingest.guards;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.client.ingest.rows.CellRules;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * Finds fields in which {@code --dates} rewrote some values, and left others that look alike. They
 * hold numbers such as a parcel's, or dates in the other order, so the rewritten ones are wrong.
 * Also finds dates that it had to leave, for lack of their century.
 */
public final class DateColumns {
  /** Three numbers, which may have letters or a fourth part, as in {@code 10-12-045A}. */
  static final Pattern LIKE_A_DATE =
      Pattern.compile(
          "[0-9]\\p{Alnum}*+([-/.])[0-9]\\p{Alnum}*+\\1\\p{Alnum}+([-/.]\\p{Alnum}+)?("
              + CellRules.TIME
              + ")?");

  static final Pattern YEAR_FIRST =
      Pattern.compile("(1[5-9]|2[01])[0-9]{2}([-/.])[0-9]{1,2}\\2[0-9]{1,2}([ T,].*)?");

  private record Seen(long line, String value) {}

  private final CellRules rules;
  private final String unit;
  private final Map<String, Seen> dates = new HashMap<>();
  private final Map<String, Seen> others = new HashMap<>();
  private final Set<String> lackingCentury = new HashSet<>();

  /** {@code unit} is what the numbers of records count: lines or rows. */
  public DateColumns(CellRules rules, String unit) {
    this.unit = unit;
    this.rules = rules;
  }

  /** Takes a record as it would be saved, and returns a fault once for each such field. */
  public Stream<String> add(ValidRecord record, long line) {
    Stream.Builder<String> faults = Stream.builder();
    if (rules.dates() != null) {
      Fields.valuesByField(record.fields())
          .forEach(
              (field, values) ->
                  values.forEach(value -> add(field, new Seen(line, value)).ifPresent(faults)));
    }
    return faults.build();
  }

  private Optional<String> add(String field, Seen seen) {
    if (rules.yearsFrom() == null && CellRules.lacksCentury(seen.value) && isDated(field)) {
      return Optional.of(
              "'%s' on %s %d is %s, with a year of two digits. %s"
                  .formatted(field, unit, seen.line, seen.value, CellRules.CENTURY_ADVICE))
          .filter(_ -> lackingCentury.add(field));
    }
    if (!isDated(field)
        || !(LIKE_A_DATE.matcher(seen.value).matches() || isDateInEitherOrder(seen.value))) {
      return Optional.empty();
    }
    boolean isDate = YEAR_FIRST.matcher(seen.value).matches();
    if (!isDate && !rules.dateColumns().isEmpty() && !isDateInEitherOrder(seen.value)) {
      return Optional.empty();
    }
    boolean isNew = (isDate ? dates : others).putIfAbsent(field, seen) == null;
    Seen date = dates.get(field);
    Seen other = others.get(field);
    if (!isNew || date == null || other == null) {
      return Optional.empty();
    }
    String otherwise =
        rules.dateColumns().isEmpty()
            ? "name the columns that hold dates with --date-columns"
            : "correct that date";
    return Optional.of(
        """
        --dates takes '%s' on %s %d for a date, but %.40s on %2$s %d is none in that order. \
        Check the order, or %s."""
            .formatted(field, unit, date.line, other.value, other.line, otherwise));
  }

  private boolean isDated(String field) {
    return rules.in(field).dates() != null;
  }

  private boolean isDateInEitherOrder(String written) {
    return CellRules.isDateInEitherOrder(rules.withCentury(written));
  }
}
