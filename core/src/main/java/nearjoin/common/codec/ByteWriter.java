package nearjoin.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** Builds a message in memory. Numbers are LEB128: seven bits a byte, lowest first. */
public final class ByteWriter {
  private byte[] buffer = new byte[64];
  private int size;

  public ByteWriter oneByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter flag(boolean value) {
    return oneByte(value ? 1 : 0);
  }

  public ByteWriter number(long value) {
    reserve(10);
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      buffer[size++] = (byte) (value | 0x80);
    }
    buffer[size++] = (byte) value;
    return this;
  }

  /** The lowest {@code bytes} bytes of a value that has no small form, such as a hash. */
  public ByteWriter fixed(long value, int bytes) {
    reserve(bytes);
    for (int i = 0; i < bytes; i++) {
      buffer[size++] = (byte) (value >>> (8 * i));
    }
    return this;
  }

  /** Bytes with no length before them. */
  public ByteWriter raw(byte[] bytes) {
    reserve(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
    return this;
  }

  public ByteWriter bytes(byte[] bytes) {
    return number(bytes.length).raw(bytes);
  }

  public ByteWriter text(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  /** Numbers that never decrease, as gaps. */
  public ByteWriter ascending(long[] values) {
    number(values.length);
    long previous = 0;
    for (long value : values) {
      number(value - previous);
      previous = value;
    }
    return this;
  }

  public <T> ByteWriter list(Collection<T> items, Consumer<T> writeItem) {
    number(items.size());
    items.forEach(writeItem);
    return this;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int more) {
    if (buffer.length - size < more) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, more), size + size / 2));
    }
  }
}
