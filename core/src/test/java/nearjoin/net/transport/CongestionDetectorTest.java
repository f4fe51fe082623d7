package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  @Test
  void onlyBulkForManyPeersEarnsASilentPeerGraceAndOnlySoMuch() {
    assertThat(graceAfter(10, 100, 16_000))
        .isBetween(Duration.ofSeconds(19), Duration.ofSeconds(20));
    assertThat(graceAfter(600, 100, 16_000)).isEqualTo(Duration.ofMinutes(2));
    assertThat(graceAfter(10, 3, 16_000)).isZero();
    assertThat(graceAfter(10, 100, 50)).isZero();
  }

  /** A hundred frames a second, from the peers in turn. */
  private static Duration graceAfter(int seconds, int peers, int frameBytes) {
    CongestionDetector congestion = new CongestionDetector(0);
    for (int frame = 0; frame < 100 * seconds; frame++) {
      congestion.note("peer" + frame % peers, frameBytes, frame * 10_000_000L);
    }
    return Duration.ofNanos(congestion.graceNanos(0));
  }
}
