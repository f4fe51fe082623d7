package nearjoin.client.ingest;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileKind;
import nearjoin.client.ingest.files.PinnedFile;

/**
 * A sum of the hashes of a file's unpacked lines. Nothing is decoded or parsed, so no option
 * changes it. Offices keep it, so it never changes.
 */
final class LinesDigest {
  private final HashStream64 line = Hashing.xxh3_64().hashStream();
  private boolean inLine;
  private long sum;

  /** A line of JSON may be only a field, which means something else in another place. */
  private final boolean orderCounts;

  private LinesDigest(boolean orderCounts) {
    this.orderCounts = orderCounts;
  }

  /** For a file that is not text, the digest of its bytes. */
  static long of(OfficeInput input) throws IOException {
    PinnedFile file = input.files().getFirst();
    if (FileKind.of(file) != FileKind.TEXT) {
      return file.digest();
    }
    LinesDigest digest =
        new LinesDigest(input.records() != null && input.records().isJson(input.options()));
    byte[] buffer = new byte[1 << 16];
    try (InputStream bytes = EncodedFile.of(file, input.options()).content().get()) {
      for (int count = bytes.read(buffer); count >= 0; count = bytes.read(buffer)) {
        for (int at = 0; at < count; at++) {
          digest.add(buffer[at]);
        }
      }
    }
    digest.endLine();
    return digest.sum;
  }

  /** Zeros are left out, since they may be padding, or half of a line break in UTF-16. */
  private void add(byte next) {
    if (next == '\n' || next == '\r') {
      endLine();
    } else if (next != 0) {
      line.putByte(next);
      inLine = true;
    }
  }

  private void endLine() {
    if (inLine) {
      sum += (orderCounts ? line.putLong(sum) : line).getAsLong();
      line.reset();
      inLine = false;
    }
  }
}
