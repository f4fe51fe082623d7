package nearjoin.client.ingest.guards;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import nearjoin.client.ingest.rows.CellRules;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * Settles the doubts of {@link DateColumns} on a whole file. A few bad values among dates are slips
 * or placeholders, and stay as written. Many show codes, or dates in the other order.
 */
public final class BadDates {
  private static final Pattern SHAPE_OF_A_DATE =
      Pattern.compile("[0-9]{1,2}([-/.])[0-9]{1,2}\\1[0-9]{2,4}(" + CellRules.TIME + ")?");

  /** A column with mostly real days, and otherwise placeholders, holds dates. */
  private static final int DATES_FOR_AN_IMPOSSIBLE_ONE = 2;

  /** A letter or a fourth part is a rare slip in a date, and usual in a run of parcel numbers. */
  private static final int DATES_FOR_A_CODE = 100;

  /** Placeholders repeat and slips are rare, while each code that is no day is another one. */
  private static final int FEW_DISTINCT = 3;

  private static final int DATES_FOR_A_FURTHER_ONE = 50;
  private static final int MOST_REMEMBERED = 1000;

  private static final class Tally {
    final Set<String> impossible = new HashSet<>();
    final Findings bad = new Findings();
    long dates;
    long datesNeeded;

    int datesForImpossible(String cell) {
      boolean further = impossible.size() >= FEW_DISTINCT && !impossible.contains(cell);
      if (impossible.size() < MOST_REMEMBERED) {
        impossible.add(cell);
      }
      return further ? DATES_FOR_A_FURTHER_ONE : DATES_FOR_AN_IMPOSSIBLE_ONE;
    }
  }

  private final CellRules rules;
  private final DateOrderCheck order;
  private final Map<String, Tally> tallies = new TreeMap<>();

  public BadDates(CellRules rules) {
    this.rules = rules;
    order = new DateOrderCheck(Objects.requireNonNull(rules.dates()));
  }

  /** Takes a record whose dates are as the file has them. */
  public void add(ValidRecord record) {
    Fields.valuesByField(record.fields())
        .forEach(
            (field, values) -> {
              if (rules.in(field).dates() != null) {
                values.forEach(value -> add(record.id(), field, rules.withCentury(value)));
              }
            });
  }

  /** Notes on the bad values. Throws if they put a column in doubt. */
  public List<String> finish() {
    List<String> notes = new ArrayList<>(order.finish());
    tallies.forEach(
        (field, tally) -> {
          String bad = String.join(", ", tally.bad.lines());
          if (tally.dates > 0 && tally.dates < tally.datesNeeded) {
            throw new NearjoinException(
                ErrorCode.BAD_INPUT,
                "'%s' may hold codes, since %d of its values are dates and %d only look so."
                    .formatted(field, tally.dates, tally.bad.count()));
          } else if (tally.dates > 0 && !bad.isEmpty()) {
            notes.add(
                "In '%s', values that are no real day stay as written: %s".formatted(field, bad));
          }
        });
    return notes;
  }

  private void add(String id, String field, String cell) {
    order.add(id, field, cell);
    Tally tally = tallies.computeIfAbsent(field, _ -> new Tally());
    if (DateColumns.YEAR_FIRST.matcher(cell).matches() || CellRules.isDateInEitherOrder(cell)) {
      tally.dates++;
    } else if (DateColumns.LIKE_A_DATE.matcher(cell).matches()) {
      tally.bad.add("%.40s in the row '%s'".formatted(cell, id));
      tally.datesNeeded +=
          SHAPE_OF_A_DATE.matcher(cell).matches()
              ? tally.datesForImpossible(cell)
              : DATES_FOR_A_CODE;
    }
  }
}
