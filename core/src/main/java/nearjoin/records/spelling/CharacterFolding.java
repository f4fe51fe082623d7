package nearjoin.records.spelling;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.util.ULocale;
import java.util.stream.Collectors;

/**
 * What one character counts as, whatever stands beside it: ASCII, letters and marks of other
 * scripts, or nothing. Every property comes from ICU, so that the JDK's Unicode plays no part.
 */
final class CharacterFolding {
  private static final String APOSTROPHES = "´ʹʻʼʽʾʿ׳‘’‛′ꞌꞋ";

  /** Each char of the first counts as the one at its place in the second. */
  private static final String VARIANTS = "\u2044\u2215\u066b\u066c\u0671\u0649\u06cc\u06a9\u0629臺";

  private static final String USUAL = "//.,\u0627\u064a\u064a\u0643\u0647台";

  private static final int TATWEEL = 0x640;
  private static final int KANA_VOICED = 0x3099;
  private static final int KANA_SEMI_VOICED = 0x309A;

  /** Loaded only for letters such as ł and ø, since it takes 3 MB. */
  private static final class Latin {
    static final Transliterator TO_ASCII = Transliterator.getInstance("Latin-ASCII");
  }

  private CharacterFolding() {}

  static String fold(int codePoint) {
    if (APOSTROPHES.indexOf(codePoint) >= 0) {
      return "'";
    }
    String bare =
        Normalizer2.getNFKDInstance()
            .normalize(Character.toString(codePoint))
            .codePoints()
            .filter(part -> !isDropped(part))
            .mapToObj(CharacterFolding::plain)
            .collect(Collectors.joining());
    return UCharacter.toUpperCase(ULocale.ROOT, bare);
  }

  /** Fractions, raised and circled digits: numbers of their own, not further digits of one. */
  static boolean isOtherNumber(int codePoint) {
    return UCharacter.getType(codePoint) == UCharacter.OTHER_NUMBER;
  }

  /** Invisible characters, accents, and the vowel marks that Arabic and Hebrew mostly omit. */
  private static boolean isDropped(int c) {
    if (c == TATWEEL || UCharacter.hasBinaryProperty(c, UProperty.DEFAULT_IGNORABLE_CODE_POINT)) {
      return true;
    }
    int script = UScript.getScript(c);
    return isMark(c)
        && c != KANA_VOICED
        && c != KANA_SEMI_VOICED
        && (script == UScript.INHERITED || script == UScript.ARABIC || script == UScript.HEBREW);
  }

  private static String plain(int c) {
    int variant = VARIANTS.indexOf(c);
    if (c < 0x80) {
      return Character.toString(c);
    } else if (variant >= 0) {
      return USUAL.substring(variant, variant + 1);
    } else if (APOSTROPHES.indexOf(c) >= 0) {
      return "'";
    } else if (UCharacter.hasBinaryProperty(c, UProperty.DASH)) {
      return "-";
    } else if (UCharacter.isDigit(c)) {
      return Integer.toString(UCharacter.digit(c));
    } else if (UCharacter.isLetter(c) && UScript.getScript(c) == UScript.LATIN) {
      // From the small letter, so that both cases give the same.
      return Latin.TO_ASCII.transliterate(Character.toString(UCharacter.toLowerCase(c)));
    }
    // Lower case first, since a few capitals, such as the Greek theta symbol, have a twin.
    return UCharacter.isLetter(c) || isMark(c)
        ? Character.toString(UCharacter.toLowerCase(c))
        : " ";
  }

  private static boolean isMark(int c) {
    int type = UCharacter.getType(c);
    return type == UCharacter.NON_SPACING_MARK
        || type == UCharacter.COMBINING_SPACING_MARK
        || type == UCharacter.ENCLOSING_MARK;
  }
}
