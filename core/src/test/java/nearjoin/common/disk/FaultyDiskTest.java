package nearjoin.common.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyDiskTest {
  private static final String ABSENT = "(absent)";
  @TempDir Path root;

  private interface Scenario {
    void play(FaultyDisk disk, Path file) throws IOException;
  }

  @Test
  void syncedBytesSurviveAndUnsyncedOnesAreDroppedTornOrKept() throws IOException {
    String tail = "t".repeat(2000);
    Set<String> outcomes =
        outcomesOf(
            (disk, file) -> {
              append(disk, file, "synced", true);
              disk.syncFolder(file.getParent());
              append(disk, file, tail, false);
            });
    assertThat(outcomes).allMatch(content -> content.startsWith("synced"));
    assertThat(outcomes).contains("synced", "synced" + tail).anyMatch(text -> text.contains("\0"));
  }

  /** The watcher of a simulation takes a lock under which other threads cut the power. */
  @Test
  void aWatcherHearsOfANewFoldersSyncsOutsideTheDisksLock() throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    Map<Path, Boolean> underLock = new HashMap<>();
    disk.watchSyncs(path -> underLock.put(path, Thread.holdsLock(disk)));

    disk.createFolder(root.resolve("a/b"));

    assertThat(underLock).containsKeys(root, root.resolve("a")).doesNotContainValue(true);
  }

  /** A node clears working folders away past the disk, and so past its lock. */
  @Test
  void aCrashCopesWithAFolderThatIsBeingDeleted() throws Exception {
    for (int seed = 0; seed < 300; seed++) {
      Path folder = Files.createTempDirectory(root, "life");
      FaultyDisk disk = new FaultyDisk(seed);
      for (int file = 0; file < 4; file++) {
        replace(disk, Files.createTempDirectory(folder, "part").resolve("file"), false);
      }
      FutureTask<Path> deletion = new FutureTask<>(() -> Folders.empty(folder));
      Thread.startVirtualThread(deletion);

      assertThatCode(disk::crash).doesNotThrowAnyException();
      var _ = deletion.get();
    }
  }

  @Test
  void aNewFileNeedsItsFolderSynced() throws IOException {
    assertThat(outcomesOf((disk, file) -> append(disk, file, "new", true)))
        .containsExactlyInAnyOrder("new", ABSENT);
  }

  @Test
  void anUnsyncedRenameMayBeUndone() throws IOException {
    assertThat(outcomesOf((disk, file) -> replace(disk, file, true)))
        .containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void aRenameDoesNotSyncTheContent() throws IOException {
    assertThat(outcomesOf((disk, file) -> replace(disk, file, false)))
        .containsExactlyInAnyOrder("old", "new", "");
  }

  @Test
  void unsyncedDeletionsAndTruncationsMayBeUndone() throws IOException {
    Scenario truncateThenDelete =
        (disk, file) -> {
          Files.writeString(file, "old");
          try (FileChannel channel = disk.open(file, WRITE)) {
            channel.truncate(1);
          }
          disk.delete(file);
        };
    assertThat(outcomesOf(truncateThenDelete)).containsExactlyInAnyOrder("old", "o", ABSENT);
  }

  @Test
  void aFullDiskCutsTheWriteUntilItHeals() throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    Path file = root.resolve("file");
    disk.limitRoom(root, 3);
    assertThatThrownBy(() -> append(disk, file, "abcde", true)).hasMessageContaining("No space");
    disk.heal();
    append(disk, file, "!", true);
    assertThat(file).hasContent("abc!");
  }

  @Test
  void aFailedSyncMakesNothingDurable() throws IOException {
    Scenario failing =
        (disk, file) -> {
          Files.writeString(file, "a");
          disk.failSyncs(1, 1);
          append(disk, file, "b", true);
          assertThatThrownBy(() -> append(disk, file, "c", true)).isInstanceOf(IOException.class);
        };
    assertThat(outcomesOf(failing)).containsExactlyInAnyOrder("ab", "abc");
  }

  @Test
  void nothingWorksAfterAScheduledCrash() throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    Path file = root.resolve("file");
    disk.crashAfter(2);
    append(disk, file, "a", true);
    assertThatThrownBy(() -> append(disk, file, "b", true)).hasMessage("The power is off");
    assertThatThrownBy(() -> disk.delete(file)).hasMessage("The power is off");
    assertThat(disk.restarted().hasCrashed()).isFalse();
  }

  private Set<String> outcomesOf(Scenario scenario) throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 60; seed++) {
      Path file = Files.createTempDirectory(root, "life").resolve("file");
      FaultyDisk disk = new FaultyDisk(seed);
      scenario.play(disk, file);
      disk.crash();
      outcomes.add(Files.exists(file) ? Files.readString(file) : ABSENT);
    }
    return outcomes;
  }

  private static void replace(Disk disk, Path file, boolean sync) throws IOException {
    Files.writeString(file, "old");
    append(disk, file.resolveSibling("next"), "new", sync);
    disk.rename(file.resolveSibling("next"), file);
  }

  private static void append(Disk disk, Path file, String text, boolean sync) throws IOException {
    try (FileChannel channel = disk.open(file, CREATE, APPEND)) {
      channel.write(ByteBuffer.wrap(text.getBytes(US_ASCII)));
      if (sync) {
        channel.force(false);
      }
    }
  }
}
