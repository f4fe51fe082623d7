package nearjoin.records.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;

/**
 * How far the log's last branch is {@linkplain Branch#witnessed witnessed}, until a later branch
 * records that. It is kept beside each log, and at the head of a backup.
 *
 * <p>It needs no sync: a mark that is old or missing only has a loss stated from further back.
 */
record WitnessedMark(long branch, long sequence) {
  static final int FRAME_BYTES = Frame.MIN_BYTES + FileFormat.HEADER_BYTES + 2 * Long.BYTES;
  private static final FileFormat FORMAT = new FileFormat("witnessed mark", 1);

  /** The last write of the log that no mark doubts. */
  static long lastWitnessed(Log log) {
    long branch = log.index().branches().last().map(Branch::id).orElse(Branch.NONE);
    return log.folders().witnessedMarks().stream()
        .flatMap(file -> read(log.folders(), file).stream())
        .filter(mark -> mark.branch == branch)
        .mapToLong(mark -> Math.min(mark.sequence, log.index().position().sequence()))
        .min()
        .orElse(0);
  }

  static WitnessedMark decode(Frame frame, Path file) {
    ByteReader in = frame.reader();
    FORMAT.check(in.raw(FileFormat.HEADER_BYTES), file);
    return new WitnessedMark(in.fixed(Long.BYTES), in.fixed(Long.BYTES));
  }

  Frame toFrame() {
    ByteWriter body = new ByteWriter().raw(FORMAT.header());
    return Frame.of(
        0, Frame.WITNESSED, body.fixed(branch, Long.BYTES).fixed(sequence, Long.BYTES).toBytes());
  }

  void save(StoreFolders folders) {
    Frame frame = toFrame();
    folders.edit(folders.witnessedMarks(), channel -> frame.write(channel, 0));
  }

  /** A file that is new still needs its folder synced. */
  void saveDurably(StoreFolders folders) {
    save(folders);
    folders.edit(folders.witnessedMarks(), channel -> channel.force(false));
  }

  private static Optional<WitnessedMark> read(StoreFolders folders, Path path) {
    try (FrameFile file = new FrameFile(folders.disk(), path, FRAME_BYTES)) {
      return Optional.ofNullable(file.frameAt(0, FRAME_BYTES)).map(it -> decode(it, path));
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }
}
