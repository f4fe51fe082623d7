package nearjoin.results.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.NumberColumn;

/**
 * Numbers in a {@link PagedFile}, any of which can be read by itself. Each group of 256 keeps its
 * least, and each number's excess over that in as many bits as the largest needs.
 *
 * <pre>
 * for each group   its least (8)   its width in bits (1)   the offset of its bits in the section (7)
 * for each group   the excesses, lowest bit first, padded to a byte
 * </pre>
 *
 * So 1000, 1003, 1001 are the least 1000, the width 2, and the byte 0b01_11_00.
 */
public record PackedNumbers(PagedFile file, int size, int offset) {
  private static final int GROUP_BITS = 8;
  private static final int GROUP = 1 << GROUP_BITS;
  private static final int HEAD_BYTES = 2 * Long.BYTES;

  /** The most bits that one read of 8 bytes gives, wherever in a byte they start. */
  private static final int WIDEST_UNALIGNED = 56;

  public long get(int index) {
    int head = offset + (Objects.checkIndex(index, size) >>> GROUP_BITS) * HEAD_BYTES;
    long shape = file.longAt(head + Long.BYTES);
    int width = (int) shape & 0xff;
    int bit = (index & (GROUP - 1)) * width;
    long bits = file.longAt(offset + (int) (shape >>> Byte.SIZE) + (bit >>> 3)) >>> (bit & 7);
    return file.longAt(head) + (width == Long.SIZE ? bits : bits & ((1L << width) - 1));
  }

  public int getInt(int index) {
    return (int) get(index);
  }

  /**
   * Which small numbers of a range lie from one value to another. It reads each group's head once,
   * and passes over a group that cannot have any.
   *
   * @return a bit for each index, counted from {@code from}
   */
  public BitSet between(long lowest, long highest, int from, int to) {
    Objects.checkFromToIndex(from, to, size);
    long[] words = new long[Math.ceilDiv(to - from, Long.SIZE)];
    for (int index = from, end; index < to; index = end) {
      end = Math.min(to, (index | (GROUP - 1)) + 1);
      int head = offset + (index >>> GROUP_BITS) * HEAD_BYTES;
      long least = file.longAt(head);
      long shape = file.longAt(head + Long.BYTES);
      int width = (int) shape & 0xff;
      int start = offset + (int) (shape >>> Byte.SIZE);
      long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
      for (int at = index; at < end && least <= highest; at++) {
        int bit = (at & (GROUP - 1)) * width;
        long number = least + (file.longAt(start + (bit >>> 3)) >>> (bit & 7) & mask);
        // No branch, since the processor could not predict it.
        long outside = ((number - lowest) | (highest - number)) >>> (Long.SIZE - 1);
        words[(at - from) >>> 6] |= (outside ^ 1) << (at - from);
      }
    }
    return BitSet.valueOf(words);
  }

  /** In an ascending range, the index of the first number that is at least this one. */
  public int firstAtLeast(long number, int from, int to) {
    return from + NumberColumn.firstAtLeast(number, to - from, at -> get(from + at));
  }

  static List<byte[]> encode(int count, IntToLongFunction numberAt) {
    int groups = Math.ceilDiv(count, GROUP);
    ByteWriter heads = new ByteWriter();
    ByteWriter bits = new ByteWriter();
    long[] group = new long[Math.min(count, GROUP)];
    for (int from = 0; from < count; from += GROUP) {
      int size = Math.min(GROUP, count - from);
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int at = 0; at < size; at++) {
        group[at] = numberAt.applyAsLong(from + at);
        least = Math.min(least, group[at]);
        most = Math.max(most, group[at]);
      }
      int needed = Long.SIZE - Long.numberOfLeadingZeros(most - least);
      int width = needed > WIDEST_UNALIGNED ? Long.SIZE : needed;
      heads.fixed(least, Long.BYTES).oneByte(width);
      heads.fixed((long) groups * HEAD_BYTES + bits.size(), Long.BYTES - 1);
      bits.raw(pack(group, size, least, width));
    }
    return List.of(heads.toBytes(), bits.toBytes());
  }

  private static byte[] pack(long[] group, int size, long least, int width) {
    int length = Math.ceilDiv(size * width, Byte.SIZE);
    ByteBuffer bits = ByteBuffer.allocate(length + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long pending = 0;
    for (int at = 0; at < size && width > 0; at++) {
      int bit = at * width;
      pending |= (group[at] - least) << (bit & 7);
      bits.putLong(bit >>> 3, pending);
      int whole = ((bit & 7) + width) & ~7;
      pending = whole == Long.SIZE ? 0 : pending >>> whole;
    }
    return Arrays.copyOf(bits.array(), length);
  }
}
