package nearjoin.results.query;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** A growing buffer of text. A ByteArrayOutputStream would take a lock for every piece. */
final class Lines {
  private byte[] buffer;
  private int size;

  Lines(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  int size() {
    return size;
  }

  void append(byte[] piece) {
    append(piece, 0, piece.length);
  }

  void append(byte[] bytes, int from, int to) {
    if (to - from > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, 2 * (size + to - from));
    }
    System.arraycopy(bytes, from, buffer, size, to - from);
    size += to - from;
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  void moveTo(OutputStream out) throws IOException {
    out.write(buffer, 0, size);
    size = 0;
  }
}
