package nearjoin.server.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Version;

/**
 * What a record must have, in any of its values or its id. A word such as {@code D-2019/4512} is
 * also found by any run of its <em>pieces</em>, such as {@code 2019/4512}.
 *
 * <p>The tokeniser respells a whole value such as {@code 14 March 2019}, but not the same words in
 * a longer text. So a search and a record are each read both ways, and a record must have all words
 * of one of the search's readings. The others have any of its dates and numbers respelt where they
 * stand.
 */
public record SearchWords(List<List<String>> readings) {
  /** As in {@code Oct 3, 2021 9:05 pm}, with one to spare. */
  private static final int MOST_WORDS_OF_A_VALUE = 6;

  private static final int MOST_CHARACTERS = 200;

  /** Enough for eight values that have two spellings each. */
  private static final int MOST_MIXED_READINGS = 256;

  private static final Pattern OUTER_PUNCTUATION = Pattern.compile("^\\p{P}+|\\p{P}+$");

  public static SearchWords of(String text) {
    if (text.codePointCount(0, text.length()) > MOST_CHARACTERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A search has at most " + MOST_CHARACTERS + " characters.");
    }
    WordReader reader = new WordReader();
    List<List<String>> readings =
        Stream.concat(
                Stream.of(reader.canonical(text).tokens(), reader.asWritten(text).tokens()),
                byValues(text, reader).stream())
            .map(words -> words.stream().distinct().sorted().toList())
            .filter(words -> !words.isEmpty())
            .distinct()
            .toList();
    if (readings.isEmpty()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "A search needs a word or a number.");
    }
    return new SearchWords(readings);
  }

  /** A record may have one date or number as a value of its own, and another within a text. */
  private static Set<Set<String>> byValues(String text, WordReader reader) {
    List<String> words = List.of(text.strip().split("\\s+", -1));
    // By their number, the readings of the first words.
    List<Set<Set<String>>> readings = new ArrayList<>(List.of(Set.of(Set.of())));
    for (int to = 1; to <= words.size(); to++) {
      Set<Set<String>> next = new LinkedHashSet<>();
      extend(readings.getLast(), reader.asWritten(words.get(to - 1)).tokens(), next);
      for (int from = Math.max(0, to - MOST_WORDS_OF_A_VALUE); from < to; from++) {
        Set<Set<String>> before = readings.get(from);
        asValue(String.join(" ", words.subList(from, to)), reader)
            .ifPresent(tokens -> extend(before, tokens, next));
      }
      if (next.size() > MOST_MIXED_READINGS) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT,
            "The search has too many dates and numbers that can be spelt in two ways. Leave some out.");
      }
      readings.add(next);
    }
    return readings.getLast();
  }

  private static void extend(Set<Set<String>> readings, List<String> more, Set<Set<String>> sink) {
    for (Set<String> reading : readings) {
      sink.add(Stream.concat(reading.stream(), more.stream()).collect(Collectors.toSet()));
    }
  }

  /** A value makes one token, or some that the same words do not make in a longer text. */
  private static Optional<List<String>> asValue(String words, WordReader reader) {
    if (words.codePoints().anyMatch(Character::isDigit)) {
      for (String value : List.of(words, OUTER_PUNCTUATION.matcher(words).replaceAll(""))) {
        List<String> tokens = reader.canonical(value).tokens();
        if (tokens.size() == 1
            || !reader.canonical(value + " among other words").tokens().containsAll(tokens)) {
          return Optional.of(tokens);
        }
      }
    }
    return Optional.empty();
  }

  /** Reports the hash of each piece of a word. */
  static void hashPieces(byte[] word, LongConsumer sink) {
    long hash = 0;
    for (byte next : word) {
      if (isJoiner(next)) {
        sink.accept(Hashes.mix(hash));
      }
      hash = isJoiner(next) ? 0 : hash * 257 + next;
    }
    sink.accept(Hashes.mix(hash));
  }

  /** For each reading. */
  List<long[]> hashesOfPieces() {
    return readings.stream().map(SearchWords::hashesOfPieces).toList();
  }

  private static long[] hashesOfPieces(List<String> words) {
    LongStream.Builder hashes = LongStream.builder();
    words.forEach(word -> hashPieces(word.getBytes(UTF_8), hashes));
    return hashes.build().toArray();
  }

  boolean areAllIn(Version record, WordReader reader) {
    List<String> own = reader.wordsOf(record).stream().flatMap(it -> it.tokens().stream()).toList();
    Predicate<String> isOwn = word -> own.stream().anyMatch(it -> hasRun(it, word));
    return readings.stream().anyMatch(words -> words.stream().allMatch(isOwn));
  }

  private static boolean hasRun(String word, String run) {
    for (int at = word.indexOf(run); at >= 0; at = word.indexOf(run, at + 1)) {
      int end = at + run.length();
      if ((at == 0 || isJoiner(word.charAt(at - 1)))
          && (end == word.length() || isJoiner(word.charAt(end)))) {
        return true;
      }
    }
    return false;
  }

  static boolean isJoiner(int character) {
    return character == '-' || character == '/';
  }
}
