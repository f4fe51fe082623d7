package nearjoin.records.spelling;

import com.ibm.icu.lang.UCharacter;
import org.jspecify.annotations.Nullable;

/** Folds text character by character. What is not ASCII afterwards is part of a word. */
public final class Folding {
  /** Bounds the sorting of marks, which is quadratic. Unicode's stream-safe format has the same. */
  private static final int MAX_MARKS_PASSED = 30;

  /** The basic plane's characters that have been met. Threads may race to store the same string. */
  private static final @Nullable String[] FOLDED = new String[Character.MAX_VALUE + 1];

  /** For those of them that always fold to one char that stays in its place, that char; else 0. */
  private static final char[] SIMPLE = new char[Character.MAX_VALUE + 1];

  static {
    for (char ascii = 0; ascii < 0x80; ascii++) {
      SIMPLE[ascii] = ascii;
    }
  }

  private Folding() {}

  public static String fold(String text) {
    return fold(MappedText.of(text.toCharArray(), 0, text.length(), false)).toString();
  }

  public static MappedText fold(MappedText text) {
    MappedText folded = text.successor();
    char[] chars = text.chars();
    for (int at = 0, next; at < text.length(); at = next) {
      next = folded.translate(text, at, SIMPLE);
      if (next > at) {
        continue;
      }
      int c = Character.codePointAt(chars, at, text.length());
      next = at + Character.charCount(c);
      if (c < 0x80) {
        folded.copy(text, at, next);
        continue;
      }
      if (endsInDigit(folded) && CharacterFolding.isOtherNumber(c)) {
        // Or 53½ would be 531/2.
        folded.replace(text, at, next, " ");
      }
      int before = folded.length();
      folded.replace(text, at, next, foldedForm(c));
      for (int added = before; added < folded.length(); added++) {
        sortMark(folded.chars(), added);
      }
    }
    return folded;
  }

  private static String foldedForm(int c) {
    if (!Character.isBmpCodePoint(c)) {
      return CharacterFolding.fold(c);
    }
    String known = FOLDED[c];
    if (known == null) {
      known = CharacterFolding.fold(c);
      FOLDED[c] = known;
      if (known.length() == 1
          && !Character.isSurrogate((char) c)
          && !CharacterFolding.isOtherNumber(c)
          && UCharacter.getCombiningClass(known.charAt(0)) == 0) {
        SIMPLE[c] = known.charAt(0);
      }
    }
    return known;
  }

  private static boolean endsInDigit(MappedText text) {
    return text.length() > 0 && WordSpelling.isDigit(text.chars()[text.length() - 1]);
  }

  /** Marks that look the same in either order, as a Thai vowel and tone, go in Unicode's order. */
  private static void sortMark(char[] chars, int last) {
    char mark = chars[last];
    int rank = mark < 0x80 ? 0 : UCharacter.getCombiningClass(mark);
    int first = Math.max(0, last - MAX_MARKS_PASSED);
    int at = last;
    for (; rank > 0 && at > first && UCharacter.getCombiningClass(chars[at - 1]) > rank; at--) {
      chars[at] = chars[at - 1];
    }
    chars[at] = mark;
  }
}
