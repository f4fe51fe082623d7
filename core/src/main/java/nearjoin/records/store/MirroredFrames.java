package nearjoin.records.store;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Reads each frame from the first copy that has it intact, and mends the copies before that. */
final class MirroredFrames implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(MirroredFrames.class.getName());
  private static final int READ_AHEAD_BYTES = 4 << 10;

  private final Log log;
  private final List<FrameFile> copies = new ArrayList<>();

  MirroredFrames(Log log) {
    this.log = log;
    try {
      for (Path file : log.files()) {
        copies.add(new FrameFile(log.folders().disk(), file, READ_AHEAD_BYTES));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  Frame frameAt(long offset) {
    NearjoinException unreadable = null;
    for (int copy = 0; copy < copies.size(); copy++) {
      try {
        Frame frame = copies.get(copy).frameAt(offset, log.index().lengthBytes());
        if (frame != null) {
          copies.subList(0, copy).forEach(damaged -> mend(damaged.path(), offset, frame));
          return frame;
        }
      } catch (IOException e) {
        unreadable = DiskErrors.cannotRead(copies.get(copy).path(), e);
      }
    }
    throw unreadable != null
        ? unreadable
        : new NearjoinException(
            ErrorCode.DAMAGED,
            "Every copy of the records is damaged at byte %d: %s. Stop the node and restore a backup."
                .formatted(offset, log.files()));
  }

  /** Reads every frame of every copy, since a read alone stops at the first intact one. */
  void scrub() {
    long end = log.index().lengthBytes();
    for (long offset = 0; offset < end; ) {
      Frame frame = frameAt(offset);
      for (FrameFile copy : copies.subList(1, copies.size())) {
        if (!isIntact(copy, offset, end)) {
          mend(copy.path(), offset, frame);
        }
      }
      offset += frame.length();
    }
  }

  private static boolean isIntact(FrameFile copy, long offset, long end) {
    try {
      return copy.frameAt(offset, end) != null;
    } catch (IOException _) {
      // A disk replaces an unreadable sector when it is written.
      return false;
    }
  }

  @Override
  public void close() {
    copies.forEach(FrameFile::close);
  }

  /** The read has its answer, so a failure here is only logged. */
  private void mend(Path file, long offset, Frame frame) {
    try (FileChannel channel = log.folders().disk().open(file, WRITE)) {
      frame.write(channel, offset);
      channel.force(false);
      LOGGER.log(WARNING, "Repaired " + file + " at byte " + offset + " from its mirror.");
    } catch (IOException e) {
      LOGGER.log(WARNING, "Cannot repair " + file + " at byte " + offset + ": " + e);
    }
  }
}
