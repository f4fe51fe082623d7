package nearjoin.common.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * What a file holds, and in which version. The header is the same for all formats and versions:
 *
 * <pre>
 * "nearjoin" (8)   name, padded with spaces (24)   version (4)   CRC-32C of all that (4)
 * </pre>
 *
 * The header's own checksum tells a file of another release from a damaged one.
 *
 * @param version the one that is written
 * @param oldestVersion the first that is still read
 */
public record FileFormat(String name, int version, int oldestVersion) {
  public static final int HEADER_BYTES = 40;
  private static final String MAGIC = "nearjoin";
  private static final int VERSION_OFFSET = 32;
  private static final int CHECKSUM_OFFSET = 36;

  public FileFormat {
    if (!name.matches("[!-~]([ -~]{0,22}[!-~])?")) {
      throw new IllegalArgumentException("A format's name is 1 to 24 ASCII characters: " + name);
    }
  }

  public FileFormat(String name, int version) {
    this(name, version, version);
  }

  public byte[] header() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.put((MAGIC + "%-24s".formatted(name)).getBytes(US_ASCII)).putInt(version);
    return header.putInt(checksum(header.array())).array();
  }

  /** Throws {@code DAMAGED} or {@code UNSUPPORTED_VERSION} unless this format wrote the header. */
  public void check(byte[] header, Path file) {
    ByteBuffer fields = ByteBuffer.wrap(header);
    if (header.length != HEADER_BYTES || fields.getInt(CHECKSUM_OFFSET) != checksum(header)) {
      throw DiskErrors.damaged(file, "it does not start with a nearjoin header");
    }
    String foundName =
        new String(header, MAGIC.length(), VERSION_OFFSET - MAGIC.length(), US_ASCII).strip();
    if (!foundName.equals(name)) {
      throw DiskErrors.damaged(
          file, "expected the format '" + name + "', found '" + foundName + "'");
    }
    int found = fields.getInt(VERSION_OFFSET);
    if (found < oldestVersion || found > version) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "%s is too %s: it has version %d of the format '%s', and this release reads version %d."
              .formatted(file, found < version ? "old" : "new", found, name, version));
    }
  }

  private static int checksum(byte[] header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, CHECKSUM_OFFSET);
    return (int) checksum.getValue();
  }
}
