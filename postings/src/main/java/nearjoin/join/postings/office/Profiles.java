package nearjoin.join.postings.office;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.join.postings.filters.WideSketch;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.shared.VersionId;

/**
 * All that the filters need of each record, so that they never go back to the store.
 *
 * <pre>
 * profile: sketch of all tokens (16 bytes)  sequence (6)  size (3)
 *          one bucket for each token of the prefix, in token order
 *          the wide sketch, if the record is long
 * </pre>
 *
 * Sequence and size carry seven bits a byte under a set top bit, and buckets are below 128. A
 * posting is then just a pointer to its token's bucket: the header is found by walking back from
 * it. Parities cancel, so the sketch of its tail is the record's with the buckets on that way.
 */
record Profiles(ByteBuffer bytes, Bounds bounds) {
  private static final int SEQUENCE_BYTES = VersionId.SEQUENCE_BITS / 7;
  private static final int SIZE_BYTES = 3;
  private static final long TOP_BITS = 0x8080808080808080L;
  private static final int NUMBERS_BYTES = SEQUENCE_BYTES + SIZE_BYTES;
  static final int HEADER_BYTES = 2 * Long.BYTES + NUMBERS_BYTES;

  /** Under C1 this reads three times as fast as the buffer's own methods. */
  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * @param precedences the prefix in order, and then the rest
   */
  static byte[] encode(long sequence, long[] precedences, Bounds bounds) {
    byte[] buckets = new byte[precedences.length];
    for (int i = 0; i < precedences.length; i++) {
      buckets[i] = TokenOrder.bucket(precedences[i]);
    }
    Sketch sketch = Sketch.of(buckets);
    long[] wide = WideSketch.of(bounds, precedences).words();
    int prefixLength = bounds.prefixLength(precedences.length);
    ByteBuffer profile =
        ByteBuffer.allocate(HEADER_BYTES + prefixLength + wide.length * Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(sketch.low())
            .putLong(sketch.high());
    long numbers = sequence | ((long) precedences.length << VersionId.SEQUENCE_BITS);
    for (int i = 0; i < NUMBERS_BYTES; i++) {
      profile.put((byte) ((numbers >>> (7 * i)) | 0x80));
    }
    profile.put(buckets, 0, prefixLength);
    for (long word : wide) {
      profile.putLong(word);
    }
    return profile.array();
  }

  /** Reads what lies just before a posting, for {@link PostingCursor}. */
  long touch(int pointer) {
    return word(pointer - HEADER_BYTES) + word(pointer - Long.BYTES);
  }

  int lead(int pointer) {
    int start = start(pointer);
    return bounds.lead(size(start), pointer - start);
  }

  Posting posting(int pointer) {
    int start = start(pointer);
    int size = size(start);
    return new Posting(bounds.lead(size, pointer - start), size, tail(start, pointer));
  }

  WideSketch wideSketch(int pointer) {
    int start = start(pointer);
    int size = size(start);
    long[] words = new long[WideSketch.width(bounds, size)];
    int end = start + bounds.prefixLength(size);
    Arrays.setAll(words, i -> word(end + i * Long.BYTES));
    return new WideSketch(size, words);
  }

  /** Where the next profile begins. */
  int end(int pointer) {
    int start = start(pointer);
    int size = size(start);
    return start + bounds.prefixLength(size) + WideSketch.width(bounds, size) * Long.BYTES;
  }

  long sequence(int pointer) {
    return septets(word(start(pointer) - NUMBERS_BYTES), SEQUENCE_BYTES);
  }

  private Sketch tail(int start, int pointer) {
    long low = word(start - HEADER_BYTES);
    long high = word(start - HEADER_BYTES + Long.BYTES);
    for (int end = pointer + 1; end > start; end -= Long.BYTES) {
      long buckets = word(end - Long.BYTES);
      for (int left = Math.min(Long.BYTES, end - start); left > 0; left--) {
        Sketch token = Sketch.ofToken((int) (buckets >>> (Long.SIZE - Byte.SIZE)));
        low ^= token.low();
        high ^= token.high();
        buckets <<= Byte.SIZE;
      }
    }
    return new Sketch(low, high);
  }

  /** Looks back eight bytes at a time, since every round does this for every posting in doubt. */
  private int start(int pointer) {
    for (int end = pointer; ; end -= Long.BYTES) {
      long headerBytes = word(end - Long.BYTES) & TOP_BITS;
      if (headerBytes != 0) {
        return end - Long.numberOfLeadingZeros(headerBytes) / Byte.SIZE;
      }
    }
  }

  private int size(int start) {
    return (int)
        septets(word(start - Long.BYTES) >>> (Long.SIZE - SIZE_BYTES * Byte.SIZE), SIZE_BYTES);
  }

  private long word(int at) {
    return (long) WORDS.get(bytes, at);
  }

  private static long septets(long word, int length) {
    long value = 0;
    for (int i = 0; i < length; i++) {
      value |= ((word >>> (Byte.SIZE * i)) & 0x7f) << (7 * i);
    }
    return value;
  }
}
