package nearjoin.records.sources;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.common.json.Json;
import nearjoin.records.rows.TableLayouts;

/**
 * The register on each disk, and as a restore has brought it from a backup. A copy is:
 *
 * <pre>
 * the office's stamp, except in a backup   the content as JSON   lineage (8)   generation
 * its machines, and then its notes, as JSON, apart since earlier releases refuse fields that they do not know
 * </pre>
 *
 * Among copies of one lineage, the highest generation counts. Nothing orders the others, such as
 * one that began on empty disks or before the upgrade, so they are merged.
 *
 * <p>An earlier release drops all after the JSON, but keeps the notes of loads. So the first note
 * names the lineage and generation too, and shows from which copy such a release went on.
 *
 * <p>One writer at a time.
 */
final class RegisterCopies {
  private static final System.Logger LOG = System.getLogger(RegisterCopies.class.getName());
  private static final long NO_LINEAGE = 0;

  /** No load can have a digest with spaces. */
  private static final String NAME_PREFIX = "copy ";

  /** {@code parent} names the copy of which an earlier release made this one, or is empty. */
  private record Copy(RegisterContent content, long lineage, long generation, String parent) {
    static Copy read(ByteReader in) throws IOException {
      RegisterContent content = Json.MAPPER.readValue(in.bytes(), RegisterContent.class);
      Predicate<LoadedFiles> isName = note -> note.digest().startsWith(NAME_PREFIX);
      String parent =
          content.loads().stream().filter(isName).map(LoadedFiles::digest).findAny().orElse("");
      content = content.withLoads(content.loads().stream().filter(isName.negate()).toList());
      if (in.remaining() == 0) {
        return new Copy(content, NO_LINEAGE, 0, parent);
      }
      long lineage = in.fixed(Long.BYTES);
      long generation = in.number();
      Map<String, List<String>> machines =
          in.remaining() == 0
              ? Map.of()
              : Json.MAPPER.readValue(in.bytes(), new TypeReference<>() {});
      SourceNotes notes =
          in.remaining() == 0
              ? SourceNotes.NONE
              : Json.MAPPER.readValue(in.bytes(), SourceNotes.class);
      return new Copy(content.withMachines(machines).withNotes(notes), lineage, generation, "");
    }

    static Copy first(RegisterContent content) {
      return new Copy(content, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), 0, "");
    }

    Copy next(RegisterContent changed) {
      return new Copy(changed, lineage, generation + 1, "");
    }

    String name() {
      return "%s%016x %d".formatted(NAME_PREFIX, lineage, generation);
    }

    byte[] toBytes() {
      List<LoadedFiles> notes = new ArrayList<>(content.loads());
      notes.addFirst(new LoadedFiles(name(), 0, 0));
      return new ByteWriter()
          .bytes(Json.bytes(content.withLoads(notes).withMachines(Map.of())))
          .fixed(lineage, Long.BYTES)
          .number(generation)
          .bytes(Json.bytes(content.machines()))
          .bytes(Json.bytes(content.notes()))
          .toBytes();
    }
  }

  private final List<SealedFile> files;
  private final Stamp stamp;

  /** To delete at the first save, or a later start would take them for newer than that. */
  private final List<SealedFile> takenIn = new ArrayList<>();

  private volatile Copy current;

  /**
   * Brings all files up to date, as far as their disks have room.
   *
   * @param kept the copies from before a restore, if that has been undone
   */
  RegisterCopies(
      List<SealedFile> files,
      Stamp stamp,
      SealedFile restored,
      List<SealedFile> kept,
      UnaryOperator<RegisterContent> atStart) {
    this.files = files;
    this.stamp = stamp;
    List<Copy> found = readAll(files, stamp);
    Stream.concat(Stream.of(restored), kept.stream())
        .filter(SealedFile::exists)
        .forEach(takenIn::add);
    boolean whole = found.size() == files.size() && takenIn.isEmpty();
    Optional<Copy> backedUp = JsonFile.read(restored, Copy::read);
    backedUp.ifPresent(found::add);
    Copy newest = newestOf(found);
    // A note that has moved past the store's end is dropped, and the backup's counts again.
    RegisterContent earlier =
        backedUp.map(copy -> ofRecords(atStart.apply(copy.content))).orElse(RegisterContent.EMPTY);
    // The notes that came back with the log are about its history. Newer ones are about another.
    List<Copy> withThisLog = readAll(kept, stamp);
    RegisterContent own = atStart.apply(newest.content);
    current =
        newest.next(
            (withThisLog.isEmpty()
                    ? own
                    : own.withLoads(List.of())
                        .withNotes(own.notes().withLayouts(TableLayouts.NONE))
                        .plus(ofRecords(atStart.apply(newestOf(withThisLog).content))))
                .plus(earlier));
    boolean upToDate =
        whole
            && current.content.equals(newest.content)
            && found.stream()
                .allMatch(it -> it.lineage == newest.lineage && it.generation == newest.generation);
    if (!(found.isEmpty() && withThisLog.isEmpty()) && !upToDate) {
      try {
        save(current.content);
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
    }
  }

  RegisterContent content() {
    return current.content;
  }

  byte[] forBackup() {
    return current.toBytes();
  }

  /** Throws unless every copy is durable. Its generation is used up even then. */
  void save(RegisterContent content) {
    Copy before = current;
    Copy after = before.next(content);
    current = before.next(before.content);
    byte[] bytes = stamp.write(new ByteWriter()).raw(after.toBytes()).toBytes();
    files.forEach(file -> file.write(bytes));
    for (SealedFile file : takenIn) {
      try {
        file.disk().delete(file.path());
      } catch (IOException e) {
        throw DiskErrors.cannotWrite(file.path(), e);
      }
    }
    takenIn.clear();
    current = after;
  }

  /** The part that describes the store's records, and so comes and goes with them. */
  private static RegisterContent ofRecords(RegisterContent content) {
    return RegisterContent.EMPTY
        .withLoads(content.loads())
        .withNotes(SourceNotes.NONE.withLayouts(content.notes().layouts()));
  }

  private static List<Copy> readAll(List<SealedFile> files, Stamp stamp) {
    List<Copy> found = new ArrayList<>();
    files.forEach(file -> JsonFile.readStamped(file, stamp, Copy::read).ifPresent(found::add));
    return found;
  }

  private static Copy newestOf(List<Copy> found) {
    Map<Long, Copy> byLineage = new LinkedHashMap<>();
    BinaryOperator<Copy> newer = BinaryOperator.maxBy(Comparator.comparingLong(Copy::generation));
    found.forEach(copy -> byLineage.merge(copy.lineage, copy, newer));
    // Of a copy from which an earlier release went on, only what that release dropped still counts.
    byLineage.replaceAll(
        (_, copy) ->
            found.stream().anyMatch(other -> other.parent.equals(copy.name()))
                ? copy.next(RegisterContent.EMPTY.withMachines(copy.content.machines()))
                : copy);
    return byLineage.size() == 1 && !byLineage.containsKey(NO_LINEAGE)
        ? byLineage.values().iterator().next()
        : Copy.first(
            byLineage.values().stream()
                .map(Copy::content)
                .reduce(RegisterContent.EMPTY, RegisterContent::plus));
  }
}
