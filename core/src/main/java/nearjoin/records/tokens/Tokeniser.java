package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns records into token sets. It reuses its buffers, so each thread needs its own. */
public final class Tokeniser {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** How {@code load} and {@code sync} rename a column whose name is taken. */
  private static final Pattern REPEAT = Pattern.compile(" \\([0-9]+\\)$");

  private final Set<String> countedFields = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final MatchSettings settings;
  private final Hasher64 hasher;
  private final @Nullable RoleTokeniser byRole;
  private final @Nullable AgreedWords agreed;
  private final Predicate<byte[]> covered;
  private final WordScanner words;
  private final ValueScanner scanner;
  private final RecordScanner records;
  private final TokenCollector collector;

  public Tokeniser(MatchSettings settings) {
    this(settings, HASHER);
  }

  Tokeniser(MatchSettings settings, Hasher64 hasher) {
    countedFields.addAll(settings.fields());
    this.settings = settings.requireOneRule();
    this.hasher = hasher;
    byRole = settings.byRole() == null ? null : new RoleTokeniser(settings);
    agreed = settings.same() == null || byRole != null ? null : new AgreedWords(settings);
    covered =
        byRole == null ? CoverageFilter.remembering(settings.coverage()) : byRole::meetsConditions;
    words = new WordScanner(settings);
    scanner = new ValueScanner(words, settings);
    records = new RecordScanner(settings, this::counts, words, scanner);
    collector = new TokenCollector(hasher, settings.gramLength());
  }

  /**
   * Names the code that tokens and their hashes depend on, under a {@link MatchSettings#revision}.
   * ICU's version is written out, since asking would load it; a test holds it to the build's.
   */
  public static String version(int revision) {
    return "rules-" + (2 + revision) + " xxh3-64 icu-79.1";
  }

  /** Tokenises the fields of a {@link ValidRecord}: a UTF-8 JSON object without the id. */
  public TokenSet tokenise(byte[] fields) {
    return lend(fields).copy();
  }

  /** The same tokens without a copy. They hold only until this tokeniser is next used. */
  public TokenSet lend(byte[] fields) {
    if (byRole != null) {
      return byRole.tokenise(fields, hasher);
    }
    List<NavigableSet<String>> toAgree = scanRecord(fields, false);
    TokenSet plain = collect(words.buffer(), 0, words.count());
    return toAgree.isEmpty() ? plain : plain.endingIn(AgreedWords.tag(toAgree), hasher);
  }

  /** Whether the record can match any other. It reads no further than the first word. */
  public boolean hasTokens(byte[] fields) {
    if (byRole != null) {
      return byRole.hasTokens(fields);
    }
    var _ = scanRecord(fields, true);
    return words.count() > 0;
  }

  /** Whether the values under this top-level field give tokens. A name covers its repeats. */
  public boolean counts(String field) {
    return countedFields.isEmpty()
        || countedFields.contains(field)
        || countedFields.contains(withoutRepeat(field));
  }

  /** As for {@link #counts}, with one name. */
  static boolean isNameOf(String field, String name) {
    return name.equalsIgnoreCase(field) || name.equalsIgnoreCase(withoutRepeat(field));
  }

  /** {@code owner} for the repeated column {@code owner (2)}. */
  private static String withoutRepeat(String field) {
    return field.endsWith(")") ? REPEAT.matcher(field).replaceFirst("") : field;
  }

  /**
   * The words of one value, in order and with repeats, for marking them in the text. They have no
   * tag.
   */
  public List<Word> words(String text) {
    List<int[]> places = new ArrayList<>();
    words.keep(0);
    scanner.scan(
        text.toCharArray(), 0, text.length(), (start, end) -> places.add(new int[] {start, end}));
    byte[] utf8 = words.buffer();
    List<Word> found = new ArrayList<>();
    for (int[] place : places) {
      found.add(
          new Word(place[0], place[1], collect(utf8, found.size(), found.size() + 1).tokens()));
    }
    return found;
  }

  /** Returns the words of each field that must agree, unless the record is not covered. */
  private List<NavigableSet<String>> scanRecord(byte[] fields, boolean firstOnly) {
    words.keep(0);
    if (!covered.test(fields)) {
      return List.of();
    }
    List<NavigableSet<String>> toAgree = agreed == null ? List.of() : agreed.of(fields);
    if (agreed != null && settings.coverage() != null && toAgree.stream().anyMatch(Set::isEmpty)) {
      return List.of();
    }
    records.scan(fields, firstOnly);
    return toAgree;
  }

  private TokenSet collect(byte[] utf8, int firstWord, int endWord) {
    collector.clear();
    for (int word = firstWord; word < endWord; word++) {
      collector.word(utf8, words.start(word), words.end(word));
    }
    return collector.lend(utf8);
  }
}
