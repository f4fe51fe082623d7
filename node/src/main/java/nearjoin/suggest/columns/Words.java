package nearjoin.suggest.columns;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.Latin;

/** The few words by which columns and values are known, in several languages. */
final class Words {
  private static final Map<String, Set<String>> LISTS = read();
  static final Set<String> STREETS = list("streets");
  static final Set<String> FIRMS = list("firms");
  static final Set<String> PEOPLE = list("people");
  static final Set<String> PLACEHOLDERS = list("placeholders");
  static final Set<String> COMMON_NAMES = list("common_names");
  static final Set<String> RARE_NAMES = list("rare_names");

  private static final int SHORTEST_INSIDE_A_WORD = 5;
  private static final Pattern HUMP =
      Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{L})(?=[0-9])");

  private Words() {}

  static boolean nameSuggests(String column, ColumnRole role) {
    return nameHasAny(column, list(role.toString()));
  }

  /** Takes {@code year}, {@code month_of_year} or {@code day}. */
  static boolean nameSuggestsPartOfADate(String column, String part) {
    return wordsOf(column).stream().anyMatch(word -> list(part).stream().anyMatch(word::endsWith));
  }

  static boolean nameSuggestsNoRole(String column) {
    return nameHasAny(column, list("other"));
  }

  private static boolean nameHasAny(String column, Set<String> signs) {
    return wordsOf(column).stream()
        .anyMatch(
            word ->
                signs.contains(word)
                    || signs.stream()
                        .anyMatch(
                            it -> it.length() >= SHORTEST_INSIDE_A_WORD && word.contains(it)));
  }

  private static List<String> wordsOf(String column) {
    return Latin.words(HUMP.matcher(column).replaceAll(" "));
  }

  private static Set<String> list(String name) {
    return LISTS.getOrDefault(name, Set.of());
  }

  private static Map<String, Set<String>> read() {
    var lists = new Properties();
    try (InputStream in = Words.class.getResourceAsStream("words.properties")) {
      lists.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lists.stringPropertyNames().stream()
        .collect(Collectors.toMap(it -> it, it -> Set.copyOf(Latin.words(lists.getProperty(it)))));
  }
}
