package nearjoin.lab.workload;

/** Identifiers as registries write them. Most start with a code of the office that issued them. */
final class Identifiers {
  /** Coprime to ten, so that multiplying by it shuffles the numbers of any given length. */
  private static final long SHUFFLE = 387_420_489;

  private Identifiers() {}

  /** Office, map sheet, block and lot: {@code 0107-012-34-05}. */
  static String parcel(int office, int number) {
    return code(office)
        + "-"
        + padded(number / 2400, 3)
        + "-"
        + padded(1 + number / 40 % 60, 2)
        + "-"
        + padded(1 + number % 40, 2);
  }

  /** Instruments are numbered in the order of filing: {@code D0107-0012345}. */
  static String document(int office, int index) {
    return "D" + code(office) + "-" + padded(index, 7);
  }

  /** The book and page of the previous deed: {@code 0107/48213/077}. */
  static String bookAndPage(int office, int index) {
    long place = index * SHUFFLE % 100_000_000;
    return code(office) + "/" + place / 1000 + "/" + padded(place % 1000, 3);
  }

  /** A national number, which tells nothing of the office: {@code 482-13-0775}. */
  static String taxNumber(Dice dice) {
    return dice.between(100, 999)
        + "-"
        + padded(dice.below(100), 2)
        + "-"
        + padded(dice.below(10_000), 4);
  }

  static String phone(int office, Dice dice) {
    return (200 + office % 800)
        + "-"
        + dice.between(200, 999)
        + "-"
        + padded(dice.below(10_000), 4);
  }

  /** Offices tile the country in squares of half a degree. */
  static String coordinates(int office, Dice dice) {
    return degrees(50 + office % 45, dice) + ", -" + degrees(140 + office / 45 % 110, dice);
  }

  static String padded(long number, int digits) {
    String text = Long.toString(number);
    return text.length() >= digits ? text : "0".repeat(digits - text.length()) + text;
  }

  private static String degrees(int halves, Dice dice) {
    return halves / 2 + "." + padded(halves % 2 * 5_000_000L + dice.below(5_000_000), 7);
  }

  static String code(int office) {
    return padded(100L + office, 4);
  }
}
