package nearjoin.client.ingest.guards;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.records.rows.CellRules.DateOrder;
import nearjoin.records.rows.DatesInText;

/**
 * The finds in one column that may be dates or times. They are times if, after the same text, half
 * of them can be no day and none is surely one. Most times can be no day, by their minutes.
 */
final class DottedFinds {
  private static final int MOST_FORMS = 1000;

  /** What follows one form of text. */
  private static final class Tally {
    long either;
    long onlyTimes;
    boolean hasDates;
    String example = "";

    boolean isInDoubt() {
      return either > 0 && (hasDates || onlyTimes < either);
    }
  }

  private final DateOrder order;
  private final Map<String, Tally> byForm = new HashMap<>();
  private final Tally ofFurtherForms = new Tally();

  DottedFinds(DateOrder order) {
    this.order = order;
    ofFurtherForms.hasDates = true;
  }

  void add(String id, String cell) {
    DatesInText found = new DatesInText(cell);
    found.formsBeforeDates().forEach(form -> tallyOf(form).hasDates = true);
    for (DatesInText.Undecided find : found.undecided()) {
      Tally tally = tallyOf(find.form());
      if (!order.isDayInSomeCentury(find.text())) {
        tally.onlyTimes++;
      } else if (tally.either++ == 0) {
        tally.example = "%s in the row '%s'".formatted(find.text(), id);
      }
    }
  }

  /** A find that has two readings left. */
  Optional<String> doubt() {
    return Stream.concat(byForm.values().stream(), Stream.of(ofFurtherForms))
        .filter(Tally::isInDoubt)
        .map(it -> it.example)
        .findFirst();
  }

  private Tally tallyOf(String form) {
    return byForm.size() < MOST_FORMS
        ? byForm.computeIfAbsent(form, _ -> new Tally())
        : byForm.getOrDefault(form, ofFurtherForms);
  }
}
