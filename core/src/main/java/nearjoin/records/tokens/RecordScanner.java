package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.function.Predicate;

/**
 * Leaves the words of a record's counted values in a scanner, in order.
 *
 * <p>{@link #scanParsed} defines them. {@link #scan} gives the same sooner: text that no rule but
 * the {@link WordScanner}'s can touch goes to {@link PlainText}, and other short values are scanned
 * once and remembered, since tables repeat them.
 */
final class RecordScanner {
  private static final int REMEMBERED_NAMES = 1 << 11;
  private static final int REMEMBERED_VALUES = 1 << 11;

  private final MatchSettings settings;
  private final boolean allCount;
  private final Predicate<String> counts;
  private final WordScanner words;
  private final ValueScanner values;
  private final PlainText plain;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final BytesCache<Boolean> countsByName;
  private final BytesCache<WordScanner.Words> wordsByValue =
      new BytesCache<>(REMEMBERED_VALUES, this::wordsOf);

  RecordScanner(
      MatchSettings settings, Predicate<String> counts, WordScanner words, ValueScanner values) {
    this.settings = settings;
    this.counts = counts;
    this.words = words;
    this.values = values;
    allCount = settings.fields().isEmpty();
    plain = new PlainText(words);
    countsByName = new BytesCache<>(REMEMBERED_NAMES, name -> counts.test(new String(name, UTF_8)));
  }

  /** With {@code firstOnly}, it may stop after the first value that has a word. */
  void scan(byte[] fields, boolean firstOnly) {
    FlatMembers member = new FlatMembers(fields);
    while (member.next()) {
      if (allCount || countsByName.get(fields, member.nameFrom, member.nameTo)) {
        scanValue(fields, member.valueFrom, member.valueTo, member.plain);
      }
      if (firstOnly && hasWord()) {
        return;
      }
    }
    plain.flush();
    if (member.hasRest()) {
      scanParsed(member.rest(), firstOnly);
    }
  }

  void scanParsed(byte[] fields, boolean firstOnly) {
    try (CountedValues counted = CountedValues.ofRecord(fields, counts, settings)) {
      JsonParser parser = counted.parser;
      while (!(firstOnly && hasWord()) && counted.next()) {
        char[] text = parser.getTextCharacters();
        int from = parser.getTextOffset();
        values.scan(text, from, from + parser.getTextLength(), null);
      }
    } catch (IOException e) {
      throw Fields.damaged();
    }
  }

  private boolean hasWord() {
    plain.flush();
    return words.count() > 0;
  }

  private void scanValue(byte[] json, int from, int to, boolean isPlain) {
    if (isPlain && to - from < PlainText.CAPACITY && !WholeValueRules.mayApply(json, from, to)) {
      plain.add(json, from, to);
      return;
    }
    plain.flush();
    if (to - from <= BytesCache.LONGEST_KEY) {
      words.addAll(wordsByValue.get(json, from, to));
    } else {
      decodeAndScan(json, from, to);
    }
  }

  private WordScanner.Words wordsOf(byte[] value) {
    int first = words.count();
    decodeAndScan(value, 0, value.length);
    return words.takeFrom(first);
  }

  private void decodeAndScan(byte[] json, int from, int to) {
    if (JsonBytes.indexOf((byte) '\\', json, from, to) < to) {
      char[] text = Fields.unescaped(new String(json, from, to - from, UTF_8)).toCharArray();
      values.scan(text, 0, text.length, null);
    } else {
      CharBuffer text = CharBuffer.allocate(to - from);
      if (decoder.reset().decode(ByteBuffer.wrap(json, from, to - from), text, true).isError()) {
        throw Fields.damaged();
      }
      values.scan(text.array(), 0, text.position(), null);
    }
  }
}
