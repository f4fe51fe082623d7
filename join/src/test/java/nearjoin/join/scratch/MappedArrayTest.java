package nearjoin.join.scratch;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedArrayTest {
  @TempDir Path folder;

  /** The name keeps its length, as it does with a bad sector. */
  @Test
  void aPageThatCannotBeReadLosesTheFile() throws IOException {
    Path file = folder.resolve("array");
    try (ArrayWriter out = new ArrayWriter(file, 4096)) {
      out.copy(ByteBuffer.allocate(300_000));
    }
    try (MappedFiles files = new MappedFiles()) {
      MappedArray array = MappedArray.open(file, files);
      Path mapped = Files.move(file, folder.resolve("mapped"));
      Files.copy(mapped, file);
      try (FileChannel channel = FileChannel.open(mapped, WRITE)) {
        channel.truncate(100_000);
      }

      assertThatThrownBy(array::requireIntact).isInstanceOf(LostFile.class);
    }
  }
}
