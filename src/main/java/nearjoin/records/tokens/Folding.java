package nearjoin.records.tokens;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The first rule: apply NFKD, drop U+0300 to U+036F, and upper-case in full. */
final class Folding {
  /** NFKD sorts a run of marks in quadratic time: a record full of them takes many seconds. */
  private static final int MAX_MARKS_IN_A_ROW = 255;

  /** Marks, and the two half-width letters that decompose to one. */
  private static final Pattern TOO_MANY_MARKS =
      Pattern.compile("[\\p{M}\\x{FF9E}\\x{FF9F}]{" + (MAX_MARKS_IN_A_ROW + 1) + "}");

  private Folding() {}

  /** Folded text, with the range of the original that each of its chars came from. */
  record Traced(char[] text, int[] sourceStarts, int[] sourceEnds) {}

  static void requireQuickToFold(CharSequence text) {
    if (TOO_MANY_MARKS.matcher(text).find()) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "The record has over " + MAX_MARKS_IN_A_ROW + " combining marks in a row.");
    }
  }

  static String fold(String text) {
    String decomposed = Normalizer.normalize(text, Normalizer.Form.NFKD);
    StringBuilder bare = new StringBuilder(decomposed.length());
    for (int i = 0; i < decomposed.length(); i++) {
      char c = decomposed.charAt(i);
      if (c < 0x300 || c > 0x36F) {
        bare.append(c);
      }
    }
    return bare.toString().toUpperCase(Locale.ROOT);
  }

  /**
   * Gives the same text as {@link #fold}, one character and its marks at a time. That is sound
   * because NFKD reorders only within a run of marks, and upper-casing ignores context.
   */
  static Traced trace(String text) {
    int length = fold(text).length();
    Traced traced = new Traced(new char[length], new int[length], new int[length]);
    int written = 0;
    int start = 0;
    while (start < text.length()) {
      int end = endOfMarks(text, text.offsetByCodePoints(start, 1));
      String piece = fold(text.substring(start, end));
      piece.getChars(0, piece.length(), traced.text, written);
      Arrays.fill(traced.sourceStarts, written, written + piece.length(), start);
      Arrays.fill(traced.sourceEnds, written, written + piece.length(), end);
      written += piece.length();
      start = end;
    }
    return traced;
  }

  private static int endOfMarks(String text, int from) {
    int end = from;
    while (end < text.length() && decomposesToMark(text.codePointAt(end))) {
      end = text.offsetByCodePoints(end, 1);
    }
    return end;
  }

  private static boolean decomposesToMark(int codePoint) {
    String decomposed = Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFKD);
    return WordScanner.isMark(decomposed.codePointAt(0));
  }
}
