package nearjoin.server.review;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.Word;

/**
 * A field's text, cut into the words that the other record lacks and what lies between them. The
 * run's own tokeniser decides, so the marks explain the score: a word that merely moved to another
 * field, or changed its case or accents, is not marked.
 *
 * @param counted whether the field counts towards the score
 */
public record MarkedField(String name, boolean counted, List<Part> parts) {
  public record Part(String text, boolean differs) {}

  static List<MarkedField> allOf(byte[] fields, Tokeniser tokeniser, Predicate<String> shared) {
    List<MarkedField> marked = new ArrayList<>();
    Fields.valuesByField(fields)
        .forEach(
            (name, values) -> {
              String text = String.join("\n", values);
              boolean counted = tokeniser.counts(name);
              List<Word> words = counted ? words(values, tokeniser) : List.of();
              marked.add(new MarkedField(name, counted, cut(text, words, shared)));
            });
    return marked;
  }

  /** Placed in the values' joined text. Some rules apply only to a whole value. */
  private static List<Word> words(List<String> values, Tokeniser tokeniser) {
    List<Word> words = new ArrayList<>();
    int offset = 0;
    for (String value : values) {
      for (Word word : tokeniser.words(value)) {
        words.add(new Word(offset + word.start(), offset + word.end(), word.tokens()));
      }
      offset += value.length() + 1;
    }
    return words;
  }

  private static List<Part> cut(String text, List<Word> words, Predicate<String> shared) {
    BitSet differing = new BitSet();
    for (Word word : words) {
      if (!word.tokens().stream().allMatch(shared)) {
        differing.set(word.start(), word.end());
      }
    }
    List<Part> parts = new ArrayList<>();
    for (int from = 0, to; from < text.length(); from = to) {
      to = differing.get(from) ? differing.nextClearBit(from) : differing.nextSetBit(from);
      to = to < 0 ? text.length() : to;
      parts.add(new Part(text.substring(from, to), differing.get(from)));
    }
    return parts;
  }
}
