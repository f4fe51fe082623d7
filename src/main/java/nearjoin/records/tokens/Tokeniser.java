package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Turns records into token sets. It reuses its buffers, so each thread needs its own. */
public final class Tokeniser {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final Set<String> countedFields = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final WordScanner scanner = new WordScanner();
  private final TokenCollector collector;

  public Tokeniser(MatchSettings settings) {
    this(settings, HASHER);
  }

  Tokeniser(MatchSettings settings, Hasher64 hasher) {
    countedFields.addAll(settings.fields());
    collector = new TokenCollector(hasher, settings.gramLength());
  }

  /**
   * Names all that tokens and their hashes depend on, besides the settings. Java has no call for
   * its Unicode version, but the specification of each feature release fixes one.
   */
  public static String version() {
    return "rules-1 xxh3-64 unicode-of-java-" + Runtime.version().feature();
  }

  /** Tokenises the fields of a {@link ValidRecord}: a UTF-8 JSON object without the id. */
  public TokenSet tokenise(byte[] fields) {
    scanner.clear();
    collector.clear();
    Fields.forEachValue(fields, this::counts, this::scanValue);
    return collector.toSet(scanner.copyOfBuffer());
  }

  /** Whether the record can match any other. */
  public boolean hasTokens(byte[] fields) {
    return tokenise(fields).size() > 0;
  }

  /** Whether the values under this top-level field give tokens. */
  public boolean counts(String field) {
    return countedFields.isEmpty() || countedFields.contains(field);
  }

  /** The words of one value, in order and with repeats, for marking them in the text. */
  public List<Word> words(String text) {
    Folding.Traced folded = Folding.trace(text);
    List<Word> words = new ArrayList<>();
    scanner.clear();
    scanner.scan(
        folded.text(),
        0,
        folded.text().length,
        (utf8, start, end, textStart, textEnd) -> {
          collector.clear();
          collector.word(utf8, start, end, textStart, textEnd);
          List<String> tokens = collector.toSet(utf8).tokens();
          words.add(
              new Word(folded.sourceStarts()[textStart], folded.sourceEnds()[textEnd - 1], tokens));
        });
    return words;
  }

  private void scanValue(char[] text, int from, int to) {
    if (isAscii(text, from, to)) {
      scanner.scan(text, from, to, collector);
    } else {
      char[] folded = Folding.fold(new String(text, from, to - from)).toCharArray();
      scanner.scan(folded, 0, folded.length, collector);
    }
  }

  /** Four characters a turn, since C1 does not unroll loops. */
  private static boolean isAscii(char[] text, int from, int to) {
    int bits = 0;
    int at = from;
    for (; at < to - 3; at += 4) {
      bits |= text[at] | text[at + 1] | text[at + 2] | text[at + 3];
    }
    for (; at < to; at++) {
      bits |= text[at];
    }
    return bits < 0x80;
  }
}
