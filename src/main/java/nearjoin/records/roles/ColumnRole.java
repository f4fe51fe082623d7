package nearjoin.records.roles;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** What a column holds, under a name that all offices share. */
public enum ColumnRole {
  /** Of a person or a firm. In a deed, the buyer's. */
  NAME(Grams.LOOSE),
  SELLER(Grams.LOOSE),
  BIRTH_DATE(Grams.PLACED),
  DATE(Grams.PLACED),
  ADDRESS(Grams.LOOSE),
  TOWN(Grams.LOOSE),
  POSTCODE(Grams.PLACED),
  PHONE(Grams.PLACED),
  EMAIL(Grams.LOOSE),
  IDENTIFIER(Grams.PLACED),
  PARCEL(Grams.PLACED),
  /** Where a deed is filed, such as its book and page. */
  REFERENCE(Grams.PLACED),
  PRICE(Grams.PLACED),
  KIND(Grams.LOOSE),
  /** Any other text that tells records apart, such as an occupation. */
  DESCRIPTION(Grams.LOOSE);

  /** Names how records are read by role. Change it with anything that alters a word or token. */
  public static final String VERSION = "roles-1 libphonenumber-9.0.43";

  /** Strangers' numbers have the same few q-grams, so there a q-gram's place counts too. */
  private enum Grams {
    LOOSE,
    PLACED
  }

  private final Grams grams;
  private final String label = name().toLowerCase(Locale.ROOT);

  ColumnRole(Grams grams) {
    this.grams = grams;
  }

  @JsonCreator
  public static ColumnRole parse(String label) {
    return Stream.of(values())
        .filter(it -> it.label.equals(label))
        .findAny()
        .orElseThrow(
            () ->
                ColumnMap.refusal(
                    "Unknown role '%s'; expected one of %s.".formatted(label, List.of(values()))));
  }

  /**
   * The distinct tokens of some words in this role's normal form. Each names the role, so no two
   * roles share a token.
   *
   * @param gramLength 0 keeps words whole
   */
  public List<String> tokens(List<String> words, int gramLength) {
    Set<String> tokens = new LinkedHashSet<>();
    for (String word : words) {
      if (gramLength == 0) {
        tokens.add(word + "@" + label);
        continue;
      }
      // With its ends marked, a word's first and last letter weigh as much as the others.
      int[] letters = ("_" + word.replace("-", "") + "_").codePoints().toArray();
      int length = Math.min(gramLength, letters.length);
      for (int at = 0; at + length <= letters.length; at++) {
        tokens.add(
            new String(letters, at, length)
                + "@"
                + label
                + (grams == Grams.PLACED ? "." + at : ""));
      }
    }
    return List.copyOf(tokens);
  }

  /** Whether it is read word by word. The parts of a date or a code count in their order. */
  boolean isFreeText() {
    return grams == Grams.LOOSE && this != EMAIL;
  }

  @JsonValue
  @Override
  public String toString() {
    return label;
  }
}
