package nearjoin.server.review;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.Word;

/**
 * A field's text, cut into marked words and what lies between them. The run's own tokeniser
 * decides, so a word that merely changed its case or accents is not marked.
 *
 * @param columns if it is a role, the office's columns that make it
 * @param counted whether the field counts towards the score
 * @param same whether it is one that must agree
 */
public record MarkedField(
    String name, List<String> columns, boolean counted, boolean same, List<Part> parts) {
  /**
   * A stretch of the text.
   *
   * @param differs whether the other record lacks it in every field, which explains the score
   * @param moved whether the other record has it, but not in its field of the same name
   */
  public record Part(String text, boolean differs, boolean moved) {}

  static List<MarkedField> allOf(byte[] fields, byte[] others, MatchSettings rule) {
    // The marks should show how the rule would read a record, also where it cannot pair it.
    Tokeniser tokeniser = new Tokeniser(rule.withoutCoverage().withSame(null));
    Set<String> anywhere = Set.copyOf(tokeniser.tokenise(others).tokens());
    Map<String, Set<String>> byField = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Fields.valuesByField(others)
        .forEach(
            (name, values) -> {
              Set<String> tokens = byField.computeIfAbsent(name, _ -> new HashSet<>());
              words(values, tokeniser).forEach(word -> tokens.addAll(word.tokens()));
            });
    List<MarkedField> marked = new ArrayList<>();
    Fields.valuesByField(fields)
        .forEach(
            (name, values) -> {
              String text = String.join("\n", values);
              boolean counted = tokeniser.counts(name);
              List<Word> words = counted ? words(values, tokeniser) : List.of();
              BitSet differing = lackedBy(anywhere, words);
              BitSet moved = lackedBy(byField.getOrDefault(name, anywhere), words);
              moved.andNot(differing);
              marked.add(
                  new MarkedField(
                      name,
                      List.of(),
                      counted,
                      rule.mustAgreeIn(name),
                      cut(text, differing, moved)));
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

  private static BitSet lackedBy(Set<String> tokens, List<Word> words) {
    BitSet characters = new BitSet();
    words.stream()
        .filter(word -> !tokens.containsAll(word.tokens()))
        .forEach(word -> characters.set(word.start(), word.end()));
    return characters;
  }

  static List<Part> cut(String text, BitSet differing, BitSet moved) {
    List<Part> parts = new ArrayList<>();
    for (int from = 0, to = 1; from < text.length(); to++) {
      if (to == text.length()
          || differing.get(to) != differing.get(from)
          || moved.get(to) != moved.get(from)) {
        parts.add(new Part(text.substring(from, to), differing.get(from), moved.get(from)));
        from = to;
      }
    }
    return parts;
  }
}
