package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SharedRanksTest {
  @TempDir Path byKeys;
  @TempDir Path byScan;

  /** It takes seconds, unless it tries all pairs of the 550,000 rows that repeat one rank. */
  @Test
  @Timeout(300)
  void aJoinEndsThoughManyStrangersShareAKey() throws InterruptedException {
    SignatureTable table = Tables.open(byKeys, Threshold.DEFAULT, new byte[0], SharedRanks.warm());
    new SharedRanks(1, 1, 1, 1, 7, true).write(0, 2_200_000, table);

    long[] pairs = Tables.joinNew(table, Integer.MAX_VALUE).pairs();

    assertThat(pairs.length / 2).isEqualTo(13_200);
  }

  static Stream<SharedRanks> shapes() {
    return Stream.of(
        new SharedRanks(1, 1, 1, 1, 6, true),
        new SharedRanks(1, 1, 1, 1, 3, true),
        new SharedRanks(4, 4, 1, 1, 9, false),
        new SharedRanks(4, 4, 1, 3, 1, false),
        new SharedRanks(4, 50, 1, 2, 3, false),
        new SharedRanks(4, 2, 40, 6, 1, false));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void keysFindWhatAScanFinds(SharedRanks shape) throws InterruptedException {
    Tuning keys = new Tuning(1 << 24, 1 << 18, 1 << 13, true, 0, SharedRanks.LOCAL_RANKS);
    Tuning scan = new Tuning(1 << 26, Long.MAX_VALUE, 1 << 13, false, Double.MAX_VALUE, 0);
    SignatureTable table = Tables.open(byKeys, Threshold.DEFAULT, new byte[0], keys);
    SignatureTable expected = Tables.open(byScan, Threshold.DEFAULT, new byte[0], scan);
    int[] ends = {0, 12_000, 13_000};
    for (int night = 0; night < 2; night++) {
      shape.write(ends[night], ends[night + 1], table);
      shape.write(ends[night], ends[night + 1], expected);

      long[] pairs = Tables.joinNew(expected, Integer.MAX_VALUE).pairs();

      assertThat(Tables.joinNew(table, Integer.MAX_VALUE).pairs()).isNotEmpty().isEqualTo(pairs);
    }
  }
}
