package nearjoin.join.signatures.messages;

import com.dynatrace.hash4j.hashing.Hashing;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Some of what an office owes one cell at one cut. The signatures born take the chain's next
 * places, in the order in which they decode, so no id is sent.
 *
 * @param run the first run of the cut: the run of birth, or of death
 * @param order the digest of the moved words. After this batch, every live signature of the chain
 *     holds under that order
 * @param died places, ascending
 * @param born in the code of {@code coding.BatchCode}, or empty
 */
public record Batch(long run, long order, long[] died, byte[] born) {
  /** Version 1 has no order, and so is under the plan's own. */
  private static final int AMENDED = 2;

  public byte[] encode() {
    ByteWriter out =
        order == 0 ? Versioned.writer(1) : Versioned.writer(AMENDED).fixed(order, Long.BYTES);
    return Gaps.write(out.number(run), died).raw(born).toBytes();
  }

  public static Batch decode(byte[] message) {
    ByteReader in = afterOrder(message);
    return new Batch(in.number(), orderOf(message), Gaps.read(in), in.raw(in.remaining()));
  }

  /** Reads only the start of an encoded batch. */
  public static long orderOf(byte[] message) {
    return Versioned.is(message, AMENDED)
        ? Versioned.reader(message, AMENDED, Batch.class).fixed(Long.BYTES)
        : 0;
  }

  /** How many places an encoded batch has that died. It allocates nothing for them. */
  public static int deathsIn(byte[] message) {
    ByteReader in = afterOrder(message);
    var _ = in.number();
    return Gaps.count(in);
  }

  public static long runOf(byte[] message) {
    return afterOrder(message).number();
  }

  private static ByteReader afterOrder(byte[] message) {
    boolean amended = Versioned.is(message, AMENDED);
    ByteReader in = Versioned.reader(message, amended ? AMENDED : 1, Batch.class);
    var _ = in.raw(amended ? Long.BYTES : 0);
    return in;
  }

  /** The hash of a chain after one more encoded batch. */
  public static long chain(long head, byte[] encoded) {
    return Hashing.xxh3_64(head).hashBytesToLong(encoded);
  }
}
