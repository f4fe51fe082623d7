package nearjoin.server.trail;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;

/** A node's trail: one file of JSON Lines for each day (UTC). They are only ever appended to. */
public final class AuditTrail {
  private static final System.Logger LOG = System.getLogger(AuditTrail.class.getName());
  private static final String SUFFIX = ".jsonl";

  private final Path folder;

  /** Takes entries one by one. */
  public interface Reader {
    void accept(TrailEntry entry) throws IOException;
  }

  public AuditTrail(Path folder) {
    this.folder = folder;
  }

  /**
   * Returns once the entry is synced. If the disk is full, it goes to the node's log instead: an
   * operator must still be able to mend the cluster.
   */
  public synchronized void add(TrailEntry entry) {
    // The line break comes first, so that a line which a power cut tore spoils no later one.
    String line = "\n" + new String(Json.bytes(entry), UTF_8);
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Files.writeString(
          fileOf(entry.at()),
          line,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND,
          StandardOpenOption.DSYNC);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "The audit trail cannot be written (" + e + "). Its entry:" + line);
    }
  }

  /** In the order of writing. */
  public void readSince(Instant since, Reader reader) throws IOException {
    for (Path file : filesFrom(fileOf(since))) {
      try (BufferedReader lines =
          new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
        for (String line; (line = lines.readLine()) != null; ) {
          TrailEntry entry = line.isEmpty() ? null : parse(line, file);
          if (entry != null && !entry.at().isBefore(since)) {
            reader.accept(entry);
          }
        }
      }
    }
  }

  private List<Path> filesFrom(Path first) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.toString().endsWith(SUFFIX) && file.compareTo(first) >= 0)
          .sorted()
          .toList();
    }
  }

  private Path fileOf(Instant time) {
    return folder.resolve(LocalDate.ofInstant(time, ZoneOffset.UTC) + SUFFIX);
  }

  private static @Nullable TrailEntry parse(String line, Path file) {
    try {
      return Json.MAPPER.readValue(line, TrailEntry.class);
    } catch (JsonProcessingException e) {
      LOG.log(Level.WARNING, "{0} has a torn line, which is left out.", file);
      return null;
    }
  }
}
