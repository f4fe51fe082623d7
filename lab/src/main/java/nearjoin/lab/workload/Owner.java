package nearjoin.lab.workload;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A person or a firm, as one office knows them. What it does not know is empty.
 *
 * @param given for a firm, its trade
 * @param form a firm's legal form, and empty for a person
 */
record Owner(
    String given,
    String surname,
    String form,
    @Nullable LocalDate born,
    Home home,
    String phone,
    String taxNumber) {
  private static final int MOST_IN_A_HOUSEHOLD = 4;
  private static final List<String> TRADES =
      List.of("Holdings", "Properties", "Farms", "Estates", "Builders", "Timber", "Investments");
  private static final List<List<String>> FORMS =
      List.of(List.of("Ltd", "Limited", "Ltd."), List.of("Inc", "Incorporated"), List.of("LLC"));

  record Home(int number, String street, String suffix, String town, String postcode) {
    static Home draw(Dice dice) {
      int town = dice.zipf(20_000, 20);
      return new Home(
          1 + dice.zipf(900, 15),
          Vocabulary.STREETS.word(dice.zipf(30_000, 30)),
          Vocabulary.STREET_SUFFIXES.word(dice.zipf(12, 1)),
          Vocabulary.TOWNS.word(town),
          Identifiers.padded((town * 7_919L + dice.below(4)) % 100_000, 5));
    }
  }

  /**
   * Nearly half share a household, with its surname and phone. Some of those are twins or
   * namesakes.
   */
  static Owner at(long seed, RecordPlace place) {
    Dice dice = Dice.of(seed, "owner", place.office(), place.index());
    Owner own = person(dice);
    if (dice.chance(0.12)) {
      return new Owner(
          dice.pick(TRADES),
          own.surname,
          dice.pick(FORMS).getFirst(),
          null,
          own.home,
          own.phone,
          own.taxNumber);
    } else if (dice.chance(0.5)) {
      return own;
    }
    Owner head =
        person(Dice.of(seed, "household", place.office(), place.index() / MOST_IN_A_HOUSEHOLD));
    double likeness = dice.unit();
    return new Owner(
        likeness < 0.15 ? head.given : own.given,
        dice.chance(0.85) ? head.surname : own.surname,
        "",
        likeness > 0.88 ? head.born : own.born,
        head.home,
        dice.chance(0.6) ? head.phone : own.phone,
        own.taxNumber);
  }

  /** The same owner at another office, perhaps years later. */
  Owner elsewhere(Dice dice) {
    Owner other = person(dice);
    return new Owner(
        given,
        form.isEmpty() && dice.chance(0.04) ? other.surname : surname,
        form,
        born,
        dice.chance(0.2) ? other.home : home,
        dice.chance(0.25) ? other.phone : phone,
        taxNumber);
  }

  /** With a clerk's slips and gaps. */
  Owner asFiled(Dice dice) {
    LocalDate date = born != null && dice.chance(0.04) ? born.plusDays(dice.between(1, 9)) : born;
    return new Owner(
        form.isEmpty() && dice.chance(0.05) ? given.charAt(0) + "." : misspelt(given, 0.06, dice),
        misspelt(surname, 0.08, dice),
        FORMS.stream().filter(it -> it.contains(form)).findFirst().map(dice::pick).orElse(""),
        dice.chance(0.1) ? null : date,
        new Home(
            home.number,
            misspelt(home.street, 0.06, dice),
            home.suffix,
            home.town,
            dice.chance(0.1) ? "" : home.postcode),
        dice.chance(0.3) ? "" : misspelt(phone, 0.02, dice),
        dice.chance(0.4) ? "" : misspelt(taxNumber, 0.02, dice));
  }

  private static Owner person(Dice dice) {
    return new Owner(
        Vocabulary.GIVEN_NAMES.word(dice.zipf(5_000, 5)),
        Vocabulary.SURNAMES.word(dice.zipf(200_000, 10)),
        "",
        LocalDate.of(1935, 1, 1).plusDays(dice.below(25_000)),
        Home.draw(dice),
        Identifiers.phone(dice.below(800), dice),
        Identifiers.taxNumber(dice));
  }

  private static String misspelt(String word, double risk, Dice dice) {
    return dice.chance(risk) ? Slips.respell(word, dice) : word;
  }
}
