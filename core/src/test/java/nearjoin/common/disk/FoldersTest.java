package nearjoin.common.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  private static final int FILES = 200;

  /** As a superseded task does, until it notices. */
  @Test
  void aFolderIsDeletedAlthoughFilesAreStillBeingAdded(@TempDir Path root) throws Exception {
    for (int trial = 0; trial < 30; trial++) {
      Path folder = Files.createDirectory(root.resolve("folder" + trial));
      CountDownLatch begun = new CountDownLatch(FILES / 10);
      Thread writer = Thread.ofPlatform().start(() -> fill(folder, begun));
      begun.await();

      Folders.delete(folder);

      writer.join();
      assertThat(folder).doesNotExist();
    }
  }

  private static void fill(Path folder, CountDownLatch begun) {
    try {
      for (int file = 0; file < FILES; file++) {
        Files.createFile(folder.resolve("file" + file));
        begun.countDown();
      }
    } catch (IOException _) {
      // The folder is gone.
    }
  }
}
