package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;
import nearjoin.common.identity.Stamps;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole log or backup that is mangled gives an error, or all the records as they were. */
class RestoreFuzzTest {
  private static final Fuzz FUZZ = Fuzz.ON_DISK.withTrials(50);

  @TempDir Path root;
  private final ByteArrayOutputStream backup = new ByteArrayOutputStream();
  private List<Path> folders;
  private Position end;

  @BeforeEach
  void writeAndBackUp() throws IOException {
    folders = List.of(root.resolve("store"));
    try (RecordStore store = open()) {
      store.write(puts(0, 4, "first"));
      store.write(puts(2, 6, "second"));
      end = store.position();
      store.backup().writeTo(backup);
    }
  }

  @Test
  void theOnlyCopyOfALog() throws IOException {
    Path log = new StoreFolders(Disk.REAL, Stamps.of("north"), folders).logs(0).getFirst();
    FUZZ.check(
        Files.readAllBytes(log),
        bytes -> {
          Files.write(log, bytes);
          assertOpensWhole();
        });
  }

  /** It is mangled before it is sealed, so only the log's own checksums can tell. */
  @Test
  void aBackup() {
    Path file = root.resolve("north.backup");
    FUZZ.check(
        backup.toByteArray(),
        bytes -> {
          Backup.save(new ByteArrayInputStream(bytes), Disk.REAL, file);
          Folders.delete(folders.getFirst());
          new Restore(Disk.REAL, Stamps.of("north"), folders).from(file, Restore.Mode.MERGE);
          assertOpensWhole();
        });
  }

  private void assertOpensWhole() {
    try (RecordStore store = open()) {
      assertThat(store.position()).isEqualTo(end);
    }
  }

  private RecordStore open() {
    return RecordStore.open(Disk.REAL, Stamps.of("north"), folders);
  }
}
