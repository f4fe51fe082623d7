package nearjoin.records.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;
import nearjoin.common.identity.Stamp;
import nearjoin.common.identity.Stamps;
import nearjoin.records.tokens.ValidRecord;

/** One office's two folders, and the things that can befall them. */
record StoreFixture(Path store, Path mirror) {
  static final String OFFICE = "north";
  static final Stamp STAMP = Stamps.of(OFFICE);

  static StoreFixture in(Path root) {
    return new StoreFixture(root.resolve("store"), root.resolve("mirror"));
  }

  List<Path> folders() {
    return List.of(store, mirror);
  }

  RecordStore open() {
    return open(Disk.REAL);
  }

  RecordStore open(Disk disk) {
    return RecordStore.open(disk, STAMP, folders());
  }

  Restore restore() {
    return new Restore(Disk.REAL, STAMP, folders());
  }

  /** Opens the store, writes the records {@code from} to {@code to - 1}, and closes it. */
  Position fill(int from, int to, String text) {
    try (RecordStore opened = open()) {
      opened.write(puts(from, to, text));
      return opened.position();
    }
  }

  static Change put(String id, String text) {
    return Change.put(new ValidRecord(id, fields(text)));
  }

  static byte[] fields(String text) {
    return ("{\"text\":\"" + text + "\"}").getBytes(UTF_8);
  }

  static List<Change> puts(int from, int to, String text) {
    return IntStream.range(from, to).mapToObj(i -> put("id" + i, text + " " + i)).toList();
  }

  static List<Version> scan(Snapshot snapshot) {
    List<Version> versions = new ArrayList<>();
    snapshot.scanAfter(0, sequence -> true, versions::add);
    return versions;
  }

  static Backup backUp(RecordStore store, Path file) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    store.backup().writeTo(stream);
    return Backup.save(new ByteArrayInputStream(stream.toByteArray()), Disk.REAL, file);
  }

  /** The folder's only log. */
  static Path logIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      List<Path> logs = files.filter(file -> file.toString().endsWith(".log")).toList();
      if (logs.size() != 1) {
        throw new AssertionError("Expected one log, found " + logs);
      }
      return logs.getFirst();
    }
  }

  /** Oldest first. */
  static List<Path> setAsideIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(it -> it.getFileName().toString().startsWith("set-aside-"))
          .sorted()
          .toList();
    }
  }

  static void flipByte(Path file, long offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) offset] ^= 0x10;
    Files.write(file, bytes);
  }

  static void copy(Path from, Path to) throws IOException {
    Folders.delete(to);
    Files.createDirectories(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
  }
}
