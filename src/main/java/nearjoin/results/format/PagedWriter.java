package nearjoin.results.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Builds a {@link PagedFile}. A {@link PagedReader} finds its sections in the same order. */
public final class PagedWriter {
  private static final int MAX_BYTES = 2_000_000_000;
  private static final int PIECE_BYTES = 1 << 16;

  private final List<byte[]> pieces = new ArrayList<>();
  private final ByteWriter directory = new ByteWriter();
  private int length;

  public PagedWriter(FileFormat format) {
    append(format.header());
  }

  /** For facts that a reader needs at once. */
  public ByteWriter directory() {
    return directory;
  }

  /** Adds a section of {@link PackedNumbers}. */
  public PagedWriter numbers(int count, IntToLongFunction numberAt) {
    directory.number(count).number(length);
    PackedNumbers.encode(count, numberAt).forEach(this::append);
    return this;
  }

  public PagedWriter numbers(int[] numbers) {
    return numbers(numbers.length, at -> numbers[at]);
  }

  /** Adds a section of {@link ByteStrings}. */
  public PagedWriter strings(int count, IntFunction<byte[]> stringAt) {
    directory.number(length);
    int start = length;
    int[] starts = new int[count + 1];
    ByteWriter piece = new ByteWriter();
    for (int at = 0; at < count; at++) {
      byte[] string = stringAt.apply(at);
      if (piece.size() == 0 && string.length >= PIECE_BYTES) {
        // A large block is not copied, as the heap may have no room for that.
        append(string);
      } else {
        piece.raw(string);
      }
      starts[at + 1] = length - start + piece.size();
      if (piece.size() >= PIECE_BYTES || at == count - 1) {
        append(piece.toBytes());
        piece.clear();
      }
    }
    return numbers(starts);
  }

  public byte[] finish() {
    ByteWriter end = new ByteWriter().fixed(length, Integer.BYTES);
    append(directory.toBytes());
    append(end.fixed(directory.size(), Integer.BYTES).fixed(0, Long.BYTES).toBytes());
    int pages = PagedFile.pages(length);
    ByteBuffer file = ByteBuffer.allocate(length + (pages + 1) * Integer.BYTES);
    pieces.forEach(file.order(ByteOrder.LITTLE_ENDIAN)::put);
    for (int page = 0; page < pages; page++) {
      file.putInt(PagedFile.checksum(file, length, page));
    }
    return file.putInt(length).array();
  }

  private void append(byte[] piece) {
    if (piece.length > MAX_BYTES - length) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "One cluster of the result needs over 2 GB; raise the threshold.");
    }
    pieces.add(piece);
    length += piece.length;
  }
}
