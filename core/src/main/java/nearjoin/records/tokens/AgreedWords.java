package nearjoin.records.tokens;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of a rule's {@link Agreement}. Each thread needs its own.
 *
 * <p>A record's <b>tag</b> is a hash of their words, and ends each of its tokens. So records that
 * agree score as they would without it, and others share no token.
 */
public final class AgreedWords {
  /** Digits would make the planner take every token for an identifier. */
  private static final String LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  /** Each letter has 5.69 bits of SHA-256, so two tags collide with a chance under 2^-130. */
  private static final int TAG_LETTERS = 23;

  private final List<List<String>> names;
  private final List<Tokeniser> readers;
  private final @Nullable RoleTokeniser byRole;
  private final boolean revised;
  private final Map<String, List<Set<String>>> placeholdersByFirstWord = new HashMap<>();

  /** Under a rule without an agreement, no field is lacked and none differs. */
  public AgreedWords(MatchSettings rule) {
    Agreement same = rule.same();
    revised = rule.revision() >= MatchSettings.ROLES_REVISION;
    names = same == null ? List.of() : same.fields();
    byRole = rule.byRole() == null ? null : new RoleTokeniser(rule);
    readers =
        byRole != null
            ? List.of()
            : names.stream().map(it -> new Tokeniser(rule.wordsOf(it))).toList();
    for (String placeholder : same == null ? List.<String>of() : same.none()) {
      List<String> words = wordsOf(readers.getFirst(), placeholder);
      if (!words.isEmpty()) {
        placeholdersByFirstWord
            .computeIfAbsent(words.getFirst(), _ -> new ArrayList<>())
            .add(Set.copyOf(words));
      }
    }
  }

  /** The names of each field in which the record has no word, or only placeholders. */
  public List<List<String>> lackedBy(byte[] record) {
    List<NavigableSet<String>> words = of(record);
    return namesOf(IntStream.range(0, names.size()).filter(at -> words.get(at).isEmpty()));
  }

  /** The names of each field in which two records disagree, each read as its office does. */
  public List<List<String>> differing(byte[] record, AgreedWords ofOther, byte[] other) {
    List<NavigableSet<String>> own = of(record);
    List<NavigableSet<String>> theirs = ofOther.of(other);
    return namesOf(
        IntStream.range(0, names.size()).filter(at -> !own.get(at).equals(theirs.get(at))));
  }

  /** By field, less the placeholders. Empty for one that the record lacks. */
  List<NavigableSet<String>> of(byte[] record) {
    if (byRole != null) {
      return byRole.agreedWords(record);
    }
    return readers.stream().map(it -> withoutPlaceholders(it, record)).toList();
  }

  /** The fields' names are no part of it, since offices differ in those. */
  static byte[] tag(List<NavigableSet<String>> words) {
    ByteWriter text = new ByteWriter();
    text.list(words, ofField -> text.list(ofField, text::text));
    byte[] digest = Hashes.sha256().digest(text.toBytes());
    byte[] tag = new byte[TAG_LETTERS];
    for (int at = 0; at < tag.length; at++) {
      tag[at] = (byte) LETTERS.charAt(Byte.toUnsignedInt(digest[at]) % LETTERS.length());
    }
    return tag;
  }

  private NavigableSet<String> withoutPlaceholders(Tokeniser field, byte[] record) {
    NavigableSet<String> words = new TreeSet<>(field.tokenise(record).tokens());
    Set<String> ofPlaceholders = new HashSet<>();
    for (String word : words) {
      placeholdersByFirstWord.getOrDefault(word, List.of()).stream()
          .filter(words::containsAll)
          .forEach(ofPlaceholders::addAll);
    }
    if (revised && !ofPlaceholders.isEmpty() && !isPlaceholder(words)) {
      // A real value keeps all its words, as 12 N Elm Street A does under N/A.
      Fields.valuesByField(record, field::counts).values().stream()
          .flatMap(List::stream)
          .map(value -> Set.copyOf(wordsOf(field, value)))
          .filter(it -> !isPlaceholder(it))
          .forEach(ofPlaceholders::removeAll);
    }
    words.removeAll(ofPlaceholders);
    return words;
  }

  private boolean isPlaceholder(Set<String> words) {
    return words.stream()
        .anyMatch(it -> placeholdersByFirstWord.getOrDefault(it, List.of()).contains(words));
  }

  private static List<String> wordsOf(Tokeniser field, String value) {
    return field.words(value).stream().flatMap(it -> it.tokens().stream()).toList();
  }

  private List<List<String>> namesOf(IntStream fields) {
    return fields.mapToObj(names::get).toList();
  }
}
