package nearjoin.join.signatures.lookup.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankMatrixTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "0.8,70,900,40000",
    "0.5,30,200,3000",
    "1,12,40,700",
    "0.9,900,60000,1500",
    "0.01,9,300,1",
    "0.75,400,500,2000"
  })
  void itFindsWhatAPlainScanFinds(String decimal, int size, int ranks, int count) {
    Random random = new Random(size);
    Threshold threshold = Threshold.parse(decimal);
    List<int[]> records = new ArrayList<>();
    SignatureList all = new SignatureList();
    for (int i = 0; i < count; i++) {
      records.add(
          i > 0 && random.nextBoolean()
              ? edited(records.get(random.nextInt(i)), ranks, random)
              : random.ints(size - random.nextInt(size / 3), 0, ranks).sorted().toArray());
      sign(records.getLast(), threshold, random, all);
    }
    try (Arena arena = Arena.ofConfined()) {
      RowFile.Rows rows =
          sink -> {
            for (int i = 0; i < count; i++) {
              sink.add(SignatureId.of(i % 7, i), all, i);
            }
          };
      RankMatrix matrix = new RankMatrix(folder, arena, new RowFile(folder, arena, rows));
      assertThat(folder).isEmptyDirectory();
      PairFilter filter = new PairFilter(threshold);
      long hits = 0;
      for (int asked = 0; asked < 200; asked++) {
        SignatureList one = new SignatureList();
        sign(edited(records.get(random.nextInt(count)), ranks + 9, random), threshold, random, one);
        Map<Integer, Long> found = new HashMap<>();
        matrix.search(Query.of(threshold, one, 0), (row, id) -> found.put(row, id) == null);
        assertThat(found)
            .isEqualTo(
                IntStream.range(0, count)
                    .filter(i -> filter.inDoubt(one, 0, all, i))
                    .boxed()
                    .collect(Collectors.toMap(i -> i, i -> SignatureId.of(i % 7, i))));
        hits += found.size();
      }
      assertThat(hits).isGreaterThan(20);
    }
  }

  /** Some only gain or only lose tokens, which takes them to the edge of the sizes that match. */
  private static int[] edited(int[] record, int ranks, Random random) {
    double lost = random.nextBoolean() ? 0 : random.nextDouble(0.25);
    int gained = random.nextBoolean() ? 0 : random.nextInt(record.length / 4 + 1);
    return IntStream.concat(
            IntStream.range(0, record.length)
                .filter(i -> i == 0 || random.nextDouble() >= lost)
                .map(i -> record[i]),
            random.ints(gained, 0, random.nextBoolean() ? ranks : ranks / 5))
        .sorted()
        .toArray();
  }

  private static void sign(int[] record, Threshold threshold, Random random, SignatureList out) {
    int prefix = record.length - record.length * threshold.p() / threshold.q();
    int length = Math.min(record.length, prefix + 3 + random.nextInt(3));
    while (length < record.length && record[length] == record[length - 1]) {
      length++;
    }
    char[] ranks = new char[length];
    for (int i = 0; i < length; i++) {
      ranks[i] = (char) record[i];
    }
    out.add(record.length, ranks, 0, length);
  }
}
