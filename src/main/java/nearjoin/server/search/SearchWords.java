package nearjoin.server.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/**
 * What a record must have, in any of its values or its id. A word such as {@code D-2019/4512} is
 * also found by any run of its <em>pieces</em>, such as {@code 2019/4512}.
 */
public record SearchWords(List<String> words) {
  private static final int MOST_CHARACTERS = 200;

  public static SearchWords of(String text) {
    if (text.length() > MOST_CHARACTERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A search has at most " + MOST_CHARACTERS + " characters.");
    }
    List<String> words = tokenise(tokeniser(), text).tokens();
    if (words.isEmpty()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "A search needs a word or a number.");
    }
    return new SearchWords(words);
  }

  /** Whole words of all fields, whatever a run's rules compare. */
  static Tokeniser tokeniser() {
    return new Tokeniser(MatchSettings.DEFAULT.inRevision(MatchSettings.LATEST_REVISION));
  }

  /** Its words, and those that {@link Parting} finds in them. */
  static List<TokenSet> wordsOf(Version record, Tokeniser tokeniser) {
    byte[] fields = record.fields();
    List<TokenSet> words = new ArrayList<>();
    words.add(tokeniser.tokenise(fields));
    words.add(tokenise(tokeniser, record.id()));
    Parting.of(fields).ifPresent(json -> words.add(tokeniser.tokenise(json)));
    Parting.of(record.id().getBytes(UTF_8))
        .ifPresent(id -> words.add(tokenise(tokeniser, new String(id, UTF_8))));
    return words;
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

  long[] hashesOfPieces() {
    LongStream.Builder hashes = LongStream.builder();
    words.forEach(word -> hashPieces(word.getBytes(UTF_8), hashes));
    return hashes.build().toArray();
  }

  boolean areAllIn(Version record, Tokeniser tokeniser) {
    List<String> own =
        wordsOf(record, tokeniser).stream().flatMap(it -> it.tokens().stream()).toList();
    return words.stream().allMatch(word -> own.stream().anyMatch(it -> hasRun(it, word)));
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

  private static TokenSet tokenise(Tokeniser tokeniser, String value) {
    String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(value));
    return tokeniser.tokenise(("{\"value\":\"" + quoted + "\"}").getBytes(UTF_8));
  }
}
