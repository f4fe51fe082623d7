package nearjoin.common.codec;

import java.util.function.IntUnaryOperator;

/**
 * Ascending keys, each with a positive count: the shape of a sample, a census and a selection. Gaps
 * and counts are range-coded, in a context that the previous key and the key itself give.
 */
public final class CountedKeys {
  public static final int CONTEXTS = 32;

  /** For keys that are spread evenly. */
  public static final IntUnaryOperator ONE_CONTEXT = _ -> 0;

  private CountedKeys() {}

  /** Writes nothing at all for no keys. */
  public static final class Writer {
    private final RangeEncoder out = new RangeEncoder();
    private final NumberModel gaps = new NumberModel(CONTEXTS, 1);
    private final NumberModel counts = new NumberModel(CONTEXTS, 1);
    private final IntUnaryOperator contextOf;
    private int nextKey;
    private int keys;

    public Writer(IntUnaryOperator contextOf) {
      this.contextOf = contextOf;
    }

    public void add(int key, int count) {
      if (key < nextKey || count < 1) {
        throw new IllegalArgumentException("Key " + key + " is out of order, or has no count.");
      }
      gaps.write(out, contextOf.applyAsInt(nextKey), key - nextKey);
      counts.write(out, contextOf.applyAsInt(key), count - 1);
      nextKey = key + 1;
      keys++;
    }

    public byte[] finish() {
      return keys == 0 ? new byte[0] : new ByteWriter().number(keys).raw(out.finish()).toBytes();
    }
  }

  /** A cursor that starts before the first key. */
  public static final class Reader {
    private final NumberModel gaps = new NumberModel(CONTEXTS, 1);
    private final NumberModel counts = new NumberModel(CONTEXTS, 1);
    private final IntUnaryOperator contextOf;
    private final RangeDecoder in;
    private final int keyLimit;
    private int left;
    private int key = -1;
    private int count;

    public Reader(byte[] bytes, int keyLimit, IntUnaryOperator contextOf) {
      ByteReader header = new ByteReader(bytes.length == 0 ? new byte[2] : bytes);
      this.left = header.smallNumber();
      this.in = new RangeDecoder(header.raw(header.remaining()));
      this.keyLimit = keyLimit;
      this.contextOf = contextOf;
    }

    public boolean next() {
      if (left == 0) {
        return false;
      }
      left--;
      long next = key + 1L + gaps.read(in, contextOf.applyAsInt(key + 1));
      if (next >= keyLimit) {
        throw ByteReader.malformed("the key " + next + " where one below " + keyLimit + " belongs");
      }
      key = (int) next;
      count = counts.read(in, contextOf.applyAsInt(key)) + 1;
      if (count < 1) {
        throw ByteReader.malformed("a count of more than 31 bits");
      }
      return true;
    }

    public int key() {
      return key;
    }

    public int count() {
      return count;
    }
  }
}
