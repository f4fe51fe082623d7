package nearjoin.join.signatures.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SitesTest {
  private static final int RECORD_BYTES = 620;
  private static final Map<String, String> ONE_SITE =
      Map.of("a", "x", "b", "x", "c", "x", "d", "x");
  private static final Map<String, String> TWO_SITES =
      Map.of("a", "x", "b", "x", "c", "y", "d", "y");
  private static final CostModel LARGE = new CostModel(500_000_000, 20, 48);

  @Test
  void onlyALargeCellIsSliced() {
    assertThat(width(new CostModel(100_000, 20, 24), RECORD_BYTES)).isEqualTo(1);
    assertThat(width(LARGE, RECORD_BYTES)).isEqualTo(4);
  }

  @Test
  void cellsAreNotSlicedWhereEachHubAlreadyHasOne() {
    for (long disk : new long[] {1L << 32, 1L << 40}) {
      List<CellLoad> cells =
          ONE_SITE.keySet().stream()
              .map(it -> new CellLoad(new OwnerCapacity(it, 1, 8, 1L << 35, disk), 0.25))
              .toList();
      assertThat(new Sites(ONE_SITE, RECORD_BYTES).share(cells, LARGE))
          .extracting(CellLoad::width)
          .containsOnly(1);
    }
  }

  @Test
  void shorterRecordsGoToFewerHubsSoThatATenthOfTheDataIsNeverPassed() {
    Set<Integer> widths = new TreeSet<>();
    for (int bytes = 200; bytes <= RECORD_BYTES; bytes += 10) {
      int width = width(LARGE, bytes);
      widths.add(width);
      assertThat(LARGE.bytesOfARecord(Quorums.forwards(width))).isLessThan(bytes / 10.0);
    }
    assertThat(widths).containsExactly(1, 2, 3, 4);
  }

  @Test
  void aThinLinkIsRelievedByACutOnlyAcrossSites() {
    assertThat(cutsPay(ONE_SITE, RECORD_BYTES, 1_000_000)).isFalse();
    assertThat(cutsPay(TWO_SITES, RECORD_BYTES, 1_000_000)).isTrue();
  }

  @Test
  void recordsTooShortForSlicesAreCutWithinASite() {
    assertThat(cutsPay(ONE_SITE, 200, 1_000_000_000)).isTrue();
  }

  private static int width(CostModel model, int recordBytes) {
    return new Sites(ONE_SITE, recordBytes)
        .share(List.of(new CellLoad(hub("a", 1), 1)), model)
        .getFirst()
        .width();
  }

  private static boolean cutsPay(Map<String, String> ofHubs, int recordBytes, long link) {
    Sites sites = new Sites(ofHubs, recordBytes);
    List<OwnerCapacity> hubs = Stream.of("a", "b", "c", "d").map(it -> hub(it, link)).toList();
    return new PlacementCost(LARGE, sites, 600, Duration.ofHours(6))
        .mayGainFromCuts(sites.inTurns(hubs).subList(0, 2));
  }

  private static OwnerCapacity hub(String name, long link) {
    return new OwnerCapacity(name, link, 8, 1L << 35, 1L << 40);
  }
}
