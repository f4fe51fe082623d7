package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.ibm.icu.text.BreakIterator;
import com.ibm.icu.util.ULocale;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The tokeniser, written again from docs/records.md with no regard for speed. It shares no code
 * with {@link Tokeniser}, so it shows whether the manual says enough. Change it from the manual.
 *
 * @param gram the N of {@code qgram:N}, or 0 for words
 */
record NaiveTokeniser(boolean canonical, int gram) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final String LETTER = "[A-Z0-9\\P{ASCII}]";
  private static final Pattern EDGES =
      Pattern.compile("\\A[\\x00-\\x20&&[^\\x1B]]+|[\\x00-\\x20&&[^\\x1B]]+\\z");

  Set<String> tokens(String value) {
    Set<String> tokens = new TreeSet<>();
    for (String part : canonical ? nestedValues(trim(value)) : List.of(value)) {
      String text = trim(part);
      if (canonical) {
        text = NaiveMarkup.strip(NaiveSpelling.ofValue(text));
      }
      text = NaiveFolding.fold(text);
      for (String word : words(gram == 0 ? segment(text) : text)) {
        tokens.addAll(grams(canonical ? NaiveSpelling.ofWord(word) : word));
      }
    }
    return tokens;
  }

  private static String trim(String value) {
    return EDGES.matcher(value).replaceAll("");
  }

  /** Step 1. */
  private static List<String> nestedValues(String value) {
    if (!value.startsWith("[") && !value.startsWith("{")) {
      return List.of(value);
    }
    try (JsonParser parser = JSON.createParser(value)) {
      parser.nextToken();
      NaiveShapes.Node tree = NaiveShapes.read(parser);
      return parser.nextToken() == null ? tree.counted() : List.of(value);
    } catch (IOException _) {
      return List.of(value);
    }
  }

  /** Step 5. */
  private static String segment(String text) {
    StringBuilder spaced = new StringBuilder();
    StringBuilder run = new StringBuilder();
    for (int character : (text + " ").codePoints().toArray()) {
      if (NaiveFolding.UNSPACED.contains(character)) {
        run.appendCodePoint(character);
        continue;
      }
      if (!run.isEmpty()) {
        BreakIterator breaks = BreakIterator.getWordInstance(ULocale.ROOT);
        breaks.setText(run.toString());
        for (int from = breaks.first(), to; (to = breaks.next()) != BreakIterator.DONE; from = to) {
          spaced.append(' ').append(run, from, to).append(' ');
        }
        run.setLength(0);
      }
      spaced.appendCodePoint(character);
    }
    return spaced.toString();
  }

  /** Step 6. */
  private List<String> words(String text) {
    String apostrophe = canonical ? "['`]" : "'";
    String joiner =
        String.join(
            "|",
            "(?<!\\d)" + apostrophe + "(?!\\d)",
            "(?<=\\d)[-/]",
            "[-/](?=\\d)",
            "(?<=\\d)[.,:](?=\\d)");
    Matcher word = Pattern.compile(LETTER + "+((" + joiner + ")" + LETTER + "+)*").matcher(text);
    return word.results().map(found -> found.group().replaceAll("['`]", "")).toList();
  }

  private List<String> grams(String word) {
    int[] characters = word.codePoints().toArray();
    if (gram == 0 || characters.length < gram) {
      return List.of(word);
    }
    List<String> grams = new ArrayList<>();
    for (int from = 0; from + gram <= characters.length; from++) {
      grams.add(new String(characters, from, gram));
    }
    return grams;
  }
}
