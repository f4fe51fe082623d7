package nearjoin.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Reads what {@link ByteWriter} wrote. No length can make it allocate beyond its input's size. */
public final class ByteReader {
  private final byte[] buffer;
  private int position;

  public ByteReader(byte[] buffer) {
    this.buffer = buffer;
  }

  public int oneByte() {
    require(1);
    return buffer[position++] & 0xff;
  }

  public boolean flag() {
    return below(2) == 1;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = oneByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw malformed("a number of more than 64 bits");
  }

  /** A number from 0 to {@code limit - 1}. */
  public int below(int limit) {
    long value = number();
    if (value < 0 || value >= limit) {
      throw malformed("the number " + value + " where one below " + limit + " belongs");
    }
    return (int) value;
  }

  public int smallNumber() {
    return below(Integer.MAX_VALUE);
  }

  /** The number of items that follow, each of a byte or more. */
  public int count() {
    return below(remaining());
  }

  public long fixed(int bytes) {
    require(bytes);
    long value = 0;
    for (int i = 0; i < bytes; i++) {
      value |= (buffer[position++] & 0xffL) << (8 * i);
    }
    return value;
  }

  public byte[] raw(int length) {
    require(length);
    position += length;
    return Arrays.copyOfRange(buffer, position - length, position);
  }

  public byte[] bytes() {
    return raw(count());
  }

  public String text() {
    return new String(bytes(), UTF_8);
  }

  public long[] ascending() {
    long[] values = new long[count()];
    long previous = 0;
    for (int i = 0; i < values.length; i++) {
      values[i] = previous + number();
      if (values[i] < previous) {
        throw malformed("numbers out of order");
      }
      previous = values[i];
    }
    return values;
  }

  public <T> List<T> list(Supplier<T> readItem) {
    List<T> items = new ArrayList<>();
    for (int left = count(); left > 0; left--) {
      items.add(readItem.get());
    }
    return items;
  }

  public int remaining() {
    return buffer.length - position;
  }

  public static NearjoinException malformed(String found) {
    return new NearjoinException(ErrorCode.DAMAGED, "Malformed data: found " + found + ".");
  }

  private void require(int bytes) {
    if (bytes < 0 || bytes > remaining()) {
      throw malformed("the end where " + bytes + " more bytes belong");
    }
  }
}
