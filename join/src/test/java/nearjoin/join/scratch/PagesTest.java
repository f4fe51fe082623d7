package nearjoin.join.scratch;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagesTest {
  private static final int PAGE_BYTES = 5 << 16;

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 9})
  void pagesAreApartAndOnlyThoseBeyondTheMemoryReachTheFile(int reserved, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("pages");
    try (MappedFiles mapped = new MappedFiles()) {
      List<ByteBuffer> added = new ArrayList<>();
      try (Pages pages =
          new Pages(
              mapped,
              FileChannel.open(file, CREATE_NEW, READ, WRITE),
              PAGE_BYTES,
              3L * PAGE_BYTES)) {
        pages.reserve(reserved);
        for (int page = 0; page < 5; page++) {
          added.add(pages.add());
          assertThat(added.getLast()).isEqualTo(ByteBuffer.allocate(PAGE_BYTES));
          added.getLast().put(0, filled(page + 1));
        }
      }
      for (int page = 0; page < 5; page++) {
        assertThat(added.get(page)).isEqualTo(ByteBuffer.wrap(filled(page + 1)));
      }
    }
    ByteBuffer expected = ByteBuffer.allocate(3 * PAGE_BYTES);
    assertThat(file)
        .hasBinaryContent(expected.put(filled(0)).put(filled(4)).put(filled(5)).array());
  }

  private static byte[] filled(int value) {
    byte[] page = new byte[PAGE_BYTES];
    Arrays.fill(page, (byte) value);
    return page;
  }
}
