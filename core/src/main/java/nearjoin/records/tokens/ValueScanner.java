package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.function.IntUnaryOperator;
import nearjoin.records.spelling.Folding;
import nearjoin.records.spelling.MappedText;
import nearjoin.records.spelling.Markup;
import nearjoin.records.spelling.Segmenter;
import nearjoin.records.spelling.ValueSpelling;
import org.jspecify.annotations.Nullable;

/** Takes one value through the rules, in their order, and leaves its words in the scanner. */
final class ValueScanner {
  /** Hears where in a value its words were written. */
  interface Places {
    /** The scanner's next word stands for this range of the value. */
    void add(int start, int end);
  }

  private final WordScanner scanner;
  private final MatchSettings settings;
  private final boolean canonical;
  private final @Nullable Segmenter segmenter;

  ValueScanner(WordScanner scanner, MatchSettings settings) {
    this.scanner = scanner;
    this.settings = settings;
    canonical = settings.values() == Values.CANONICAL;
    // Q-grams need no dictionary, and do better without.
    segmenter = settings.gramLength() == 0 ? new Segmenter() : null;
  }

  void scan(char[] text, int from, int to, @Nullable Places places) {
    scan(text, from, to, places, true);
  }

  private void scan(char[] text, int from, int to, @Nullable Places places, boolean mayBeJson) {
    int start = from;
    int end = to;
    while (start < end && isBlank(text[start])) {
      start++;
    }
    while (start < end && isBlank(text[end - 1])) {
      end--;
    }
    if (start == end) {
      return;
    }
    if (canonical
        && mayBeJson
        && isBracketed(text[start], text[end - 1])
        && scanJson(text, start, end, places)) {
      return;
    }
    String respelt =
        canonical ? ValueSpelling.respell(text, start, end, settings.revision()) : null;
    if (respelt == null) {
      scanText(text, start, end, places);
    } else {
      scanText(respelt.toCharArray(), 0, respelt.length(), spanning(places, start, end));
    }
  }

  private void scanText(char[] text, int from, int to, @Nullable Places places) {
    int first = scanner.count();
    if (text.length == 0 || (text[from] < 0x80 && scanner.scan(text, from, to))) {
      if (places != null) {
        place(first, places, at -> at, at -> at + 1);
      }
      return;
    }
    scanner.keep(first);
    MappedText prepared = prepare(MappedText.of(text, from, to, places != null));
    scanner.scan(prepared.chars(), 0, prepared.length());
    if (places != null) {
      place(first, places, prepared::sourceStart, prepared::sourceEnd);
    }
  }

  private MappedText prepare(MappedText text) {
    MappedText folded = Folding.fold(canonical ? Markup.remove(text) : text);
    return segmenter == null ? folded : segmenter.separateWords(folded);
  }

  /** False, with no word added, if the text only looks like JSON. */
  private boolean scanJson(char[] text, int from, int to, @Nullable Places places) {
    if (!Fields.isJson(text, from, to)) {
      return false;
    }
    try (CountedValues values = CountedValues.ofCell(text, from, to, settings)) {
      for (JsonParser parser = values.parser; values.next(); ) {
        char[] value = parser.getText().toCharArray();
        int start = from + (int) parser.currentTokenLocation().getCharOffset();
        int end = from + (int) parser.currentLocation().getCharOffset();
        scan(value, 0, value.length, spanning(places, start, end), false);
      }
      return true;
    } catch (IOException e) {
      throw Fields.damaged();
    }
  }

  private void place(int first, Places places, IntUnaryOperator start, IntUnaryOperator end) {
    for (int word = first; word < scanner.count(); word++) {
      places.add(
          start.applyAsInt(scanner.textStart(word)), end.applyAsInt(scanner.textEnd(word) - 1));
    }
  }

  private static @Nullable Places spanning(@Nullable Places places, int start, int end) {
    return places == null ? null : (_, _) -> places.add(start, end);
  }

  private static boolean isBlank(char c) {
    return c <= ' ' && !Markup.mayStartAt(c);
  }

  static boolean isBracketed(char first, char last) {
    return (first == '[' && last == ']') || (first == '{' && last == '}');
  }
}
