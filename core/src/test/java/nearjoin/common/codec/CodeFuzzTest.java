package nearjoin.common.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Mangled integer codes are refused, or keep to the limits that their callers rely on. */
class CodeFuzzTest {
  private static final int KEY_LIMIT = 3000;

  @Test
  void byteCodes() {
    ByteWriter out = new ByteWriter().number(99).ascending(new long[] {0, 7, 1L << 40});
    Fuzz.DEFAULT.check(
        out.list(List.of("lot", "", "mill"), out::text).toBytes(),
        bytes -> {
          ByteReader in = new ByteReader(bytes);
          assertThat(in.below(100)).isBetween(0, 99);
          assertThat(in.ascending()).isSorted();
          assertThat(in.list(in::text)).hasSizeLessThan(bytes.length);
        });
  }

  @Test
  void rangeCodedKeys() {
    CountedKeys.Writer out = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    IntStream.range(0, 20).forEach(key -> out.add(7 * key * key, 1 + key % 4));
    Fuzz.DEFAULT.check(
        out.finish(),
        bytes -> {
          var in = new CountedKeys.Reader(bytes, KEY_LIMIT, CountedKeys.ONE_CONTEXT);
          for (int last = -1; in.next(); last = in.key()) {
            assertThat(in.key()).isStrictlyBetween(last, KEY_LIMIT);
            assertThat(in.count()).isPositive();
          }
        });
  }
}
