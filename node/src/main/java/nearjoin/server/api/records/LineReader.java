package nearjoin.server.api.records;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.JsonBytes;
import org.jspecify.annotations.Nullable;

/** Splits a stream into lines of bytes, holding one line at most. */
final class LineReader {
  private final InputStream in;
  private final int maxLineBytes;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;

  LineReader(InputStream in, int maxLineBytes) {
    this.in = in;
    this.maxLineBytes = maxLineBytes;
  }

  /** The next line without its line feed, or null at the end. */
  byte @Nullable [] next() throws IOException {
    line.reset();
    while (position < limit || refill()) {
      int start = position;
      position = JsonBytes.indexOf((byte) '\n', buffer, start, limit);
      if (line.size() + position - start > maxLineBytes) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT, "The line is over its limit of " + maxLineBytes + " bytes.");
      }
      if (position < limit && line.size() == 0) {
        return Arrays.copyOfRange(buffer, start, position++);
      }
      line.write(buffer, start, position - start);
      if (position < limit) {
        position++;
        return line.toByteArray();
      }
    }
    return line.size() == 0 ? null : line.toByteArray();
  }

  private boolean refill() throws IOException {
    position = 0;
    limit = Math.max(0, in.read(buffer));
    return limit > 0;
  }
}
