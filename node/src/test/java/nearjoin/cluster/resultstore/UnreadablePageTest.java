package nearjoin.cluster.resultstore;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedWriter;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page beyond the end of a file raises the same signal as one on a bad sector. */
class UnreadablePageTest {
  private static final FileFormat FORMAT = new FileFormat("test", 1);
  private static final int COUNT = 100_000;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCountsAsDamageAndTheFileIsReplaced(boolean checkedBefore) throws IOException {
    byte[] content = new PagedWriter(FORMAT).numbers(COUNT, at -> at * 7919L % COUNT).finish();
    PagedStore store = new PagedStore(Disk.REAL, folder);
    PagedFile file = store.add(content);
    PackedNumbers numbers = file.open(FORMAT).numbers();
    if (checkedBefore) {
      assertThat(numbers.get(COUNT - 1)).isEqualTo(COUNT - 7919);
    }
    try (var channel =
        FileChannel.open(folder.resolve(PagedStore.fileName(file.digest())), WRITE)) {
      channel.truncate(content.length / 2);
    }

    assertThatThrownBy(() -> readWithTheErrorDelivered(numbers)).isNotNull();
    file.forgetChecks();
    assertThatThrownBy(() -> readWithTheErrorDelivered(numbers)).isNotNull();

    assertThat(file.isDamaged()).isTrue();
    assertThat(store.get(file.digest())).isEmpty();
    assertThat(store.add(content).open(FORMAT).numbers().get(COUNT - 1)).isEqualTo(COUNT - 7919);
  }

  /** Compiled code throws at the latest when a native method returns. */
  private static void readWithTheErrorDelivered(PackedNumbers numbers) {
    var _ = numbers.get(COUNT - 1);
    var _ = new Throwable().getStackTrace();
  }
}
