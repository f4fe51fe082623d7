package nearjoin.client.ingest.guards;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.records.rows.CellRules.DateOrder;
import nearjoin.records.rows.DatesInText;

/**
 * The finds in one column that may be dates or times. They are times if, after the same text, half
 * of them can be no day and none is surely one. Most times can be no day, by their minutes. They
 * are dates if a good part can be no time, as days over 23 cannot, and all can be days.
 */
final class DottedFinds {
  private static final int MOST_FORMS = 1000;
  private static final int FEWEST_DATES = 3;

  /** What follows one form of text. */
  private static final class Tally {
    long either;
    long onlyTimes;
    long onlyDates;
    String example = "";

    boolean areTimes() {
      return onlyDates == 0 && onlyTimes >= either;
    }

    boolean areDates() {
      return onlyTimes == 0 && onlyDates >= Math.max(FEWEST_DATES, either / 10);
    }
  }

  private final DateOrder order;
  private final Map<String, Tally> byForm = new HashMap<>();
  private final Tally ofFurtherForms = new Tally();

  DottedFinds(DateOrder order) {
    this.order = order;
    // Finds of different forms are no evidence about each other.
    ofFurtherForms.onlyDates = 1;
    ofFurtherForms.onlyTimes = 1;
  }

  void add(String id, String cell) {
    DatesInText found = new DatesInText(cell);
    found.formsOfSureDates().forEach(form -> tallyOf(form).onlyDates++);
    for (DatesInText.Undecided find : found.undecided()) {
      Tally tally = tallyOf(find.form());
      if (!order.isDayInSomeCentury(find.text())) {
        tally.onlyTimes++;
      } else if (tally.either++ == 0) {
        tally.example = "%s in the row '%s'".formatted(find.text(), id);
      }
    }
  }

  /** A find that is not known to be a time. */
  Optional<String> doubt() {
    return undecided().filter(it -> !it.areTimes()).map(it -> it.example).findFirst();
  }

  /** Also if there are none. */
  boolean areAllDates() {
    return undecided().allMatch(Tally::areDates);
  }

  private Stream<Tally> undecided() {
    return Stream.concat(byForm.values().stream(), Stream.of(ofFurtherForms))
        .filter(it -> it.either > 0);
  }

  private Tally tallyOf(String form) {
    return byForm.size() < MOST_FORMS
        ? byForm.computeIfAbsent(form, _ -> new Tally())
        : byForm.getOrDefault(form, ofFurtherForms);
  }
}
