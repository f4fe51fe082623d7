package nearjoin.client.ingest.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * Unpacks every member of a gzip file. The JDK's reader stops without a word at a damaged member,
 * and Commons Compress's cannot be told to let zeros follow the last.
 */
final class GzipStream extends InputStream {
  private final BufferedInputStream packed;
  private final boolean zeroPadded;
  private InputStream member;

  GzipStream(BufferedInputStream packed, boolean zeroPadded) {
    this.zeroPadded = zeroPadded;
    this.packed = packed;
    try {
      member = openMember();
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    try {
      int count = member.read(target, offset, length);
      while (count < 0 && hasAnotherMember()) {
        member.close();
        member = openMember();
        count = member.read(target, offset, length);
      }
      return count;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (packed) {
      member.close();
    }
  }

  /** It leaves a stream that can be reset just behind the member. */
  private InputStream openMember() throws IOException {
    return new GzipCompressorInputStream(CloseShieldInputStream.wrap(packed));
  }

  private boolean hasAnotherMember() throws IOException {
    packed.mark(1);
    int next = packed.read();
    if (next > 0) {
      packed.reset();
      return true;
    }
    boolean hasZeros = next == 0;
    while (next == 0) {
      next = packed.read();
    }
    if (next > 0) {
      throw new IOException("Zeros stand in place of a member.");
    } else if (hasZeros && !zeroPadded) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, TextFile.ENDS_IN_ZEROS);
    }
    return false;
  }

  private static NearjoinException damaged(IOException cause) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "The gzip file is cut short or damaged, or other bytes follow its end. Get a whole copy.",
        cause);
  }
}
