package nearjoin.records.roles;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.codec.language.Soundex;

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
  DESCRIPTION(Grams.LOOSE),

  // Parts of the roles above. No map names them, and they agree where the whole has a slip.
  INITIALS(Grams.LOOSE),
  NAME_SOUND(Grams.LOOSE),
  LONGEST_NAME(Grams.LOOSE),
  BIRTH_YEAR(Grams.PLACED),
  MONTH(Grams.PLACED),
  HOUSE_NUMBER(Grams.PLACED),
  POSTAL_AREA(Grams.PLACED);

  /** Names the library behind the roles. Any change to a word or token needs a new revision too. */
  public static final String VERSION = "roles-2  libphonenumber-9.0.43";

  private static final int USUAL_TOKENS = 24;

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

  /** The role of which this is a part, or itself. */
  public ColumnRole whole() {
    return switch (this) {
      case INITIALS, NAME_SOUND, LONGEST_NAME -> NAME;
      case BIRTH_YEAR -> BIRTH_DATE;
      case MONTH -> DATE;
      case HOUSE_NUMBER -> ADDRESS;
      case POSTAL_AREA -> POSTCODE;
      default -> this;
    };
  }

  boolean isOfADate() {
    return whole() == DATE || whole() == BIRTH_DATE;
  }

  public boolean isWhole() {
    return whole() == this;
  }

  /** This role's words, from those of its {@link #whole}. */
  public List<String> from(List<String> whole) {
    Stream<String> words = whole.stream();
    return switch (this) {
      case INITIALS -> words.filter(it -> it.length() > 1).map(it -> start(it, 1)).toList();
      case NAME_SOUND ->
          words
              .filter(it -> it.length() > 1)
              .map(it -> it.matches("[A-Z]+") ? Soundex.US_ENGLISH.encode(it) : it)
              .toList();
      case LONGEST_NAME ->
          words
              .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
              .stream()
              .toList();
      case BIRTH_YEAR -> words.map(it -> start(it, "1977".length())).toList();
      case MONTH -> words.map(it -> start(it, "1977-05".length())).toList();
      case HOUSE_NUMBER -> words.filter(it -> Character.isDigit(it.charAt(0))).toList();
      case POSTAL_AREA -> words.map(it -> start(it, 3)).toList();
      default -> whole;
    };
  }

  /**
   * The distinct tokens of some words in this role's normal form. Each names the role, so no two
   * roles share a token.
   *
   * @param gramLength 0 keeps words whole
   */
  public List<String> tokens(List<String> words, int gramLength) {
    Set<String> tokens = LinkedHashSet.newLinkedHashSet(USUAL_TOKENS);
    for (String word : words) {
      if (gramLength == 0) {
        tokens.add(word + "@" + label);
        continue;
      }
      // With its ends marked, a word's first and last letter weigh as much as the others.
      // An initial has only the first gram of the name that it stands for.
      boolean initial = word.length() == 1 && Character.isLetter(word.charAt(0));
      String letters = "_" + word.replace("-", "") + (initial ? "" : "_");
      int count = letters.codePointCount(0, letters.length());
      int length = Math.min(gramLength, count);
      for (int at = 0, from = 0; at + length <= count; at++) {
        String gram = letters.substring(from, letters.offsetByCodePoints(from, length));
        tokens.add(grams == Grams.PLACED ? gram + "@" + label + "." + at : gram + "@" + label);
        from = letters.offsetByCodePoints(from, 1);
      }
    }
    return List.copyOf(tokens);
  }

  private static String start(String word, int letters) {
    return word.substring(
        0, word.offsetByCodePoints(0, Math.min(letters, word.codePointCount(0, word.length()))));
  }

  @JsonValue
  @Override
  public String toString() {
    return label;
  }
}
