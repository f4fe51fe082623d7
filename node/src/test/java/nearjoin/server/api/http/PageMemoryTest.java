package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PageMemoryTest {
  @Test
  void aLongPageWaitsForSlowReadersAndAShortOneDoesNot() throws InterruptedException {
    PageMemory memory = new PageMemory(100 << 20);
    PageMemory.Share first = memory.take(1_000_000);
    first.keepOnly(30 << 20);
    memory.take(1_000_000).keepOnly(30 << 20);

    assertThatThrownBy(() -> memory.take(1_000_000)).hasMessageContaining("long pages");
    memory.take(50).close();
    first.close();
    memory.take(1_000_000).close();
  }
}
