package nearjoin.records.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;

/**
 * A note, beside each log, of a position that was synced. Unreadable bytes before it are damage;
 * after it they are a torn write that nobody was told of.
 *
 * <p>It is overwritten and synced after the log, so it never leads, and before the acknowledgement,
 * so it never lags. It is one frame, smaller than a disk's sector.
 */
record HighWaterMark(Path file, Position position) {
  private static final FileFormat FORMAT = new FileFormat("record mark", 1);
  private static final int SECTOR_BYTES = 512;

  /** The marks that can be read. */
  static List<HighWaterMark> readAll(StoreFolders folders) {
    List<HighWaterMark> marks = new ArrayList<>();
    for (Path path : folders.marks()) {
      try (FrameFile file = new FrameFile(folders.disk(), path, SECTOR_BYTES)) {
        Frame frame = file.frameAt(0, SECTOR_BYTES);
        if (frame != null) {
          ByteReader in = frame.reader();
          FORMAT.check(in.raw(FileFormat.HEADER_BYTES), path);
          marks.add(new HighWaterMark(path, Position.read(in)));
        }
      } catch (IOException e) {
        throw DiskErrors.cannotRead(path, e);
      }
    }
    return marks;
  }

  /** Syncs each file. One that is new still needs its folder synced. */
  static void note(StoreFolders folders, List<Path> files, Position synced) {
    byte[] body = synced.write(new ByteWriter().raw(FORMAT.header())).toBytes();
    Frame frame = Frame.of(0, Frame.MARK, body);
    folders.edit(
        files,
        channel -> {
          frame.write(channel, 0);
          channel.force(false);
        });
  }

  static void noteDurably(StoreFolders folders, Position synced) {
    note(folders, folders.marks(), synced);
    folders.syncFolders();
  }
}
