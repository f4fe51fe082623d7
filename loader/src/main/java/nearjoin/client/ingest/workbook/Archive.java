package nearjoin.client.ingest.workbook;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;

/** Checks a workbook's zip archive, since the library heeds neither sizes nor checksums. */
final class Archive {
  /** A full sheet of a hundred columns. */
  private static final long MOST_BYTES = 4L << 30;

  /** A shared string has at least four tags, and takes 40 bytes more as a Java string. */
  private static final int HEAP_BYTES_PER_TAG = 10;

  private Archive() {}

  /** Returns about how much heap the library takes for the strings that cells share. */
  static long check(Path file) throws IOException {
    try (ZipFile zip = ZipFile.builder().setPath(file).get()) {
      List<ZipArchiveEntry> parts = Collections.list(zip.getEntries());
      if (parts.stream().mapToDouble(it -> (double) it.getSize()).sum() > MOST_BYTES) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT,
            "The workbook expands to over %d GiB. Save the sheet as CSV."
                .formatted(MOST_BYTES >> 30));
      }
      long heapBytes = 0;
      for (ZipArchiveEntry part : parts) {
        long tags = tagsIn(part, zip);
        if (part.getName().toLowerCase(Locale.ROOT).contains("sharedstrings")) {
          heapBytes += part.getSize() + HEAP_BYTES_PER_TAG * tags;
        }
      }
      return heapBytes;
    }
  }

  /** Throws unless the part has the stated size and checksum. */
  private static long tagsIn(ZipArchiveEntry part, ZipFile zip) throws IOException {
    var checksum = new CRC32();
    byte[] block = new byte[1 << 16];
    long left = part.getSize();
    long tags = 0;
    try (InputStream bytes = zip.getInputStream(part)) {
      for (int count = bytes.read(block); count >= 0 && left >= 0; count = bytes.read(block)) {
        checksum.update(block, 0, count);
        left -= count;
        for (int at = 0; at < count; at++) {
          tags += block[at] == '<' ? 1 : 0;
        }
      }
    }
    if (left != 0 || checksum.getValue() != part.getCrc()) {
      throw new ZipException(part.getName() + " is damaged");
    }
    return tags;
  }
}
