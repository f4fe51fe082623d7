package nearjoin.records.tokens;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.util.ULocale;
import java.util.Locale;
import java.util.regex.Pattern;

/** Text without its letter case, or blanks at its ends. Plain ASCII does not load ICU. */
final class LetterCase {
  /**
   * Capitals lose these: the accents of Greek, and the dot that Turkish and Lithuanian add to i.
   */
  private static final Pattern LOST_IN_CAPITALS =
      Pattern.compile("(?<=[\\u03b1-\\u03d4])[\\u0300-\\u036f]+|(?<=i[\\u0328]?)\\u0307");

  private LetterCase() {}

  /** A spelling to show and to send. Lowering it again changes nothing. */
  static String lower(String text) {
    if (isAscii(text)) {
      return text.strip().toLowerCase(Locale.ROOT);
    }
    Normalizer2 composed = Normalizer2.getNFCInstance();
    return composed.normalize(
        UCharacter.toLowerCase(ULocale.ROOT, composed.normalize(text.strip())));
  }

  /**
   * A spelling to compare, which a word shares with its capitals in any language. The Turkish
   * dotless i counts as i, since {@code I} is the capital of both.
   */
  static String fold(String text) {
    if (isAscii(text)) {
      return lower(text);
    }
    Normalizer2 decomposed = Normalizer2.getNFDInstance();
    String folded =
        decomposed.normalize(UCharacter.foldCase(decomposed.normalize(text.strip()), true));
    return LOST_IN_CAPITALS.matcher(folded.replace('ı', 'i')).replaceAll("");
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
