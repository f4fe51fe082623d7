package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeCrowdsTest {
  private static final int RECORDS = 12_000;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"DRIFT, 1", "CHAIN, 1", "TWINS, 6000"})
  void aCrowdGivesNoPairsAndOneEdgeForEachFurtherMember(CrowdShapes shape, int clusters)
      throws InterruptedException {
    SignatureTable table = Tables.open(folder, new byte[0]);
    shape.write(RECORDS, table::add);
    JoinOutput joined = Tables.joinNew(table, 1);
    assertThat(joined.pairs()).isEmpty();
    assertThat(joined.newlyCrowded().length).isEqualTo(RECORDS);
    long[] edges = table.connectCrowded(joined.newlyCrowded(), new long[0], Tables.AMPLE);
    assertThat(edges.length / 2).isEqualTo(RECORDS - clusters);
    assertThat(table.connectCrowded(joined.newlyCrowded(), edges, Tables.AMPLE)).isEmpty();
  }
}
