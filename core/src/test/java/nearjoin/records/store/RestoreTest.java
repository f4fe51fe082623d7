package nearjoin.records.store;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.records.store.StoreFixture.backUp;
import static nearjoin.records.store.StoreFixture.flipByte;
import static nearjoin.records.store.StoreFixture.logIn;
import static nearjoin.records.store.StoreFixture.puts;
import static nearjoin.records.store.StoreFixture.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.identity.Stamps;
import nearjoin.records.store.Restore.Mode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
  @TempDir Path root;
  private StoreFixture fixture;
  private Path file;
  private Position backedUp;
  private Position latest;

  @BeforeEach
  void backUpThenWriteMore() throws IOException {
    fixture = StoreFixture.in(root);
    file = root.resolve("north.backup");
    try (RecordStore store = fixture.open()) {
      store.write(puts(0, 1000, "early"));
      backedUp = backUp(store, file).position();
      store.write(puts(0, 500, "late"));
      latest = store.position();
    }
  }

  @Test
  void emptyDisksGetTheBackup() throws IOException {
    wipeBoth();
    assertThat(fixture.restore().from(file, Mode.MERGE)).isEqualTo(backedUp);
    assertOpensAt(backedUp);
  }

  @Test
  void aBackupOfACompactedLogRestoresToo() throws IOException {
    try (RecordStore store = fixture.open()) {
      assertThat(store.retainFrom(latest)).isTrue();
      backUp(store, file);
    }
    wipeBoth();
    fixture.restore().from(file, Mode.MERGE);
    assertOpensAt(latest);
  }

  @Test
  void aBackupMendsDamageAndLaterWritesStay() throws IOException {
    damageBoth(200);
    assertThat(fixture.restore().from(file, Mode.MERGE)).isEqualTo(latest);
    assertOpensAt(latest);
  }

  @Test
  void givingWritesUpMustBeAskedFor() throws IOException {
    damageBoth(Files.size(logIn(fixture.store())) - 1);
    byte[] damaged = Files.readAllBytes(logIn(fixture.store()));
    assertFails(ErrorCode.DAMAGED, "--salvage", () -> fixture.restore().from(file, Mode.MERGE));

    Position salvaged = fixture.restore().withoutBackup(Restore.Mode.SALVAGE);
    assertThat(salvaged.sequence()).isStrictlyBetween(backedUp.sequence(), latest.sequence());
    assertOpensAt(salvaged);
    assertThat(logIn(setAside())).hasBinaryContent(damaged);
  }

  @Test
  void anotherHistoryIsReplacedOnlyOnRequest() throws IOException {
    wipeBoth();
    fixture.fill(0, 2000, "other");
    assertFails(ErrorCode.DAMAGED, "diverged", () -> fixture.restore().from(file, Mode.MERGE));
    fixture.restore().from(file, Mode.REPLACE);
    assertOpensAt(backedUp);
    assertThat(logIn(setAside())).isNotEmptyFile();
  }

  @Test
  void aDamagedOrForeignBackupChangesNothing() throws IOException {
    Restore south = new Restore(Disk.REAL, Stamps.of("south"), fixture.folders());
    assertFails(ErrorCode.BAD_INPUT, "records of north", () -> south.from(file, Mode.REPLACE));
    flipByte(file, Files.size(file) - 1);
    assertFails(
        ErrorCode.DAMAGED, "north.backup", () -> fixture.restore().from(file, Mode.REPLACE));
    assertOpensAt(latest);
  }

  @Test
  void whereverARestoreBreaksOffTheFirstFolderUndoesItAndAStartLeavesNoOtherCopy()
      throws IOException {
    StoreFixture trial = StoreFixture.in(root.resolve("trial"));
    boolean crashed = true;
    for (int operations = 0; crashed; operations++) {
      StoreFixture.copy(fixture.store(), trial.store());
      StoreFixture.copy(fixture.mirror(), trial.mirror());
      FaultyDisk disk = new FaultyDisk(operations);
      disk.crashAfter(operations);
      try {
        new Restore(disk, StoreFixture.STAMP, trial.folders()).from(file, Mode.REPLACE);
      } catch (NearjoinException _) {
        assertThat(disk.hasCrashed()).isTrue();
      }
      crashed = disk.hasCrashed();
      for (Path folder : trial.folders()) {
        for (Path aside : StoreFixture.setAsideIn(folder)) {
          assertThat(logIn(aside)).hasSameBinaryContentAs(logIn(fixture.store()));
        }
      }
      try {
        trial.open().close();
      } catch (NearjoinException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.DAMAGED);
        trial.restore().from(file, Mode.REPLACE);
      }
      for (Path folder : trial.folders()) {
        assertThat(folder.toFile().list())
            .allMatch(
                name ->
                    name.matches(
                        "set-aside-.*|records-0+.log|records.lock|acknowledged|"
                            + FolderStamp.FILE_NAME));
      }
    }
  }

  @Test
  void aBackupIsTheSameBytesEachTimeItIsWrittenOrIsRefused() throws IOException {
    try (RecordStore store = fixture.open()) {
      Backup.Source backup = store.backup();
      ByteArrayOutputStream measured = new ByteArrayOutputStream();
      backup.writeTo(measured);
      store.write(puts(0, 10, "meanwhile"));
      ByteArrayOutputStream sent = new ByteArrayOutputStream();
      backup.writeTo(sent);
      assertThat(sent.toByteArray()).isEqualTo(measured.toByteArray());

      assertThat(store.retainFrom(latest)).isTrue();
      assertFails(ErrorCode.NOT_READY, "compacted", () -> backup.writeTo(sent));
    }
  }

  @Test
  void aRunningStoreCannotBeRestored() {
    try (RecordStore _ = fixture.open()) {
      assertFails(ErrorCode.NOT_ALLOWED, "in use", () -> fixture.restore().from(file, Mode.MERGE));
    }
  }

  @Test
  void aStreamThatBreaksOffKeepsTheEarlierBackup() throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    try (RecordStore store = fixture.open()) {
      store.backup().writeTo(whole);
    }
    byte[] earlier = Files.readAllBytes(file);
    InputStream cut =
        new ByteArrayInputStream(Arrays.copyOf(whole.toByteArray(), whole.size() - 1));
    assertFails(ErrorCode.UNREACHABLE, "broke off", () -> Backup.save(cut, Disk.REAL, file));
    assertThat(file).hasBinaryContent(earlier);
  }

  private void assertOpensAt(Position position) throws IOException {
    try (RecordStore store = fixture.open()) {
      assertThat(store.position()).isEqualTo(position);
      assertThat(scan(store.at(position))).hasSize(1000);
    }
    assertThat(logIn(fixture.mirror())).hasSameBinaryContentAs(logIn(fixture.store()));
  }

  private Path setAside() throws IOException {
    return StoreFixture.setAsideIn(fixture.store()).getFirst();
  }

  private void damageBoth(long offset) throws IOException {
    for (Path folder : fixture.folders()) {
      flipByte(logIn(folder), offset);
    }
  }

  private void wipeBoth() throws IOException {
    for (Path folder : fixture.folders()) {
      Folders.delete(folder);
    }
  }
}
