package nearjoin.common.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RangeCodeTest {
  @Test
  void anyMixOfNumbersAndRawBitsComesBack() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      long[] values = random.longs(random.nextInt(200)).toArray();
      int[] widths = random.ints(values.length, 0, 65).toArray();
      RangeEncoder out = new RangeEncoder();
      NumberModel written = new NumberModel(2, seed % 5);
      for (int i = 0; i < values.length; i++) {
        written.write(out, i % 2, number(values[i], widths[i]));
        out.raw(seed % 2 == 0 ? values[i] : -1, widths[i]);
      }
      RangeDecoder in = new RangeDecoder(out.finish());
      NumberModel read = new NumberModel(2, seed % 5);
      for (int i = 0; i < values.length; i++) {
        long mask = widths[i] == 64 ? -1 : (1L << widths[i]) - 1;
        assertThat(read.read(in, i % 2)).isEqualTo(number(values[i], widths[i]));
        assertThat(in.raw(widths[i])).isEqualTo((seed % 2 == 0 ? values[i] : -1) & mask);
      }
    }
  }

  @Test
  void randomKeysCostWithinAFiftiethOfTheirEntropy() {
    int keys = 20_000;
    int range = 1 << 24;
    CountedKeys.Writer out = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    new Random(1).ints(0, range).distinct().limit(keys).sorted().forEach(key -> out.add(key, 1));
    double entropyBytes = keys * Math.log(Math.E * range / keys) / Math.log(2) / 8;
    assertThat((double) out.finish().length).isBetween(entropyBytes * 0.99, entropyBytes * 1.02);
  }

  private static int number(long value, int width) {
    return (int) (value >>> 33) >>> (width / 2);
  }
}
