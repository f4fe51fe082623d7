package nearjoin.results.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import nearjoin.common.disk.FileFormat;
import org.junit.jupiter.api.Test;

class PackedNumbersTest {
  @Test
  void aScanFindsWhatSingleReadsFind() {
    Random random = new Random(5);
    // Groups of no width, and of several.
    int[] values =
        IntStream.range(0, 2000)
            .map(at -> at / 300 + random.nextInt(1 + at / 256 % 4 * 30))
            .toArray();
    FileFormat format = new FileFormat("test", 1);
    PackedNumbers numbers =
        PagedFile.inMemory(new PagedWriter(format).numbers(values).finish()).open(format).numbers();
    for (int round = 0; round < 200; round++) {
      int from = random.nextInt(values.length);
      int to = from + random.nextInt(values.length - from + 1);
      int lowest = random.nextInt(40);
      int highest = lowest - 1 + random.nextInt(40);
      assertThat(numbers.between(lowest, highest, from, to).stream().toArray())
          .isEqualTo(
              IntStream.range(0, to - from)
                  .filter(at -> values[from + at] >= lowest && values[from + at] <= highest)
                  .toArray());
    }
  }
}
