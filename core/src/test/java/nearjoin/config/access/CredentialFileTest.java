package nearjoin.config.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialFileTest {
  private static final Credential ANN = new Credential("ann", Role.AUDITOR, null);

  @TempDir Path folder;

  @Test
  void keepsOnlyTheHashOfASecretAndOnlyForItsOwner() throws IOException {
    Path file = folder.resolve("credentials.json");
    String secret = CredentialFile.add(file, ANN);
    assertThat(Files.readString(file)).doesNotContain(secret);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(new CredentialFile(file).holderOf(secret)).contains(ANN);
    assertThat(new CredentialFile(file).holderOf(secret + "x")).isEmpty();
    assertThatThrownBy(() -> CredentialFile.add(file, ANN)).hasMessageContaining("already");
  }

  @Test
  void damageIsRefusedOrChangesNothing() throws IOException {
    Path file = folder.resolve("credentials.json");
    String secret = CredentialFile.add(file, ANN);
    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * sound.length; bit += 3) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(file, damaged);
      try {
        assertThat(new CredentialFile(file).holderOf(secret)).contains(ANN);
      } catch (NearjoinException e) {
        assertThat(e.code()).isIn(ErrorCode.DAMAGED, ErrorCode.UNSUPPORTED_VERSION);
      }
    }
  }
}
