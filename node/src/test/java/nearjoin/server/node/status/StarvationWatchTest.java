package nearjoin.server.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StarvationWatchTest {
  private static final long TICK = StarvationWatch.TICK.toMillis();

  @AutoClose private final StarvationWatch watch = new StarvationWatch();
  private long now;
  private long collections;

  @Test
  void aProcessThatRunsATenthOfTheTimeIsNoticedUntilItRecovers() {
    for (int tick = 0; tick < 60; tick++) {
      wakeAfter(10 * TICK);
    }
    assertThat(watch.percent()).contains(90);

    for (int tick = 0; tick < 600; tick++) {
      wakeAfter(TICK);
    }
    assertThat(watch.percent()).isEmpty();
  }

  @Test
  void aBusyMachineThatAlsoPausesOnceIsNot() {
    for (int tick = 0; tick < 1_000; tick++) {
      wakeAfter(tick == 400 ? 3_600_000 : 2 * TICK);
      assertThat(watch.percent()).isEmpty();
    }
  }

  @Test
  void norAreTheCollectionsOfALargeHeap() {
    for (int tick = 0; tick < 1_000; tick++) {
      collections += tick % 2;
      wakeAfter(tick % 2 == 1 ? 2_000 : TICK);
      assertThat(watch.percent()).isEmpty();
    }
  }

  private void wakeAfter(long millis) {
    now += millis;
    watch.tick(now, collections);
  }
}
