package nearjoin.records.store;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;

/**
 * What an office knows about its records outside their log, and a backup carries unread: in frames
 * of their own kind, which an earlier release passes over when it compares backups.
 */
final class Attachment {
  private static final FileFormat FORMAT = new FileFormat("backup attachment", 1);
  private static final int BYTES_IN_A_FRAME = 1 << 16;

  private Attachment() {}

  /** An empty one takes no bytes, so that earlier releases can restore the backup. */
  static ByteWriter write(byte[] attachment, ByteWriter out) {
    for (int at = 0; at < attachment.length; at += BYTES_IN_A_FRAME) {
      byte[] part =
          Arrays.copyOfRange(attachment, at, Math.min(attachment.length, at + BYTES_IN_A_FRAME));
      out.raw(Frame.of(0, Frame.ATTACHMENT, part).bytes());
    }
    return out;
  }

  /** Consumes nothing unless one comes next. */
  static Optional<byte[]> read(BufferedInputStream in) throws IOException {
    ByteWriter whole = new ByteWriter();
    while (comesNext(in)) {
      whole.raw(Frame.read(new DataInputStream(in)).body());
    }
    return Optional.of(whole.toBytes()).filter(bytes -> bytes.length > 0);
  }

  private static boolean comesNext(BufferedInputStream in) throws IOException {
    in.mark(Frame.MIN_BYTES);
    Frame start = new Frame(in.readNBytes(Frame.MIN_BYTES));
    in.reset();
    return start.length() == Frame.MIN_BYTES && start.kind() == Frame.ATTACHMENT;
  }

  static SealedFile restoredIn(StoreFolders folders) {
    return new SealedFile(folders.disk(), folders.paths().getFirst().resolve("attachment"), FORMAT);
  }
}
