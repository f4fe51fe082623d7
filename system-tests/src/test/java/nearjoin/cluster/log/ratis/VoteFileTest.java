package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.codec.Fuzz;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class VoteFileTest {
  private static final long TERM = 123_456;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void aMangledFileIsForgottenAndNeverGivesAnotherTerm(@TempDir Path folder) throws IOException {
    new VoteFile(folder).spend(TERM);
    Path file = folder.resolve("vote");
    Fuzz.ON_DISK.check(
        Files.readAllBytes(file),
        bytes -> {
          Files.write(file, bytes);
          long term = new VoteFile(folder).term();
          if (term == 0) {
            throw new IOException("Forgotten, which is this file's way to refuse.");
          }
          assertThat(term).isEqualTo(TERM);
        });
  }
}
