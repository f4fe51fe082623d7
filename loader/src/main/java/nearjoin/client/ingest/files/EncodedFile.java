package nearjoin.client.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.HexFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.compress.compressors.gzip.GzipUtils;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.input.BOMInputStream;

/** A text file, perhaps in gzip, whose encoding is settled. */
public record EncodedFile(IOSupplier<InputStream> content, Charset encoding, boolean zeroPadded) {
  private static final String GZIP = "1f8b";

  /** One option serves a whole folder, so it must not garble the offices that use UTF-8. */
  public static EncodedFile of(PinnedFile file, FileOptions options) throws IOException {
    if (FileKind.of(file) != FileKind.TEXT) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "This file must be text, but is a workbook, Parquet, or compressed with other than gzip. Save it as text, or unpack it.");
    }
    boolean padded = options.zeroPadded();
    try (BOMInputStream bytes = bytes(file, padded)) {
      if (bytes.hasBOM()) {
        return new EncodedFile(
            () -> bytes(file, padded), Charset.forName(bytes.getBOMCharsetName()), padded);
      }
      Charset stated = options.encoding();
      boolean utf8 =
          stated.equals(UTF_8) || (options.mayBeUtf8() && Utf8Check.isUtf8(bytes, stated));
      return new EncodedFile(() -> bytes(file, padded), utf8 ? UTF_8 : stated, padded);
    }
  }

  public TextFile open() throws IOException {
    return new TextFile(content.get(), encoding, zeroPadded);
  }

  /** The first characters, for telling the file's layout. */
  public String head(int chars) throws IOException {
    try (TextFile text = open()) {
      char[] head = new char[chars];
      return new String(head, 0, IOUtils.read(text, head));
    }
  }

  public boolean isBlank() throws IOException {
    try (TextFile text = open()) {
      for (int next = text.read(); next >= 0; next = text.read()) {
        text.beginEntry();
        if (next > ' ') {
          return false;
        }
      }
    }
    return true;
  }

  private static BOMInputStream bytes(PinnedFile file, boolean zeroPadded) throws IOException {
    BufferedInputStream bytes = new BufferedInputStream(file.open());
    try {
      bytes.mark(4);
      String magic = HexFormat.of().formatHex(bytes.readNBytes(4));
      bytes.reset();
      // A download may break off before the magic number, and must not pass for an empty table.
      boolean packed =
          magic.startsWith(GZIP)
              || (GZIP.startsWith(magic) && GzipUtils.isCompressedFileName(file.path().toString()));
      return BOMInputStream.builder()
          .setInputStream(packed ? new GzipStream(bytes, zeroPadded) : bytes)
          .setByteOrderMarks(ByteOrderMark.UTF_8, UTF_16LE, UTF_16BE)
          .get();
    } catch (IOException | RuntimeException e) {
      bytes.close();
      throw e;
    }
  }
}
