package nearjoin.join.signatures.messages;

import com.dynatrace.hash4j.hashing.Hashing;
import nearjoin.common.codec.ByteReader;

/**
 * Some of what an office owes one cell at one cut. The signatures born take the chain's next
 * places, in the order in which they decode, so no id is sent.
 *
 * @param run the first run of the cut: the run of birth, or of death
 * @param died places, ascending
 * @param born in the code of {@code coding.BatchCode}, or empty
 */
public record Batch(long run, long[] died, byte[] born) {
  public byte[] encode() {
    return Gaps.write(Versioned.writer(1).number(run), died).raw(born).toBytes();
  }

  public static Batch decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Batch.class);
    return new Batch(in.number(), Gaps.read(in), in.raw(in.remaining()));
  }

  /** How many places an encoded batch has that died. It allocates nothing for them. */
  public static int deathsIn(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Batch.class);
    var _ = in.number();
    return Gaps.count(in);
  }

  public static long runOf(byte[] message) {
    return Versioned.reader(message, 1, Batch.class).number();
  }

  /** The hash of a chain after one more encoded batch. */
  public static long chain(long head, byte[] encoded) {
    return Hashing.xxh3_64(head).hashBytesToLong(encoded);
  }
}
