package nearjoin.server.trail;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.PrivateFiles;
import org.apache.commons.io.input.BoundedInputStream;

/** The trail on one disk: a file of JSON Lines for each day, which is only ever appended to. */
class TrailCopy {
  private static final String SUFFIX = ".jsonl";

  private final Path folder;

  /** How many entries of each day went to the other copy alone, and are not yet repaired. */
  private final ConcurrentMap<String, Long> missed = new ConcurrentHashMap<>();

  /** Takes lines one by one. */
  interface Lines {
    void accept(String line) throws IOException;
  }

  /** A day's file as far as it went at some time, so without what was appended since. */
  record Prefix(TrailCopy copy, String day, long bytes) implements LineSource {
    @Override
    public void read(Lines reader) throws IOException {
      copy.read(day, bytes, reader);
    }
  }

  TrailCopy(Path folder) {
    this.folder = folder;
  }

  Prefix soFar(String day) throws IOException {
    return new Prefix(this, day, bytesOf(day));
  }

  /** Such as {@code 2027-01-31}, in no order. */
  List<String> days() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  Checkpoint checkpoint() {
    return Checkpoint.read(folder);
  }

  void save(Checkpoint checkpoint) throws IOException {
    PrivateFiles.protectFolder(folder);
    checkpoint.write(folder);
  }

  void noteMissed(String day) {
    missed.merge(day, 1L, Long::sum);
  }

  long missedOn(String day) {
    return missed.getOrDefault(day, 0L);
  }

  Set<String> daysMissed() {
    return Set.copyOf(missed.keySet());
  }

  /** Does nothing if it has missed more than that by now. */
  void noteRepaired(String day, long entries) {
    missed.remove(day, entries);
  }

  /** Sizes alone would not do: each copy may have missed an entry of the same length. */
  boolean equalsOn(String day, TrailCopy other) throws IOException {
    long bytes = bytesOf(day);
    return bytes == other.bytesOf(day)
        && (bytes == 0 || Files.mismatch(fileOf(day), other.fileOf(day)) < 0);
  }

  /** {@link Files#isRegularFile} would take a failing disk for an empty one. */
  private long bytesOf(String day) throws IOException {
    try {
      BasicFileAttributes file = Files.readAttributes(fileOf(day), BasicFileAttributes.class);
      return file.isRegularFile() ? file.size() : 0;
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  /** Returns once the lines are synced. */
  void append(String day, List<String> lines) throws IOException {
    boolean isNew = bytesOf(day) == 0;
    if (isNew) {
      PrivateFiles.protectFolder(folder);
    }
    // The line break comes first, so that a line which a power cut tore spoils no later one.
    Files.writeString(
        fileOf(day),
        "\n" + String.join("\n", lines),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND,
        StandardOpenOption.DSYNC);
    if (isNew) {
      Disk.REAL.syncFolder(folder);
    }
  }

  void read(String day, long bytes, Lines reader) throws IOException {
    if (bytes == 0) {
      return;
    }
    // Unlike Files.newBufferedReader, this reads on past a character that was torn.
    try (InputStream in =
            BoundedInputStream.builder().setPath(fileOf(day)).setMaxCount(bytes).get();
        BufferedReader lines = new BufferedReader(new InputStreamReader(in, UTF_8))) {
      for (String line; (line = lines.readLine()) != null; ) {
        if (!line.isEmpty()) {
          reader.accept(line);
        }
      }
    }
  }

  private Path fileOf(String day) {
    return folder.resolve(day + SUFFIX);
  }
}
