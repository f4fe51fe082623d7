package nearjoin.records.spelling;

import com.ibm.icu.text.BreakIterator;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts spaces between the words of scripts that are written without, by ICU's dictionaries. */
public final class Segmenter {
  /** Thai is the first such script. */
  private static final char FIRST_UNSPACED = 0xE00;

  private static final int REMEMBERED_RUNS = 8_192;
  private static final int LONGEST_REMEMBERED = 32;

  /** Loaded only for text that needs it. */
  private static final class Scripts {
    static final UnicodeSet UNSPACED =
        new UnicodeSet(
                "[[:Han:][:Hiragana:][:Katakana:][:Thai:][:Lao:][:Khmer:][:Myanmar:]\\u3099\\u309A\\u30FC]")
            .freeze();
  }

  /** Registries repeat their phrases, and a look-up here is ten times as fast as the dictionary. */
  private final Map<String, int[]> wordEnds = new HashMap<>();

  private @Nullable BreakIterator words;

  public MappedText separateWords(MappedText text) {
    MappedText spaced = null;
    int copied = 0;
    for (int at = 0; at < text.length(); at++) {
      int end = endOfRun(text, at);
      if (end == at) {
        continue;
      }
      spaced = spaced == null ? text.successor() : spaced;
      spaced.copy(text, copied, at);
      spaced.replace(text, at, end, " ");
      copied = at;
      for (int wordEnd : endsOfWords(new String(text.chars(), at, end - at))) {
        spaced.copy(text, copied, at + wordEnd);
        spaced.replace(text, at, end, " ");
        copied = at + wordEnd;
      }
      at = end - 1;
    }
    if (spaced == null) {
      return text;
    }
    spaced.copy(text, copied, text.length());
    return spaced;
  }

  private static int endOfRun(MappedText text, int from) {
    int at = from;
    while (at < text.length() && text.chars()[at] >= FIRST_UNSPACED) {
      int c = Character.codePointAt(text.chars(), at, text.length());
      if (!Scripts.UNSPACED.contains(c)) {
        break;
      }
      at += Character.charCount(c);
    }
    return at;
  }

  private int[] endsOfWords(String run) {
    if (run.length() > LONGEST_REMEMBERED) {
      return lookUp(run);
    }
    if (wordEnds.size() == REMEMBERED_RUNS) {
      wordEnds.clear();
    }
    return wordEnds.computeIfAbsent(run, this::lookUp);
  }

  private int[] lookUp(String run) {
    BreakIterator breaks = words == null ? BreakIterator.getWordInstance(ULocale.ROOT) : words;
    words = breaks;
    breaks.setText(run);
    return IntStream.iterate(breaks.next(), end -> end != BreakIterator.DONE, _ -> breaks.next())
        .toArray();
  }
}
