package nearjoin.records.roles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.ibm.icu.text.Transliterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.records.spelling.Folding;
import nearjoin.records.spelling.MappedText;
import nearjoin.records.spelling.Markup;
import nearjoin.records.spelling.Segmenter;
import nearjoin.records.spelling.TextShapes;
import nearjoin.records.spelling.ValueSpelling;
import nearjoin.records.spelling.WordSpelling;

/** The steps of {@code docs/records.md} that roles take before their own. */
final class FieldSpelling {
  /** That of the tokeniser's rules for whole values. */
  private static final int REVISION = 1;

  /**
   * The scripts whose Latin spelling keeps names apart, and is what people write. In the others it
   * loses tones, vowels or consonants, so that strangers would agree.
   */
  private static final Pattern SPELT_IN_LATIN =
      Pattern.compile(
          "[\\p{IsCyrillic}\\p{IsGreek}\\p{IsArmenian}\\p{IsGeorgian}\\p{IsHangul}\\p{IsHiragana}\\p{IsKatakana}\u3099\u309aー]+");

  /** Folding took the mark off the last letter of Андрей. */
  private static final Pattern SHORT_I = Pattern.compile("(?<=[АЕИОУЫЭЮЯІ])И$");

  private static final Pattern HAN = Pattern.compile("\\p{IsHan}+");
  private static final Pattern SIGNS = Pattern.compile("[^\\p{L}\\p{M}\\p{Sc}]+");

  /** Step 6. */
  private static final Pattern WORD =
      Pattern.compile(
          "(?:[A-Z0-9\\P{ASCII}]++(?:(?:(?<=[0-9])[-/]|[-/.,:](?<=[-/]|[0-9].)(?=[0-9])|(?<![0-9])['`](?![0-9]))(?=[A-Z0-9\\P{ASCII}]))?+)++");

  private static final Pattern PIECE =
      Pattern.compile("\\p{IsHan}|[A-Z0-9\\P{ASCII}&&\\P{IsHan}]+");

  /** Loaded at the first text that needs it. */
  private static final class Chinese {
    static final Transliterator SIMPLIFIED = Transliterator.getInstance("Traditional-Simplified");
  }

  private FieldSpelling() {}

  static boolean isShape(String value) {
    char[] bare = value.trim().toCharArray();
    return bare.length > 0 && TextShapes.isShape(bare, 0, bare.length);
  }

  /** Step 2. */
  static String wholeValue(String value) {
    char[] bare = value.trim().toCharArray();
    return bare.length == 0
        ? value
        : Objects.requireNonNullElse(ValueSpelling.respell(bare, 0, bare.length, REVISION), value);
  }

  /** Steps 3 and 4. */
  static String folded(String text) {
    String bare = Markup.remove(text);
    return (Latin.isAscii(bare) ? bare : Folding.fold(bare)).toUpperCase(Locale.ROOT);
  }

  /** As {@link #folded}, but letters and currencies' signs stay as they are. */
  static String withPlainSigns(String text) {
    String bare = Markup.remove(text);
    return Latin.isAscii(bare) ? bare : replaced(SIGNS, bare, Folding::fold);
  }

  /** Takes {@link #folded} text. */
  static String latin(String folded) {
    if (Latin.isAscii(folded)) {
      return folded;
    }
    String spelt =
        replaced(
            SPELT_IN_LATIN, folded, it -> Latin.capitals(SHORT_I.matcher(it).replaceFirst("Й")));
    return replaced(HAN, spelt, it -> Chinese.SIMPLIFIED.transliterate(it));
  }

  /** Steps 5 to 7, on {@link #latin} text. Words are then cut at signs and Han characters. */
  static List<String> words(String latin) {
    if (hasOnlyPlainWords(latin)) {
      return Latin.words(latin);
    }
    String spaced =
        Latin.isAscii(latin)
            ? latin
            : new Segmenter()
                .separateWords(MappedText.of(latin.toCharArray(), 0, latin.length(), false))
                .toString();
    List<String> words = new ArrayList<>();
    for (Matcher found = WORD.matcher(spaced); found.find(); ) {
      String word = respelt(found.group().replace("'", "").replace("`", ""));
      NormalForms.matches(PIECE, word).forEach(words::add);
    }
    return words;
  }

  /** As most names and addresses have, and the patterns take several times as long. */
  private static boolean hasOnlyPlainWords(String text) {
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      boolean inANumber =
          c >= ',' && c <= '/' && at > 0 && WordSpelling.isDigit(text.charAt(at - 1));
      if (c >= 0x80 || c == '\'' || c == '`' || inANumber) {
        return false;
      }
    }
    return true;
  }

  private static String respelt(String word) {
    if (!WordSpelling.isDigit(word.charAt(0)) || !Latin.isAscii(word)) {
      return word;
    }
    byte[] bytes = (word + "  ").getBytes(US_ASCII);
    return new String(bytes, 0, WordSpelling.respell(bytes, 0, word.length()), US_ASCII);
  }

  private static String replaced(Pattern pattern, String text, UnaryOperator<String> change) {
    return pattern
        .matcher(text)
        .replaceAll(it -> Matcher.quoteReplacement(change.apply(it.group())));
  }
}
