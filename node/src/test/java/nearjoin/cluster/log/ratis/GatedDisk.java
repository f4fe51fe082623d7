package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;

/** The real disk, which notes the names that a sync has saved, and can hold up or fail a step. */
final class GatedDisk implements Disk {
  record Gate(CompletableFuture<Boolean> reached, CompletableFuture<Boolean> opened)
      implements AutoCloseable {
    Gate() {
      this(new CompletableFuture<>(), new CompletableFuture<>());
    }

    void pass() {
      reached.complete(true);
      opened.join();
    }

    void awaitArrival() {
      assertThat(reached).succeedsWithin(Duration.ofSeconds(30));
    }

    @Override
    public void close() {
      opened.complete(true);
    }
  }

  private final Map<String, Gate> gates = new ConcurrentHashMap<>();
  private final Map<Path, List<Path>> synced = new ConcurrentHashMap<>();
  private final AtomicBoolean failing = new AtomicBoolean();

  /** Holds up syncs of folders with this name, and the opening of files in them. */
  Gate holdAt(String folderName) {
    Gate gate = new Gate();
    gates.put(folderName, gate);
    return gate;
  }

  void failNextSync() {
    failing.set(true);
  }

  List<Path> syncedNames() {
    return synced.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public FileChannel open(Path file, OpenOption... options) throws IOException {
    pass(file.resolveSibling(".").normalize());
    return Disk.super.open(file, options);
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    pass(folder);
    if (failing.getAndSet(false)) {
      throw new IOException("Input/output error");
    }
    try (Stream<Path> names = Files.list(folder)) {
      synced.put(folder, names.toList());
    }
  }

  private void pass(Path folder) {
    Gate gate = gates.get(String.valueOf(folder.getFileName()));
    if (gate != null) {
      gate.pass();
    }
  }
}
