package nearjoin.records.roles;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spells text of any script in plain Latin capitals, as far as ICU can. */
public final class Latin {
  private static final Pattern FOREIGN_WORD =
      Pattern.compile("(?<![A-Za-z])[A-Za-z]*+\\P{ASCII}[A-Za-z\\P{ASCII}]*+");

  /** A word takes ICU tens of microseconds, and names recur. */
  private static final int MOST_REMEMBERED = 20_000;

  private static final int LONGEST_REMEMBERED = 24;
  private static final Map<String, String> REMEMBERED = new ConcurrentHashMap<>();

  /** Loaded at the first text that needs them. */
  private static final class Rules {
    static final Transliterator ACCENTS = Transliterator.getInstance("Latin-ASCII");

    /** Cyrillic and Greek as passports and maps spell them, and not as scholars do. */
    static final Transliterator SCRIPTS =
        Transliterator.getInstance("Russian-Latin/BGN; Greek-Latin/UNGEGN; Any-Latin");
  }

  private Latin() {}

  public static String capitals(String text) {
    return (isAscii(text)
            ? text
            : FOREIGN_WORD
                .matcher(text)
                .replaceAll(it -> Matcher.quoteReplacement(spelt(it.group()))))
        .toUpperCase(Locale.ROOT);
  }

  /** The runs of letters and digits of {@link #capitals}. An apostrophe does not end one. */
  public static List<String> words(String text) {
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    String plain = capitals(text) + " ";
    for (int at = 0, c; at < plain.length(); at += Character.charCount(c)) {
      c = plain.codePointAt(at);
      if (Character.isLetterOrDigit(c)) {
        word.appendCodePoint(c);
      } else if (c != '\'' && c != '`' && !word.isEmpty()) {
        words.add(word.toString());
        word.setLength(0);
      }
    }
    return words;
  }

  static boolean isAscii(String text) {
    int bits = 0;
    for (int at = 0; at < text.length(); at++) {
      bits |= text.charAt(at);
    }
    return bits < 0x80;
  }

  private static String spelt(String word) {
    if (word.length() > LONGEST_REMEMBERED) {
      return transliterated(word);
    } else if (REMEMBERED.size() >= MOST_REMEMBERED) {
      REMEMBERED.clear();
    }
    return REMEMBERED.computeIfAbsent(word, Latin::transliterated);
  }

  private static String transliterated(String word) {
    String latin =
        Rules.SCRIPTS.transliterate(Normalizer2.getNFKCCasefoldInstance().normalize(word));
    // The signs that keep a transliteration reversible are in nobody's own spelling.
    return Rules.ACCENTS.transliterate(latin.replaceAll("[·ʹʺʾʿ]", ""));
  }
}
