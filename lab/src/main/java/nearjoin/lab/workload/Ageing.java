package nearjoin.lab.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * What sets a record of an {@link DayKind#AGEING} day apart from older ones: its dates, a reference
 * of the current series, and the clauses that are in use.
 */
final class Ageing {
  private static final int DAYS_PER_CLAUSE = 4;
  private static final int CLAUSES_IN_USE = 2;
  private static final int MOST_CLAUSE_WORDS = 24;
  private static final int DAYS_PER_SERIES = 15;
  private static final int RECORDS_PER_BUNDLE = 40;

  /** The share is that of the new records which carry it. */
  private record Clause(String text, double share) {}

  private final long seed;
  private final List<DayKind> days;

  /** For each day, how many ageing days came before it. */
  private final int[] ages;

  private final List<Clause> clauses = new ArrayList<>();

  Ageing(WorkloadSpec spec) {
    seed = spec.seed();
    days = spec.days();
    ages = new int[days.size() + 1];
    for (int day = 1; day < ages.length; day++) {
      ages[day] = ages[day - 1] + (isAgeing(day - 1) ? 1 : 0);
    }
    while (clauses.size() <= ages[days.size()] / DAYS_PER_CLAUSE) {
      clauses.add(clause(seed, clauses.size()));
    }
  }

  /** Does nothing to a record that was added on another kind of day. */
  void apply(Draft draft, RecordPlace place, int dayAdded) {
    if (!isAgeing(dayAdded)) {
      return;
    }
    Dice dice = Dice.of(seed, "ageing", place.office(), place.index());
    draft.edit("filed", _ -> Phrases.dateOfDay(dayAdded));
    for (String field : List.of("signed", "last_sale")) {
      draft.edit(field, _ -> Phrases.dateOfDay(dayAdded - dice.zipf(90, 2)));
    }
    draft.add("reference", reference(ages[dayAdded] / DAYS_PER_SERIES, place));
    int newest = ages[dayAdded] / DAYS_PER_CLAUSE;
    for (int number = Math.max(0, newest + 1 - CLAUSES_IN_USE); number <= newest; number++) {
      if (dice.chance(clauses.get(number).share())) {
        draft.add("clause_" + (1 + number % CLAUSES_IN_USE), clauses.get(number).text());
      }
    }
  }

  private boolean isAgeing(int day) {
    return day > 0 && days.get(day - 1) == DayKind.AGEING;
  }

  /** The series take three layouts in turn. Two have a token that other records share. */
  private String reference(int series, RecordPlace place) {
    String name = Phrases.codes(1, Dice.of(seed, "series", series, 0)) + (27 + series);
    String office = Identifiers.code(place.office());
    String number = Identifiers.padded(place.index(), 7);
    return switch (series % 3) {
      case 0 -> name + "/" + office + "/" + number;
      case 1 -> name + " R" + number + "-" + office;
      default ->
          "%s-%s-%d item %d"
              .formatted(
                  name,
                  office,
                  place.index() / RECORDS_PER_BUNDLE,
                  1 + place.index() % RECORDS_PER_BUNDLE);
    };
  }

  /** Most words are new. Some are legal words, and some are names that older records have too. */
  private static Clause clause(long seed, int number) {
    Dice dice = Dice.of(seed, "clause", number, 0);
    var text = new StringJoiner(" ", "", ".");
    for (int word = dice.between(8, MOST_CLAUSE_WORDS); word > 0; word--) {
      double draw = dice.unit();
      if (draw < 0.7) {
        text.add(Vocabulary.CLAUSE_WORDS.word(number * MOST_CLAUSE_WORDS + word));
      } else if (draw < 0.85) {
        text.add(Vocabulary.LEGAL_WORDS.word(dice.zipf(5_000, 3)));
      } else {
        text.add(Vocabulary.SURNAMES.word(dice.zipf(400_000, 8)));
      }
    }
    return new Clause(text.toString(), 0.1 + 0.4 * dice.unit());
  }
}
