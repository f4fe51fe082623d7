package nearjoin.server.node.context;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFileTest {
  @TempDir Path folder;

  @Test
  void aDamagedCopyIsPassedOverAndThenMended() throws IOException {
    StateFile<String> file = at("first", "second");
    file.save("kept");
    Files.writeString(folder.resolve("first"), "noise");
    assertThat(file.intactCopies()).containsExactly("kept");

    file.trySave("kept");
    assertThat(file.intactCopies()).containsExactly("kept", "kept");
  }

  @Test
  void aFailingDiskFailsASaveButDoesNotKeepATryFromTheOther() throws IOException {
    Files.createFile(folder.resolve("no-folder"));
    StateFile<String> file = at("no-folder/first", "second");
    assertThatThrownBy(() -> file.save("new")).isInstanceOf(NearjoinException.class);

    file.trySave("new");
    assertThat(file.intactCopies()).containsExactly("new");
  }

  private StateFile<String> at(String... names) {
    return StateFile.of(
        String.class,
        Stream.of(names)
            .map(it -> new SealedFile(Disk.REAL, folder.resolve(it), new FileFormat("test", 1)))
            .toList());
  }
}
