package nearjoin.records.store;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.disk.SealedOutput;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds. A backup is the start of a log, which appends never change, so it needs no
 * pause in writing. As a stream, and as the content of a {@link SealedFile}, it is:
 *
 * <pre>
 * length of the description (2)   office, generation, position, length of the log, cluster (8)   the log
 * </pre>
 *
 * A description may go on with a position that is of no more use. A log that has branches comes
 * after the frame of its {@link WitnessedMark}, which counts in its length. So does any {@link
 * Attachment}, which comes first.
 *
 * @param cluster null in version 1
 */
public record Backup(
    String office, long generation, Position position, long logBytes, @Nullable ClusterId cluster) {
  private static final FileFormat FORMAT = new FileFormat("record backup", 2, 1);

  /** Writes the same bytes each time, so that a first pass can measure them. */
  public interface Source {
    void writeTo(OutputStream out) throws IOException;
  }

  /**
   * Saves what {@link RecordStore#backup} streamed, readable by its owner only. A stream that
   * breaks off leaves any earlier file as it was.
   */
  public static Backup save(InputStream stream, Disk disk, Path file) throws IOException {
    try (SealedOutput out = sealed(disk, file).create()) {
      Backup backup = read(stream);
      backup.write(out);
      long received = stream.transferTo(out);
      if (received != backup.logBytes) {
        throw new NearjoinException(
            ErrorCode.UNREACHABLE,
            "The backup broke off after " + received + " of " + backup.logBytes + " bytes.");
      }
      out.commit();
      return backup;
    }
  }

  void stream(
      LogReader reader,
      Optional<WitnessedMark> mark,
      Map<Attachment, byte[]> attached,
      OutputStream out)
      throws IOException {
    if (reader.log().generation() != generation) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "The records were compacted as the backup began. Try again.");
    }
    byte[] head =
        Attachment.write(attached, new ByteWriter())
            .raw(mark.map(it -> it.toFrame().bytes()).orElse(new byte[0]))
            .toBytes();
    new Backup(office, generation, position, head.length + logBytes, cluster).write(out);
    out.write(head);
    for (long offset = 0; offset < logBytes; ) {
      Frame frame = reader.frameAt(offset);
      out.write(frame.bytes());
      offset += frame.length();
    }
  }

  static SealedFile sealed(Disk disk, Path file) {
    return new SealedFile(disk, file, FORMAT).ownerOnly();
  }

  static Backup read(InputStream stream) throws IOException {
    int length = new DataInputStream(stream).readUnsignedShort();
    ByteReader in = new ByteReader(stream.readNBytes(length));
    return new Backup(
        in.text(),
        in.number(),
        Position.read(in),
        in.number(),
        in.remaining() == 0 ? null : new ClusterId(in.fixed(Long.BYTES)));
  }

  static Backup describe(Log log) {
    LogIndex index = log.index();
    synchronized (index) {
      return new Backup(
          log.folders().office(),
          log.generation(),
          index.position(),
          index.lengthBytes(),
          log.folders().stamp().cluster());
    }
  }

  private void write(OutputStream out) throws IOException {
    ByteWriter description = new ByteWriter().text(office).number(generation);
    position.write(description).number(logBytes);
    if (cluster != null) {
      description.fixed(cluster.value(), Long.BYTES);
    }
    new DataOutputStream(out).writeShort(description.size());
    out.write(description.toBytes());
  }
}
