package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import nearjoin.common.SmallHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedLongMapTest {
  private static final long DEATHS = 2_000_000;
  private static final long VERSIONS = 3_000_001;
  private static final long STEP = 7919;

  @Test
  void twoMillionDeathsInAnyOrderFitASmallHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(48, getClass(), "fill", folder);
  }

  static void fill(Path unused) {
    PagedLongMap deaths = new PagedLongMap(Long.MAX_VALUE);
    LongStream.range(0, DEATHS).forEach(write -> deaths.put(write * STEP % VERSIONS, write));

    assertThat(
            LongStream.range(0, VERSIONS)
                .filter(
                    it -> deaths.get(it * STEP % VERSIONS) != (it < DEATHS ? it : Long.MAX_VALUE))
                .findAny())
        .isEmpty();
  }
}
