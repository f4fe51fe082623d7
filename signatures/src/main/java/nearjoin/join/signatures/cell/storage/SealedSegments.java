package nearjoin.join.signatures.cell.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * A folder of segments that never change, flags included. Each is written aside and then moved in,
 * so one that is listed was whole and synced. Any number of threads may use it.
 */
public record SealedSegments(Path folder) {
  private static final String DRAFT_PREFIX = "draft-";

  /** A row's size, its length and its share of the index. */
  private static final int MOST_BYTES_BESIDE_RANKS = 8;

  /** The two files of a segment. The index comes last, since it marks the segment as present. */
  public enum Part {
    DATA,
    INDEX
  }

  /** Another folder's {@link #page}s of one segment. */
  public interface Pages {
    byte[] read(Part part, long position) throws InterruptedException;
  }

  /** A segment that is being written. For one thread. */
  public final class Draft {
    private final Path aside = newDraftFolder();
    private final Segment segment;

    private Draft(long number) {
      segment = new Segment(aside, Checkpoint.empty(number), new IndexCache(0));
    }

    /** The ids ascend, also from one call to the next. */
    public void add(long[] ids, SignatureList signatures) {
      for (int from = 0; from < ids.length; from += Segments.ROWS_PER_WRITE) {
        segment.add(ids, signatures, from, Math.min(ids.length, from + Segments.ROWS_PER_WRITE));
      }
    }

    /** Adds the rows of a segment of this folder, but for those of some ascending ids. */
    public void addAllBut(Checkpoint source, long[] leftOut) {
      Segment rows = open(source, new IndexCache(0));
      // The entry goes to no log, so the source's files stay as they are.
      rows.index().change(SegmentIndex.Change.REMOVED, rows.find(leftOut).rows(), new ByteWriter());
      new Compaction(() -> segment, Integer.MAX_VALUE).copy(rows);
    }

    public int rows() {
      return segment.endRow();
    }

    /** It must have a row. The same calls give the same checkpoint on every machine. */
    public Checkpoint seal() {
      Checkpoint sealed = segment.checkpoint();
      segment.sync();
      moveIn(aside, sealed.segment());
      return sealed;
    }
  }

  /** A generous estimate for a segment of these rows. A rank seldom takes as much as two bytes. */
  public static long bytesFor(SignatureList rows) {
    return 2L * FileFormat.HEADER_BYTES
        + (long) MOST_BYTES_BESIDE_RANKS * rows.count()
        + (long) Character.BYTES * rows.start(rows.count());
  }

  /** About what one segment takes that has these segments' rows, but for so many. */
  public long bytesOf(List<Checkpoint> parts, int leftOut) {
    long rows = 0;
    long bytes = 0;
    for (Checkpoint sealed : parts) {
      rows += open(sealed, new IndexCache(0)).endRow();
      for (Part part : Part.values()) {
        bytes += fileOf(folder, sealed.segment(), part).path().toFile().length();
      }
    }
    return bytes - bytes / Math.max(1, rows) * Math.min(leftOut, rows);
  }

  public Draft draft(long number) {
    return new Draft(number);
  }

  /** Throws {@code DAMAGED} unless the files are the ones that the checkpoint names. */
  public Segment open(Checkpoint sealed, IndexCache cache) {
    return new Segment(folder, sealed, cache);
  }

  /** Reads every row, and throws {@code DAMAGED} if one has changed. Returns how many there are. */
  public int verify(Checkpoint sealed) {
    Segment segment = open(sealed, new IndexCache(0));
    List<Chunk> chunks = segment.index().chunks();
    ChunkReader reader = new ChunkReader();
    for (int i = 0; i < chunks.size(); i++) {
      reader.seek(chunks, i);
    }
    return segment.endRow();
  }

  /** At most so many bytes of a file. They are fewer only at its end. */
  public byte[] page(long number, Part part, long position, int mostBytes) {
    AppendFile file = fileOf(folder, number, part);
    long left = file.path().toFile().length() - position;
    byte[] bytes = new byte[Math.clamp(left, 0, mostBytes)];
    file.read(position, bytes, bytes.length);
    return bytes;
  }

  /** Copies a segment from elsewhere, checks all of it, and returns its number of rows. */
  public int receive(Checkpoint sealed, Pages source) throws InterruptedException {
    Path aside = newDraftFolder();
    for (Part part : Part.values()) {
      AppendFile file = fileOf(aside, sealed.segment(), part);
      long position = FileFormat.HEADER_BYTES;
      byte[] page;
      do {
        page = source.read(part, position);
        file.write(position, page);
        position += page.length;
      } while (page.length > 0);
      file.sync();
    }
    int rows = new SealedSegments(aside).verify(sealed);
    moveIn(aside, sealed.segment());
    return rows;
  }

  public Set<Long> numbers() {
    return SegmentFiles.numbersIn(folder);
  }

  /** Deletes what a failure has left of segments. None may be being written. */
  public void deleteUnfinished() {
    SegmentFiles.deleteAllBut(folder, numbers());
    try {
      Folders.sweep(folder, name -> name.startsWith(DRAFT_PREFIX));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  public void delete(long number) {
    try {
      for (Part part : List.of(Part.values()).reversed()) {
        Files.deleteIfExists(fileOf(folder, number, part).path());
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  private Path newDraftFolder() {
    return folder.resolve(DRAFT_PREFIX + UUID.randomUUID());
  }

  private void moveIn(Path aside, long number) {
    try {
      for (Part part : Part.values()) {
        Files.move(
            fileOf(aside, number, part).path(),
            fileOf(folder, number, part).path(),
            StandardCopyOption.ATOMIC_MOVE);
      }
      Files.delete(aside);
      Disk.REAL.syncFolder(folder);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  private static AppendFile fileOf(Path folder, long number, Part part) {
    return switch (part) {
      case DATA -> SegmentFiles.data(folder, number);
      case INDEX -> SegmentFiles.index(folder, number);
    };
  }
}
