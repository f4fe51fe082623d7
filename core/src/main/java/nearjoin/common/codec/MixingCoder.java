package nearjoin.common.codec;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a range code whose values are predicted by a {@link ContextMixer}, so that one
 * method describes a format for both. A writer writes the value that it is given, and a reader
 * ignores it. Both return the true value:
 *
 * <pre>size = coder.field(SIZE).given(lastSize).given(office, kind).count(size);</pre>
 *
 * <p>The code is padded to a byte for each {@link #STEPS_PER_BYTE} steps. So a short message cannot
 * keep its reader busy or fill its memory, as long as that allocates only for what it has read.
 */
public final class MixingCoder {
  /** What a value means. Each field learns by itself. */
  public static final class Field {
    private final int number;

    /** Fields that share a coder should have different numbers, which are below 64. */
    public Field(int number) {
      this.number = Objects.checkIndex(number, ContextMixer.FIELDS);
    }
  }

  private static final int STEPS_PER_BYTE = 256;
  private static final int LEAST_TABLE_BITS = 14;
  private static final int MOST_TABLE_BITS = 20;
  private static final int SLOTS_PER_STEP = 64;
  private static final int LEARNT_DIGITS = 4;

  private final @Nullable RangeEncoder out;
  private final @Nullable RangeDecoder in;
  private final ContextMixer mixer;
  private final long mostSteps;
  private long steps;

  private MixingCoder(
      @Nullable RangeEncoder out, @Nullable RangeDecoder in, long mostSteps, int tableBits) {
    this.out = out;
    this.in = in;
    this.mostSteps = mostSteps;
    int bits = LEAST_TABLE_BITS + uniform(1 + MOST_TABLE_BITS - LEAST_TABLE_BITS, tableBits);
    charge((1 << bits) / SLOTS_PER_STEP);
    mixer = new ContextMixer(bits);
  }

  /** A writer for about so many records, which decides its memory: at most 4 MB. */
  public static MixingCoder writer(long items) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(items) + 10;
    int more = Math.clamp(bits, LEAST_TABLE_BITS, MOST_TABLE_BITS) - LEAST_TABLE_BITS;
    return new MixingCoder(new RangeEncoder(), null, Long.MAX_VALUE, more);
  }

  public static MixingCoder reader(byte[] code) {
    return new MixingCoder(null, new RangeDecoder(code), (long) code.length * STEPS_PER_BYTE, 0);
  }

  public boolean isWriter() {
    return out != null;
  }

  public byte[] finish() {
    byte[] code = Objects.requireNonNull(out).finish();
    return Arrays.copyOf(code, (int) Math.max(code.length, Math.ceilDiv(steps, STEPS_PER_BYTE)));
  }

  /** Begins a value. Up to six contexts may follow. */
  public MixingCoder field(Field field) {
    mixer.begin(field.number);
    return this;
  }

  public MixingCoder given(long context) {
    mixer.add(context);
    return this;
  }

  public MixingCoder given(long a, long b) {
    return given(a * 0x2545F4914F6CDD1DL + b);
  }

  public MixingCoder given(long a, long b, long c) {
    return given(a * 0x2545F4914F6CDD1DL + b, c);
  }

  public MixingCoder given(long a, long b, long c, long d) {
    return given(a * 0x2545F4914F6CDD1DL + b, c, d);
  }

  public boolean bit(boolean bit) {
    return bit(0, bit);
  }

  /** From 0 to 255. */
  public int oneByte(int value) {
    int high = tree(0, value >>> 4, 4);
    return high << 4 | tree((high + 1) << 4, value, 4);
  }

  /** Not negative: its number of digits, one by one, and then the digits. */
  public long number(long value) {
    int trueDigits = Long.SIZE - Long.numberOfLeadingZeros(value);
    int digits = 0;
    while (digits < Long.SIZE - 1 && bit(digits, digits < trueDigits)) {
      digits++;
    }
    if (digits <= 1) {
      return digits;
    }
    int learnt = Math.min(LEARNT_DIGITS, digits - 1);
    int rest = digits - 1 - learnt;
    long leading = 1L << learnt | tree(Long.SIZE + (digits << 4), (int) (value >>> rest), learnt);
    return leading << rest | raw(value, rest);
  }

  /** From 0 to {@code limit - 1}. */
  public int below(int limit, int value) {
    long number = number(value);
    if (number >= limit) {
      throw ByteReader.malformed("the number " + number + " where one below " + limit + " belongs");
    }
    return (int) number;
  }

  /** A number of things that a reader may allocate at once, as each counts as a step. */
  public int count(int value) {
    int count = below(Integer.MAX_VALUE, value);
    charge(count);
    return count;
  }

  public long signed(long value) {
    long size = number(Math.abs(value));
    return size != 0 && bit(size == 1 ? Long.SIZE : Long.SIZE + 1, value < 0) ? -size : size;
  }

  /** From 0 to {@code count - 1}, all equally likely. It needs no field. */
  public int uniform(int count, int value) {
    if (count > 1 << Character.SIZE) {
      int high = uniform(Math.ceilDiv(count, 256), value / 256);
      return high * 256 + uniform(Math.min(256, count - high * 256), value % 256);
    } else if (count < 1) {
      throw ByteReader.malformed("a choice among nothing");
    } else if (out != null) {
      out.part(value, value + 1, count);
      return value;
    }
    int point = Objects.requireNonNull(in).point(count);
    in.part(point, point + 1, count);
    return point;
  }

  /** The lowest bits of a value that nothing predicts. It needs no field. */
  public long raw(long value, int bits) {
    if (out == null) {
      return Objects.requireNonNull(in).raw(bits);
    }
    out.raw(value, bits);
    return bits == Long.SIZE ? value : value & (1L << bits) - 1;
  }

  /** The number of a value's binary digits, which makes a context that fills quickly. */
  public static int magnitude(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private int tree(int root, int value, int bits) {
    int node = 1;
    for (int shift = bits - 1; shift >= 0; shift--) {
      node = node << 1 | (bit(root + node, (value >>> shift & 1) == 1) ? 1 : 0);
    }
    return node - (1 << bits);
  }

  private boolean bit(int node, boolean given) {
    charge(1);
    int chanceOfZero = mixer.chanceOfZero(node);
    boolean bit = given;
    if (out != null) {
      out.bit(chanceOfZero, bit);
    } else {
      bit = Objects.requireNonNull(in).bit(chanceOfZero);
    }
    mixer.learn(bit);
    return bit;
  }

  private void charge(int more) {
    steps += more;
    if (steps > mostSteps) {
      throw ByteReader.malformed("more values than so short a code may hold");
    }
  }
}
