package nearjoin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreplaceableSecretTest {
  @Test
  void itGetsNoSuccessorThatTheClusterCouldHearOf(@TempDir Path folder) throws IOException {
    Path path = Files.writeString(folder.resolve("secret"), "old");
    Disk withMountedFile =
        new Disk() {
          @Override
          public void rename(Path from, Path to) throws IOException {
            throw new FileSystemException(to.toString(), null, "Device or resource busy");
          }
        };

    assertThatThrownBy(() -> new SecretFile(path, withMountedFile).newSuccessorOf("old"))
        .hasMessageContaining("busy");

    assertThat(path).hasContent("old");
    assertThat(folder).isDirectoryNotContaining(it -> !it.equals(path));
  }
}
