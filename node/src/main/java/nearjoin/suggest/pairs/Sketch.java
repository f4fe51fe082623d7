package nearjoin.suggest.pairs;

import com.carrotsearch.hppc.LongHashSet;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.tokens.Fields;

/**
 * A record without its text: for each of some roles, the ascending hashes of its words and of its
 * 2-grams. Of a long value it has only the lowest.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Sketch(long[][] words, long[][] grams) {
  public static final int GRAM_LENGTH = 2;

  private static final int WORD_BYTES = 5;

  /** A gram is compared only with the few dozen of one other record. */
  private static final int GRAM_BYTES = 2;

  private static final int MOST_WORDS = 24;
  private static final int MOST_GRAMS = 128;

  public static Sketch of(byte[] fields, RoleReader reader, List<ColumnRole> roles) {
    Map<String, List<String>> record = Fields.valuesByField(fields);
    Map<ColumnRole, List<String>> wholes = new EnumMap<>(ColumnRole.class);
    var sketch = new Sketch(new long[roles.size()][], new long[roles.size()][]);
    for (int at = 0; at < roles.size(); at++) {
      ColumnRole role = roles.get(at);
      List<String> words =
          role.from(wholes.computeIfAbsent(role.whole(), it -> reader.words(it, record)));
      sketch.words[at] = hashes(words, WORD_BYTES, MOST_WORDS);
      sketch.grams[at] =
          hashes(
              role.isWhole() ? role.tokens(words, GRAM_LENGTH) : List.of(), GRAM_BYTES, MOST_GRAMS);
    }
    return sketch;
  }

  /** A hash of the roles that have a bit in the key, or 0 if the record lacks one. */
  public long valueOf(int key) {
    long value = key;
    for (int left = key; left != 0; left &= left - 1) {
      long[] own = words[Integer.numberOfTrailingZeros(left)];
      if (own.length == 0) {
        return 0;
      }
      for (long word : own) {
        value = Hashes.mix(value) + word;
      }
    }
    return value;
  }

  public ByteWriter write(ByteWriter out) {
    out.number(words.length);
    for (int at = 0; at < words.length; at++) {
      write(words[at], WORD_BYTES, out);
      write(grams[at], GRAM_BYTES, out);
    }
    return out;
  }

  public static Sketch read(ByteReader in) {
    int roles = in.below(Integer.SIZE);
    var sketch = new Sketch(new long[roles][], new long[roles][]);
    for (int at = 0; at < roles; at++) {
      sketch.words[at] = read(WORD_BYTES, in);
      sketch.grams[at] = read(GRAM_BYTES, in);
    }
    return sketch;
  }

  private static long[] hashes(List<String> texts, int bytes, int most) {
    var distinct = new LongHashSet(texts.size());
    texts.forEach(
        it ->
            distinct.add(
                Hashing.xxh3_64().hashCharsToLong(it) >>> (Long.SIZE - Byte.SIZE * bytes)));
    long[] hashes = distinct.toArray();
    Arrays.sort(hashes);
    return Arrays.copyOf(hashes, Math.min(most, hashes.length));
  }

  private static void write(long[] hashes, int bytes, ByteWriter out) {
    out.number(hashes.length);
    Arrays.stream(hashes).forEach(it -> out.fixed(it, bytes));
  }

  private static long[] read(int bytes, ByteReader in) {
    return LongStream.range(0, in.below(MOST_GRAMS + 1)).map(_ -> in.fixed(bytes)).toArray();
  }
}
