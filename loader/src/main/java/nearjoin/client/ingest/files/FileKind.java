package nearjoin.client.ingest.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.FilenameUtils;

/** Which reader a file needs. */
public enum FileKind {
  /** Perhaps in gzip. */
  TEXT,
  /** Or any other zip archive, which the workbook's reader then refuses. */
  WORKBOOK,
  PARQUET,
  /** An old or encrypted workbook, xz or zstd. */
  UNREADABLE;

  /** Enough for the letters PAR1 and the start of a Thrift structure, which no text has. */
  private static final int MAGIC_BYTES = 5;

  /** By its first bytes, or else by its name, since a damaged file may lack those. */
  public static FileKind of(PinnedFile file) throws IOException {
    String start = HexFormat.of().formatHex(file.read(0, (int) Math.min(file.size(), MAGIC_BYTES)));
    if (start.startsWith("504b0304")) {
      return WORKBOOK;
    } else if (start.equals("5041523115")) {
      return PARQUET;
    }
    return start.matches("(d0cf11e0|fd377a58|28b52ffd).*") ? UNREADABLE : byName(file.path());
  }

  public static FileKind byName(Path file) {
    return switch (extension(file)) {
      case "xlsx", "xlsm" -> WORKBOOK;
      case "parquet" -> PARQUET;
      default -> TEXT;
    };
  }

  /** In lower case, and before any {@code .gz}. */
  public static String extension(Path file) {
    return FilenameUtils.getExtension(unpackedName(file)).toLowerCase(Locale.ROOT);
  }

  public static String unpackedName(Path file) {
    return file.getFileName().toString().replaceFirst("(?i)\\.gz$", "");
  }

  public static NearjoinException unreadable() {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "This is an old, encrypted or OpenDocument workbook, or is compressed with other than gzip. Save it as CSV or plain .xlsx, or unpack it.");
  }
}
