package nearjoin.records.tokens;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;

/** Step 4 of the {@link NaiveTokeniser}. */
final class NaiveFolding {
  static final UnicodeSet UNSPACED =
      set(
          "[:Han:][:Hiragana:][:Katakana:][:Thai:][:Lao:][:Khmer:][:Myanmar:]\\u3099\\u309A\\u30FC");

  private static final UnicodeSet APOSTROPHE =
      set("\\u00B4\\u02B9\\u02BB-\\u02BF\\u05F3\\u2018\\u2019\\u201B\\u2032\\uA78B\\uA78C");
  private static final UnicodeSet DROPPED =
      set("[:DI:]\\u0640[[[:M:]&[[:Inherited:][:Arabic:][:Hebrew:]]]-[\\u3099\\u309A]]");
  private static final UnicodeSet OTHER_NUMBER = set("[:No:]");
  private static final UnicodeSet DASH = set("[:Dash:]");
  private static final UnicodeSet DIGIT = set("[:Nd:]");
  private static final UnicodeSet LATIN = set("[[:L:]&[:Latin:]]");
  private static final UnicodeSet LETTER_OR_MARK = set("[:L:][:M:]");
  private static final String REPLACED = "⁄∕٫٬ٱىیکة臺";
  private static final String REPLACEMENTS = "//.,ايي" + "كه台";
  private static final Transliterator TO_ASCII = Transliterator.getInstance("Latin-ASCII");

  private NaiveFolding() {}

  static String fold(String text) {
    StringBuilder folded = new StringBuilder();
    for (int character : text.codePoints().toArray()) {
      if (OTHER_NUMBER.contains(character) && folded.toString().matches("(?s).*\\d")) {
        folded.append(' ');
      }
      String whole = Character.toString(character);
      String parts =
          APOSTROPHE.contains(character) ? whole : Normalizer2.getNFKDInstance().normalize(whole);
      parts.codePoints().forEach(part -> folded.append(replace(part)));
    }
    return orderMarks(UCharacter.toUpperCase(ULocale.ROOT, folded.toString()).toCharArray());
  }

  private static String replace(int part) {
    String lower = UCharacter.toLowerCase(ULocale.ROOT, Character.toString(part));
    if (DROPPED.contains(part)) {
      return "";
    } else if (part < 128) {
      return Character.toString(part);
    } else if (REPLACED.indexOf(part) >= 0) {
      return String.valueOf(REPLACEMENTS.charAt(REPLACED.indexOf(part)));
    } else if (APOSTROPHE.contains(part)) {
      return "'";
    } else if (DASH.contains(part)) {
      return "-";
    } else if (DIGIT.contains(part)) {
      return String.valueOf(UCharacter.digit(part));
    } else if (LATIN.contains(part)) {
      return TO_ASCII.transliterate(lower);
    }
    return LETTER_OR_MARK.contains(part) ? lower : " ";
  }

  private static String orderMarks(char[] text) {
    for (int next = 1; next < text.length; next++) {
      char mark = text[next];
      int own = UCharacter.getCombiningClass(mark);
      for (int at = next;
          own > 0 && at > 0 && next - at < 30 && UCharacter.getCombiningClass(text[at - 1]) > own;
          at--) {
        text[at] = text[at - 1];
        text[at - 1] = mark;
      }
    }
    return new String(text);
  }

  private static UnicodeSet set(String members) {
    return new UnicodeSet("[" + members + "]").freeze();
  }
}
