package nearjoin.common.disk;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Random;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealedFileTest {
  private static final FileFormat FORMAT = new FileFormat("test file", 2);
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_535, 65_536, 65_537, 200_000})
  void readsWhatWasWritten(int size) {
    file(Disk.REAL).write(bytes(size));
    assertThat(file(Disk.REAL).read()).isEqualTo(bytes(size));
  }

  @Test
  void everyFlippedByteAndEveryOtherLengthIsDamage() throws IOException {
    SealedFile file = file(Disk.REAL);
    file.write(bytes(100));
    byte[] intact = Files.readAllBytes(file.path());
    for (int i = 0; i < intact.length; i++) {
      byte[] flipped = intact.clone();
      flipped[i] ^= (byte) (1 << (i % 8));
      assertDamaged(file, flipped);
      assertDamaged(file, Arrays.copyOf(intact, i));
    }
    assertDamaged(file, Arrays.copyOf(intact, intact.length + 1));
  }

  @Test
  void aMangledFileIsRefusedOrReadsAsItWasWritten() throws IOException {
    SealedFile file = file(Disk.REAL);
    file.write(bytes(60));
    Fuzz.ON_DISK.check(
        Files.readAllBytes(file.path()),
        mangled -> {
          Files.write(file.path(), mangled);
          assertThat(file.read()).isEqualTo(bytes(60));
        });
  }

  @Test
  void tellsMissingTooOldTooNewAndForeignApart() {
    assertFails(ErrorCode.NOT_FOUND, "no file", file(Disk.REAL)::read);
    file(Disk.REAL).write(bytes(1));
    assertFails(ErrorCode.UNSUPPORTED_VERSION, "too old", () -> readAs("test file", 3));
    assertFails(ErrorCode.UNSUPPORTED_VERSION, "too new", () -> readAs("test file", 1));
    assertFails(ErrorCode.DAMAGED, "found 'test file'", () -> readAs("other", 2));
  }

  @Test
  void readsAnEarlierVersionOnlyIfTheFormatSaysSo() {
    file(Disk.REAL).write(bytes(1));
    Path path = file(Disk.REAL).path();
    assertThat(new SealedFile(Disk.REAL, path, new FileFormat("test file", 3, 2)).read())
        .isEqualTo(bytes(1));
    SealedFile later = new SealedFile(Disk.REAL, path, new FileFormat("test file", 4, 3));
    assertFails(ErrorCode.UNSUPPORTED_VERSION, "too old", later::read);
  }

  @Test
  void aCrashAtAnyStepLeavesTheOldContentOrTheNew() {
    for (int seed = 0; seed < 100; seed++) {
      FaultyDisk disk = new FaultyDisk(seed);
      file(disk).write(bytes(10));
      disk.crashAfter(seed % 10);
      try {
        file(disk).write(bytes(70_000));
        assertThat(file(disk.restarted()).read()).isEqualTo(bytes(70_000));
      } catch (NearjoinException e) {
        assertThat(e).hasMessageContaining("power is off");
        assertThat(file(disk.restarted()).read()).isIn(bytes(10), bytes(70_000));
      }
    }
  }

  @Test
  void aFullDiskKeepsTheOldContentAndLeavesNoLitter() {
    FaultyDisk disk = new FaultyDisk(1);
    file(disk).write(bytes(10));
    disk.limitRoom(root, 100);
    assertFails(ErrorCode.DISK_FAILED, "No space", () -> file(disk).write(bytes(1000)));
    assertThat(file(disk).read()).isEqualTo(bytes(10));
    assertThat(root.resolve("folder").toFile().list()).containsExactly("file");
  }

  @Test
  void aSecretIsReadableByItsOwnerOnly() throws IOException {
    file(Disk.REAL).ownerOnly().write(bytes(1));
    assertThat(Files.getPosixFilePermissions(file(Disk.REAL).path()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  private static void assertDamaged(SealedFile file, byte[] content) throws IOException {
    Files.write(file.path(), content);
    assertFails(ErrorCode.DAMAGED, file.path().toString(), file::verify);
  }

  private void readAs(String name, int version) {
    new SealedFile(Disk.REAL, file(Disk.REAL).path(), new FileFormat(name, version)).read();
  }

  private SealedFile file(Disk disk) {
    return new SealedFile(disk, root.resolve("folder/file"), FORMAT);
  }

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
