package nearjoin.cluster.witness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/**
 * A witness's positions on disk. A commit appends one frame, and so costs one sync. For one thread.
 *
 * <pre>
 * header   see {@link FileFormat}, and then the node's {@link Stamp}
 * frame*   length   offices   touches   CRC-32C of both (4)
 * offices  count, and for each its name and its list of positions, which replaces an earlier one
 * touches  those of all these positions; see {@link WitnessReport}
 * </pre>
 */
final class RegisterFile implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RegisterFile.class.getName());
  private static final FileFormat FORMAT = new FileFormat("witness register", 1);
  private static final int MOST_APPENDED_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 4096;

  private final Disk disk;
  private final Path path;
  private final Stamp stamp;
  private @Nullable FileChannel channel;
  private long appendedBytes;

  RegisterFile(Disk disk, Path path, Stamp stamp) {
    this.disk = disk;
    this.path = path;
    this.stamp = stamp;
  }

  /**
   * What stands before the first torn or damaged frame. A torn one was never confirmed, and the
   * other witnesses make good any damage, as they do an old disk.
   */
  Map<String, List<BranchPosition>> read() {
    Map<String, List<BranchPosition>> held = new HashMap<>();
    if (Files.notExists(path)) {
      return held;
    }
    ByteReader in;
    try (FileChannel file = disk.open(path, READ)) {
      in = new ByteReader(Channels.newInputStream(file).readAllBytes());
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
    try {
      FORMAT.check(in.raw(FileFormat.HEADER_BYTES), path);
      stamp.requireSame(Stamp.read(in), path);
      while (in.remaining() > 0) {
        readFrame(in, held);
      }
    } catch (NearjoinException e) {
      LOG.log(Level.INFO, "{0} is read only in part: {1}", path, e.getMessage());
    }
    return held;
  }

  /** False at first and after a failure, when the file's end is in doubt, and once it is long. */
  boolean takesChanges() {
    return channel != null && appendedBytes < MOST_APPENDED_BYTES;
  }

  void append(Map<String, List<BranchPosition>> changes) {
    byte[] frame = frame(changes, new ByteWriter());
    try {
      sync(Objects.requireNonNull(channel), frame);
      appendedBytes += frame.length;
    } catch (IOException e) {
      close();
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  void replace(Map<String, List<BranchPosition>> all) {
    close();
    Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
    Path pending = path.resolveSibling(path.getFileName() + SealedFile.PENDING_SUFFIX);
    byte[] content = frame(all, stamp.write(new ByteWriter().raw(FORMAT.header())));
    try {
      disk.delete(pending);
      try (FileChannel fresh = disk.open(pending, CREATE, WRITE)) {
        sync(fresh, content);
      }
      disk.rename(pending, path);
      disk.syncFolder(folder);
      channel = disk.open(path, WRITE);
      channel.position(content.length);
      appendedBytes = 0;
    } catch (IOException e) {
      close();
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  /**
   * Throws unless the disk takes a new block, which an append seldom needs. Any thread may call it.
   */
  synchronized void requireRoom() {
    Path probe = path.resolveSibling(path.getFileName() + ".probe");
    try {
      try (FileChannel file = disk.open(probe, CREATE, WRITE)) {
        sync(file, new byte[BLOCK_BYTES]);
      } finally {
        disk.delete(probe);
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(probe, e);
    }
  }

  @Override
  public void close() {
    FileChannel open = channel;
    channel = null;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot close {0}: {1}", path, e);
    }
  }

  private static void sync(FileChannel file, byte[] bytes) throws IOException {
    for (ByteBuffer left = ByteBuffer.wrap(bytes); left.hasRemaining(); ) {
      file.write(left);
    }
    file.force(false);
  }

  private static byte[] frame(Map<String, List<BranchPosition>> offices, ByteWriter out) {
    ByteWriter body = new ByteWriter().number(offices.size());
    offices.forEach(
        (office, held) -> body.text(office).list(held, it -> WitnessReport.write(it, body)));
    byte[] bytes = WitnessReport.writeTouches(positionsIn(offices), body).toBytes();
    return out.bytes(bytes).fixed(checksum(bytes), Integer.BYTES).toBytes();
  }

  private static void readFrame(ByteReader in, Map<String, List<BranchPosition>> into) {
    byte[] bytes = in.bytes();
    if ((int) in.fixed(Integer.BYTES) != checksum(bytes)) {
      throw ByteReader.malformed("a frame with a wrong checksum");
    }
    ByteReader body = new ByteReader(bytes);
    Map<String, List<BranchPosition>> offices = new LinkedHashMap<>();
    for (int left = body.count(); left > 0; left--) {
      offices.put(body.text(), body.list(() -> WitnessReport.readPosition(body)));
    }
    Iterator<BranchPosition> touched =
        WitnessReport.readTouches(positionsIn(offices), body).iterator();
    offices.forEach(
        (office, held) ->
            into.put(office, Stream.generate(touched::next).limit(held.size()).toList()));
  }

  private static List<BranchPosition> positionsIn(Map<String, List<BranchPosition>> offices) {
    return offices.values().stream().flatMap(List::stream).toList();
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
