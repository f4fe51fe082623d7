package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.GZIPInputStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** A text file, perhaps in gzip, whose encoding is settled. */
record EncodedFile(Path path, Charset encoding) {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final String GZIP = "1f8b";

  /** How zip (and so a workbook), an old workbook, xz and zstd begin. */
  private static final String NOT_TEXT = "504b0304|d0cf11e0|fd377a58|28b52ffd";

  /** One option serves a whole folder, so it must not garble the offices that use UTF-8. */
  static EncodedFile of(Path path, Charset stated) throws IOException {
    try (BOMInputStream bytes = bytes(path)) {
      if (bytes.hasBOM()) {
        return new EncodedFile(path, Charset.forName(bytes.getBOMCharsetName()));
      }
      return new EncodedFile(path, stated.equals(UTF_8) || isUtf8(bytes) ? UTF_8 : stated);
    }
  }

  TextFile open() throws IOException {
    return new TextFile(bytes(path), encoding);
  }

  /** The first characters, for telling the file's layout. */
  String head(int chars) throws IOException {
    try (TextFile text = open()) {
      char[] head = new char[chars];
      return new String(head, 0, IOUtils.read(text, head));
    }
  }

  private static BOMInputStream bytes(Path path) throws IOException {
    InputStream bytes = new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
    try {
      bytes.mark(4);
      String magic = HexFormat.of().formatHex(bytes.readNBytes(4));
      bytes.reset();
      if (magic.matches(NOT_TEXT)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "This is a workbook, or is compressed with other than gzip. Save it as CSV, or unpack it.");
      }
      return BOMInputStream.builder()
          .setInputStream(magic.startsWith(GZIP) ? new GZIPInputStream(bytes, BUFFER_BYTES) : bytes)
          .setByteOrderMarks(ByteOrderMark.UTF_8, UTF_16LE, UTF_16BE)
          .get();
    } catch (IOException | RuntimeException e) {
      bytes.close();
      throw e;
    }
  }

  /** UTF-16 and ISO-2022 can be valid UTF-8 too, but then are ASCII with zeros or escapes. */
  private static boolean isUtf8(InputStream bytes) throws IOException {
    Reader text = new InputStreamReader(bytes, UTF_8.newDecoder());
    char[] buffer = new char[BUFFER_BYTES];
    boolean beyondAscii = false;
    boolean controls = false;
    try {
      for (int count = text.read(buffer); count >= 0; count = text.read(buffer)) {
        for (int i = 0; i < count; i++) {
          beyondAscii |= buffer[i] >= 0x80;
          controls |= buffer[i] == 0 || buffer[i] == 0x1B;
        }
      }
      return beyondAscii || !controls;
    } catch (CharacterCodingException e) {
      return false;
    }
  }
}
