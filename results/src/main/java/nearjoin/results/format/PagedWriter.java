package nearjoin.results.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final List<Entry> entries = new ArrayList<>();
  private int length;

  /** Bytes of the directory, and the offset of a section that follows them there. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(byte[] facts, int offset) {}

  public PagedWriter(FileFormat format) {
    append(format.header());
  }

  private PagedWriter() {}

  /** Writes the same as the writers would one after the other, but has them work side by side. */
  public PagedWriter inParallel(List<Consumer<PagedWriter>> writers) {
    List<PagedWriter> parts = Stream.generate(PagedWriter::new).limit(writers.size()).toList();
    IntStream.range(0, parts.size())
        .parallel()
        .forEach(at -> writers.get(at).accept(parts.get(at)));
    for (PagedWriter part : parts) {
      int start = length;
      part.pieces.forEach(this::append);
      for (Entry entry : part.entries) {
        directory.raw(entry.facts());
        beginSection(start + entry.offset());
      }
      directory.raw(part.directory.toBytes());
    }
    return this;
  }

  /** For facts that a reader needs at once. */
  public ByteWriter directory() {
    return directory;
  }

  /** Adds a section of {@link PackedNumbers}. */
  public PagedWriter numbers(int count, IntToLongFunction numberAt) {
    directory.number(count);
    beginSection(length);
    PackedNumbers.encode(count, numberAt).forEach(this::append);
    return this;
  }

  public PagedWriter numbers(int[] numbers) {
    return numbers(numbers.length, at -> numbers[at]);
  }

  /** Adds a section of {@link ByteStrings}. */
  public PagedWriter strings(int count, IntFunction<byte[]> stringAt) {
    beginSection(length);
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
    ByteWriter whole = new ByteWriter();
    entries.forEach(it -> whole.raw(it.facts()).number(it.offset()));
    append(whole.raw(directory.toBytes()).toBytes());
    append(end.fixed(whole.size(), Integer.BYTES).fixed(0, Long.BYTES).toBytes());
    int pages = PagedFile.pages(length);
    ByteBuffer file = ByteBuffer.allocate(length + (pages + 1) * Integer.BYTES);
    pieces.forEach(file.order(ByteOrder.LITTLE_ENDIAN)::put);
    for (int page = 0; page < pages; page++) {
      file.putInt(PagedFile.checksum(file, length, page));
    }
    return file.putInt(length).array();
  }

  private void beginSection(int offset) {
    entries.add(new Entry(directory.toBytes(), offset));
    directory.clear();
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
