package nearjoin.lab.workload;

import static nearjoin.lab.workload.Identifiers.padded;

import java.time.LocalDate;
import java.util.StringJoiner;

/** The parts that records are made of. Each draws from a vocabulary of a fixed size and skew. */
final class Phrases {
  private static final LocalDate LATEST_DATE = LocalDate.of(2026, 12, 31);
  private static final int TOWNS_PER_OFFICE = 12;
  private static final int POSTCODES_PER_TOWN = 3;
  private static final String INITIALS = "ABCDEFGHIJKLMNOPRSTVWY";

  private Phrases() {}

  static String person(Dice dice) {
    String given = Vocabulary.GIVEN_NAMES.word(dice.zipf(5_000, 12));
    String initial = dice.chance(0.6) ? INITIALS.charAt(dice.below(INITIALS.length())) + ". " : "";
    return given + " " + initial + Vocabulary.SURNAMES.word(dice.zipf(400_000, 8));
  }

  static String people(int count, Dice dice) {
    var people = new StringJoiner(" and ");
    for (int i = 0; i < count; i++) {
      people.add(person(dice));
    }
    return people.toString();
  }

  static String address(int region, Dice dice) {
    int town = region * TOWNS_PER_OFFICE + dice.zipf(TOWNS_PER_OFFICE, 2);
    return (1 + dice.zipf(9_999, 30))
        + " "
        + Vocabulary.STREETS.word(dice.zipf(40_000, 10))
        + " "
        + Vocabulary.STREET_SUFFIXES.word(dice.zipf(12, 1))
        + ", "
        + Vocabulary.TOWNS.word(town)
        + " "
        + (10_000 + town * POSTCODES_PER_TOWN + dice.below(POSTCODES_PER_TOWN));
  }

  static String recentDate(Dice dice) {
    return LATEST_DATE.minusDays(dice.zipf(25_000, 4_000)).toString();
  }

  /** Day 0 is the latest of the recent dates. */
  static String dateOfDay(int day) {
    return LATEST_DATE.plusDays(day).toString();
  }

  static String birthDate(Dice dice) {
    return LATEST_DATE.minusDays(6_000L + dice.below(22_000)).toString();
  }

  static String dollars(int amount) {
    var text = new StringBuilder(Integer.toString(amount));
    for (int comma = text.length() - 3; comma > 0; comma -= 3) {
      text.insert(comma, ',');
    }
    return "$" + text;
  }

  static String hundredths(int count) {
    return count / 100 + "." + padded(count % 100, 2);
  }

  /** A boundary as a surveyor walks it. */
  static String bearings(Dice dice) {
    var legs = new StringJoiner(", thence ");
    for (int left = dice.between(2, 4); left > 0; left--) {
      legs.add(
          (dice.chance(0.5) ? "N " : "S ")
              + dice.below(90)
              + " deg "
              + dice.below(60)
              + (dice.chance(0.5) ? "' E " : "' W ")
              + hundredths(1_000 + dice.zipf(150_000, 8_000))
              + " ft");
    }
    return legs.toString();
  }

  static String lotAndBlock(Dice dice) {
    return "Lot "
        + (1 + dice.zipf(200, 8))
        + ", Block "
        + (1 + dice.zipf(40, 3))
        + ", "
        + Vocabulary.STREETS.word(dice.zipf(4_000, 20))
        + " "
        + Vocabulary.PLAT_WORDS.word(dice.zipf(40, 3))
        + ", of Plat Book "
        + (1 + dice.below(900))
        + " at Page "
        + (1 + dice.below(400));
  }

  /** Distinct words that occur nowhere else, not even in another day's notice. */
  static String notice(int day, int words) {
    var notice = new StringJoiner(" ");
    for (int word = 0; word < words; word++) {
      notice.add(Vocabulary.NOTICE_WORDS.word(day * words + word));
    }
    return notice.toString();
  }

  /** Three-character codes, such as zoning and construction classes. */
  static String codes(int count, Dice dice) {
    var codes = new StringJoiner(" ");
    for (int i = 0; i < count; i++) {
      int rank = dice.zipf(20_000, 20);
      codes.add("" + (char) ('A' + rank % 26) + codeDigit(rank / 26 % 36) + codeDigit(rank / 936));
    }
    return codes.toString();
  }

  private static char codeDigit(int value) {
    return Character.toUpperCase(Character.forDigit(value, 36));
  }
}
