package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DownloadsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Downloads downloads = new Downloads(nanos::get);
  private final Response file = Response.json("file");

  @Test
  void aTicketIsGoodOnceAndForAMinute() {
    String used = downloads.offer(file);
    String late = downloads.offer(file);
    assertThat(downloads.take(used, _ -> {})).isSameAs(file);
    assertThat(downloads.take(used, _ -> {}).status()).isEqualTo(404);
    nanos.set(Downloads.LIFETIME.toNanos() + 1);
    assertThat(downloads.take(late, _ -> {}).status()).isEqualTo(404);
  }

  @Test
  void aTicketOutlastsARefusalForWantOfASlot() {
    String ticket = downloads.offer(file);
    LongConsumer noSlot =
        _ -> {
          throw RequestSlots.busy("64 downloads");
        };
    assertThatThrownBy(() -> downloads.take(ticket, noSlot)).hasMessageContaining("Try again");
    assertThat(downloads.take(ticket, _ -> {})).isSameAs(file);
  }

  @Test
  void onlySoManyMayWait() {
    IntStream.range(0, Downloads.MAX_WAITING).forEach(_ -> downloads.offer(file));
    assertThatThrownBy(() -> downloads.offer(file)).hasMessageContaining("waiting downloads");
  }
}
