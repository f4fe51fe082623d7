package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.stream.IntStream;

/**
 * The recent tokens of up to 16 bytes, by those bytes. One look-up gives a token's hash, and says
 * whether the current record had it before. Most of a record's tokens are common, and so need no
 * hashing.
 *
 * <p>A new token takes the first slot that the current record has not used, so no token is pushed
 * out before its record ends.
 */
final class ShortTokens {
  static final int LONGEST = 2 * Long.BYTES;
  private static final int SLOT_BITS = 13;
  static final int MOST_IN_A_RECORD = 1 << (SLOT_BITS - 2);

  /** By a token's length, its part of its first and of its second eight bytes. */
  private static final long[] FIRST_MASKS = masks(0);

  private static final long[] SECOND_MASKS = masks(Long.BYTES);

  private final Hasher64 hasher;

  /** Four longs for each: the token's bytes, its hash, and the last record that had it. */
  private final long[] slots = new long[4 << SLOT_BITS];

  private long record;

  ShortTokens(Hasher64 hasher) {
    this.hasher = hasher;
  }

  void nextRecord() {
    record++;
  }

  /** No token has a zero byte, so the padded bytes also tell its length. */
  int slotOf(byte[] utf8, int start, int length) {
    long first = JsonBytes.eightAt(utf8, start) & FIRST_MASKS[length];
    long second = JsonBytes.eightAt(utf8, start + Long.BYTES) & SECOND_MASKS[length];
    long mixed = first * 0x9E3779B97F4A7C15L + second * 0xC2B2AE3D27D4EB4FL;
    long[] table = slots;
    int slot = 4 * (int) (mixed >>> -SLOT_BITS);
    for (;
        ((table[slot] ^ first) | (table[slot + 1] ^ second)) != 0;
        slot = (slot + 4) & (table.length - 1)) {
      if (table[slot + 3] != record) {
        table[slot] = first;
        table[slot + 1] = second;
        table[slot + 2] = hasher.hashBytesToLong(utf8, start, length);
        break;
      }
    }
    return slot;
  }

  long hashAt(int slot) {
    return slots[slot + 2];
  }

  /** Returns 1 if the token is new to the record, and otherwise 0. */
  int use(int slot) {
    long last = slots[slot + 3];
    slots[slot + 3] = record;
    return (int) ((last - record) >>> -1);
  }

  private static long[] masks(int skipped) {
    return IntStream.rangeClosed(0, LONGEST)
        .map(length -> Math.clamp(length - skipped, 0, Long.BYTES))
        .mapToLong(bytes -> bytes == Long.BYTES ? -1 : (1L << (Byte.SIZE * bytes)) - 1)
        .toArray();
  }
}
