package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sets the join by keys against a plain scan, which {@link TableJoinTest} sets against brute force.
 * These cells are large enough to fill matrices and blocks, and their nights are small.
 */
class KeyJoinTest {
  private static final List<String> THRESHOLDS = List.of("0.8", "0.8", "0.7", "0.9", "0.6");
  private static final int OFFICES = 4;

  @TempDir Path byKeys;
  @TempDir Path byScan;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void findsWhatAScanFinds(int seed) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    Threshold threshold = Threshold.parse(THRESHOLDS.get(seed % THRESHOLDS.size()));
    RandomSignatures source = RandomSignatures.ofStrangers(random, threshold);
    long memory = seed % 3 == 0 ? 1 << 19 : 1 << 26;
    Tuning keys = new Tuning(memory, 1 << 18, 1 << 13, true, 0, source.localRanks());
    Tuning scan = new Tuning(1 << 26, Long.MAX_VALUE, 1 << 13, false, Double.MAX_VALUE, 0);
    SignatureTable table = Tables.open(byKeys, threshold, new byte[0], keys);
    SignatureTable expected = Tables.open(byScan, threshold, new byte[0], scan);
    for (int night = 0; night < 2; night++) {
      for (int office = 0; office < OFFICES; office++) {
        SignatureList signatures = source.next(night == 0 ? 2500 : 250);
        long first = SignatureId.of(office, night * 10_000L);
        long[] ids = LongStream.range(first, first + signatures.count()).toArray();
        table.add(ids, signatures);
        expected.add(ids, signatures);
      }
      long[] pairs = Tables.joinNew(expected, Integer.MAX_VALUE).pairs();
      assertThat(pairs).isNotEmpty();
      assertThat(Tables.joinNew(table, Integer.MAX_VALUE).pairs()).isEqualTo(pairs);
    }
  }
}
