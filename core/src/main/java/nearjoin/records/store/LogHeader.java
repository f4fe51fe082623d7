package nearjoin.records.store;

import java.nio.file.Path;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The first frame of a log: a {@link FileFormat} header, then the office's name. */
final class LogHeader {
  private static final FileFormat FORMAT = new FileFormat("record log", 1);

  private LogHeader() {}

  static byte[] body(String office) {
    return new ByteWriter().raw(FORMAT.header()).text(office).toBytes();
  }

  static void check(Frame frame, String office, Path file) {
    ByteReader in = frame.reader();
    FORMAT.check(in.raw(FileFormat.HEADER_BYTES), file);
    checkOffice(in.text(), office, file);
  }

  static void checkOffice(String found, String expected, Path file) {
    if (!found.equals(expected)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          file + " holds the records of " + found + ", not those of " + expected + ".");
    }
  }
}
