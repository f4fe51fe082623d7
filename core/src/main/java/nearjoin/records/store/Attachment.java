package nearjoin.records.store;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;

/**
 * What an office knows about its records outside their log, and a backup carries unread: in frames
 * of their own kinds and in this order. An earlier release passes over them when it compares
 * backups.
 */
public enum Attachment {
  SOURCES(Frame.SOURCES, "attachment"),
  LOSSES(Frame.LOSSES, "attached-losses");

  private static final FileFormat FORMAT = new FileFormat("backup attachment", 1);
  private static final int BYTES_IN_A_FRAME = 1 << 16;

  private final byte kind;
  private final String fileName;

  Attachment(byte kind, String fileName) {
    this.kind = kind;
    this.fileName = fileName;
  }

  /** An empty one takes no bytes, so that earlier releases can restore the backup. */
  static ByteWriter write(Map<Attachment, byte[]> all, ByteWriter out) {
    for (Attachment each : values()) {
      byte[] bytes = all.getOrDefault(each, new byte[0]);
      for (int at = 0; at < bytes.length; at += BYTES_IN_A_FRAME) {
        byte[] part = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + BYTES_IN_A_FRAME));
        out.raw(Frame.of(0, each.kind, part).bytes());
      }
    }
    return out;
  }

  /** Consumes nothing unless one comes next. */
  static Map<Attachment, byte[]> read(BufferedInputStream in) throws IOException {
    Map<Attachment, byte[]> all = new EnumMap<>(Attachment.class);
    for (Attachment each : values()) {
      ByteWriter whole = new ByteWriter();
      while (each.comesNext(in)) {
        whole.raw(Frame.read(new DataInputStream(in)).body());
      }
      if (whole.size() > 0) {
        all.put(each, whole.toBytes());
      }
    }
    return all;
  }

  private boolean comesNext(BufferedInputStream in) throws IOException {
    in.mark(Frame.MIN_BYTES);
    Frame start = new Frame(in.readNBytes(Frame.MIN_BYTES));
    in.reset();
    return start.length() == Frame.MIN_BYTES && start.kind() == kind;
  }

  SealedFile restoredIn(StoreFolders folders) {
    return new SealedFile(folders.disk(), folders.paths().getFirst().resolve(fileName), FORMAT);
  }
}
