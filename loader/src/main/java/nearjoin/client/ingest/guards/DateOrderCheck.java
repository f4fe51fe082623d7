package nearjoin.client.ingest.guards;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.CellRules.DateOrder;

/**
 * Tells typing errors from a wrong {@code --dates}, in columns that are known to hold dates. The
 * evidence is the dates that can be read in only one order.
 */
public final class DateOrderCheck {
  private static final int FEW_STRAYS = 10;
  private static final Pattern SHAPE_OF_A_DATE =
      Pattern.compile(
          "[0-9]{1,2}([-/.])[0-9]{1,2}\\1(1[5-9]|2[01])[0-9]{2}(" + CellRules.TIME + ")?");

  private static final Pattern SHAPE_OF_A_TIME =
      Pattern.compile("(?<![0-9])[0-9]{1,2}([-.])[0-9]{2}\\1[0-9]{2}(?![0-9])");

  /** One column's dates. A stray is a date only in the other order. */
  private static final class Tally {
    final Findings strays = new Findings();
    final Findings lackingCentury = new Findings();
    final Findings noDays = new Findings();
    long onlyInOrder;
    boolean rewritten;

    boolean isInDoubt() {
      return rewritten
          && strays.count() > 0
          && (strays.count() >= onlyInOrder
              || strays.count() > Math.max(FEW_STRAYS, onlyInOrder / 10));
    }
  }

  private final CellRules rules;
  private final boolean isWhole;
  private final DateOrder stated;
  private final DateOrder other;
  private final Map<String, Tally> tallies = new TreeMap<>();
  private final Map<String, DottedFinds> dotted = new TreeMap<>();

  /**
   * For the rows of one table.
   *
   * @param isWhole false if it sees only the rows of a table that have changed. Those cannot show
   *     that a column has times, so a doubt about that gets only a note until all rows are read
   */
  public DateOrderCheck(CellRules rules, boolean isWhole) {
    this.rules = rules;
    this.isWhole = isWhole;
    stated = Objects.requireNonNull(rules.dates());
    other = stated == DateOrder.DMY ? DateOrder.MDY : DateOrder.DMY;
  }

  /** Whether a cell as {@code --dates} has left it calls for this check. */
  public static boolean isNeededFor(CellRules rules, String saved) {
    return (rules.dotted() == null && SHAPE_OF_A_TIME.matcher(saved).find())
        || rules.datesIn(saved).stream().anyMatch(DateOrderCheck::isLeftAsWritten);
  }

  private static boolean isLeftAsWritten(String date) {
    return SHAPE_OF_A_DATE.matcher(date).matches()
        || CellRules.isDateInEitherOrder(date)
        || CellRules.lacksCentury(date);
  }

  /** Takes a cell as the source has it. */
  public void add(String id, String field, String cell) {
    rules.datesIn(cell).forEach(date -> addDate(id, field, date));
    if (rules.dotted() == null) {
      dotted.computeIfAbsent(field, _ -> new DottedFinds(stated)).add(id, cell);
    }
  }

  private void addDate(String id, String field, String cell) {
    Tally tally = tallies.computeIfAbsent(field, _ -> new Tally());
    boolean inOther = other.toIso(cell).isPresent();
    if (stated.toIso(cell).isPresent()) {
      tally.rewritten = true;
      tally.onlyInOrder += inOther ? 0 : 1;
    } else if (inOther) {
      tally.strays.add("%.40s in the row '%s'".formatted(cell, id));
    } else if (CellRules.lacksCentury(cell)) {
      tally.lackingCentury.add("%.40s in the row '%s'".formatted(cell, id));
    } else if (SHAPE_OF_A_DATE.matcher(cell).matches()) {
      tally.noDays.add("%.40s in the row '%s'".formatted(cell, id));
    }
  }

  /** Whether the columns show that {@code --dotted dates} is right, and needed. */
  public boolean showsDottedDates() {
    return dotted.values().stream().allMatch(DottedFinds::areAllDates)
        && dotted.values().stream().anyMatch(it -> it.doubt().isPresent());
  }

  /**
   * Notes on the strays. Throws if they put the order in doubt, if a date lacks its century, or if
   * it may be a time.
   */
  public List<String> finish() {
    List<String> notes = new ArrayList<>();
    dotted.forEach(
        (field, finds) ->
            finds
                .doubt()
                .map(
                    it ->
                        "In '%s', %s may be a date or a time. Say which with --dotted dates, or --dotted times."
                            .formatted(field, it))
                .ifPresent(notes::add));
    if (isWhole && !notes.isEmpty()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, notes.getFirst() + " Nothing was changed.");
    }
    tallies.forEach(
        (field, tally) -> {
          if (tally.lackingCentury.count() > 0) {
            throw new NearjoinException(
                ErrorCode.BAD_INPUT,
                "In '%s', some years have two digits: %s. %s Nothing was changed."
                    .formatted(
                        field,
                        String.join(", ", tally.lackingCentury.lines()),
                        CellRules.CENTURY_ADVICE));
          }
          String strays = String.join(", ", tally.strays.lines());
          if (tally.isInDoubt()) {
            throw new NearjoinException(
                ErrorCode.BAD_INPUT,
                """
                In '%s', %d dates fit only the order of --dates, and %d only the other, so nothing was changed. \
                Check the order. If the column has both, convert it in your export or --query, or have these corrected: %s"""
                    .formatted(field, tally.onlyInOrder, tally.strays.count(), strays));
          } else if (tally.strays.count() > 0) {
            notes.add(
                "In '%s', dates that are not in the order of --dates stay as written: %s"
                    .formatted(field, strays));
          }
          if (tally.noDays.count() > 0) {
            notes.add(
                "In '%s', values that are no real day stay as written: %s"
                    .formatted(field, String.join(", ", tally.noDays.lines())));
          }
        });
    return notes;
  }
}
