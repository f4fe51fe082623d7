package nearjoin.join.signatures.messages;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Rising numbers as their gaps, in blocks. Each takes about two bytes of heap where they lie as
 * close as the changed records of an office do.
 */
public final class GapList {
  public static final GapList NONE = of();

  private static final int BLOCK = 64;

  /** A block's first number, its array's header and the reference to that. */
  private static final int BLOCK_BYTES = 36;

  private final long[] firsts;
  private final List<byte[]> blocks;
  private final int size;
  private final long heapBytes;

  /** Takes the numbers in their order. */
  static final class Builder {
    private final LongArrayList firsts = new LongArrayList();
    private final List<byte[]> blocks = new ArrayList<>();
    private ByteWriter gaps = new ByteWriter();
    private long last;
    private int size;

    void add(long number) {
      if (number < last) {
        throw new IllegalArgumentException(number + " comes after " + last + ".");
      } else if (size % BLOCK == 0) {
        firsts.add(number);
      } else {
        gaps.number(number - last);
      }
      last = number;
      if (++size % BLOCK == 0) {
        endBlock();
      }
    }

    int size() {
      return size;
    }

    GapList build() {
      if (blocks.size() < firsts.size()) {
        endBlock();
      }
      return new GapList(firsts.toArray(), blocks, size);
    }

    private void endBlock() {
      blocks.add(gaps.toBytes());
      gaps = new ByteWriter();
    }
  }

  private GapList(long[] firsts, List<byte[]> blocks, int size) {
    this.firsts = firsts;
    this.blocks = blocks;
    this.size = size;
    heapBytes = blocks.stream().mapToLong(block -> BLOCK_BYTES + (long) block.length).sum();
  }

  public static GapList of(long... rising) {
    Builder numbers = new Builder();
    Arrays.stream(rising).forEach(numbers::add);
    return numbers.build();
  }

  public long heapBytes() {
    return heapBytes;
  }

  public boolean contains(long number) {
    int found = Arrays.binarySearch(firsts, number);
    int block = found >= 0 ? found : ~found - 1;
    if (block < 0) {
      return false;
    }
    ByteReader gaps = new ByteReader(blocks.get(block));
    long reached = firsts[block];
    while (reached < number && gaps.remaining() > 0) {
      reached += gaps.number();
    }
    return reached == number;
  }

  public LongStream stream() {
    return IntStream.range(0, firsts.length).boxed().mapMultiToLong(this::unpack);
  }

  public long[] toArray() {
    LongBuffer all = LongBuffer.allocate(size);
    stream().forEach(all::put);
    return all.array();
  }

  private void unpack(int block, LongConsumer to) {
    long number = firsts[block];
    to.accept(number);
    for (ByteReader gaps = new ByteReader(blocks.get(block)); gaps.remaining() > 0; ) {
      number += gaps.number();
      to.accept(number);
    }
  }
}
