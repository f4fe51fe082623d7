package nearjoin.join.signatures.lookup.index;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VectorCounterTest {
  private static final int WORDS = 64;

  @TempDir Path folder;

  @Test
  void evenOnceCompiledItThrowsOnAPageThatCannotBeRead() throws IOException {
    Path file = Files.write(folder.resolve("strip"), new byte[256 * WORDS * Long.BYTES]);
    VectorCounter counter = new VectorCounter(new int[] {1, 50, 200}, WORDS);
    int[] needed = {1, 2, -1, 3, 1, 1, -1, 2};
    try (FileChannel channel = FileChannel.open(file, READ, WRITE);
        Arena arena = Arena.ofConfined()) {
      MemorySegment strip = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      for (int call = 0; call < 500_000; call++) {
        var _ = counter.rowsWithEnough(strip, 3, needed);
      }
      channel.truncate(4096);

      assertThatThrownBy(
              () -> {
                var _ = counter.rowsWithEnough(strip, 3, needed);
                // Compiled code throws at the latest when a native method returns.
                var _ = new Throwable().getStackTrace();
              })
          .isInstanceOf(InternalError.class);
    }
  }
}
