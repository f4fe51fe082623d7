package nearjoin.common.identity;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStampTest {
  private static final Stamp NORTH = new Stamp(new ClusterId(1), "north");

  @Test
  void aFolderStaysItsFirstClaimants(@TempDir Path root) {
    FolderStamp folder = new FolderStamp(Disk.REAL, root.resolve("new"));
    folder.claim(NORTH);
    assertFails(
        ErrorCode.BAD_INPUT,
        "belongs to north",
        () -> folder.claim(new Stamp(new ClusterId(2), "north")));
    assertFails(
        ErrorCode.BAD_INPUT,
        "belongs to north",
        () -> folder.claim(new Stamp(new ClusterId(1), "south")));
    assertThat(folder.read()).contains(NORTH);
  }

  @Test
  void aDamagedStampIsWrittenAgain(@TempDir Path root) throws IOException {
    Files.writeString(root.resolve(FolderStamp.FILE_NAME), "rubbish");
    FolderStamp folder = new FolderStamp(Disk.REAL, root);
    assertThat(folder.read()).isEmpty();
    folder.claim(NORTH);
    assertThat(folder.read()).contains(NORTH);
  }
}
