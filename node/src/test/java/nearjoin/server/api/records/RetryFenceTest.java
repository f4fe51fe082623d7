package nearjoin.server.api.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RetryFenceTest {
  private final RetryFence fence = new RetryFence();

  @Test
  void anAbandonedAttemptStopsOnceItsRetryBegins() {
    RetryFence.Attempt first = fence.begin("key", 1);
    assertThat(first.write(() -> "saved")).isEqualTo("saved");
    RetryFence.Attempt second = fence.begin("key", 2);
    assertThatThrownBy(() -> first.write(() -> "saved")).hasMessageContaining("retry");
    assertThat(second.write(() -> "saved")).isEqualTo("saved");
  }

  @Test
  void anAttemptThatArrivesAfterItsRetryWritesNothing() {
    fence.begin("key", 3);
    for (int late = 1; late < 3; late++) {
      RetryFence.Attempt attempt = fence.begin("key", late);
      assertThatThrownBy(() -> attempt.write(() -> "saved")).hasMessageContaining("retry");
    }
    assertThat(fence.begin("other", 1).write(() -> "saved")).isEqualTo("saved");
  }
}
