package nearjoin.join.signatures.plan;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;

/**
 * The tokens that the sample found common, each with a level of frequency. They are numbered from 0
 * as <em>entries</em>.
 *
 * <p>A token is known by its <em>slot</em>, the first bits of its hash. So up to one other token in
 * a hundred passes for a listed one. It does so at every office, which is all that exactness needs.
 */
final class ListedTokens {
  static final int UNLISTED = -1;
  static final int MOST = 1 << 14;
  static final int MOST_SLOT_BITS = 24;

  /** The level of a word that is common in one office and rare in the others. */
  static final int LOCAL = 0;

  static final int RAREST_LEVEL = 31;
  static final ListedTokens NONE = new ListedTokens(1, new TreeMap<>());

  private final int slotBits;
  private final SortedMap<Integer, Integer> levelBySlot;
  private final int[] levels;

  /** A bit for each slot. Entries are in the order of their slots, so the bits before give one. */
  private final long[] taken;

  private final char[] entriesBefore;

  ListedTokens(int slotBits, SortedMap<Integer, Integer> levelBySlot) {
    this.slotBits = slotBits;
    this.levelBySlot = levelBySlot;
    levels = levelBySlot.values().stream().mapToInt(Integer::intValue).toArray();
    taken = new long[Math.ceilDiv(1 << slotBits, Long.SIZE)];
    levelBySlot.keySet().forEach(slot -> taken[slot / Long.SIZE] |= 1L << slot);
    entriesBefore = new char[taken.length];
    for (int word = 1; word < taken.length; word++) {
      entriesBefore[word] = (char) (entriesBefore[word - 1] + Long.bitCount(taken[word - 1]));
    }
  }

  /** Enough that a token outside so many shares a slot with one less than once in 128 times. */
  static int slotBitsFor(long tokens) {
    return Math.min(MOST_SLOT_BITS, Long.SIZE - Long.numberOfLeadingZeros(tokens) + 7);
  }

  /** Level 1 is in every record, and each two levels halve that. */
  static int levelOf(double shareOfRecords) {
    double halvings = -Math.log(shareOfRecords) / Math.log(2);
    return Math.clamp(1 + Math.round(2 * halvings), 1, RAREST_LEVEL);
  }

  static double shareOfRecords(int level) {
    return Math.scalb(level % 2 == 1 ? 1 : Math.sqrt(0.5), -(level - 1) / 2);
  }

  int count() {
    return levels.length;
  }

  int level(int entry) {
    return levels[entry];
  }

  int entryOf(long hash) {
    int slot = (int) (hash >>> (Long.SIZE - slotBits));
    long upToSlot = taken[slot >>> 6] << ~slot;
    // No branch, which would be guessed wrong for every fourth token.
    return ((entriesBefore[slot >>> 6] + Long.bitCount(upToSlot)) & (int) (upToSlot >> -1))
        + UNLISTED;
  }

  void write(ByteWriter out) {
    CountedKeys.Writer slots = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    int rarest = Arrays.stream(levels).max().orElse(0);
    // Most entries are at the rarest levels, which this gives the shortest codes.
    levelBySlot.forEach((slot, level) -> slots.add(slot, rarest + 1 - level));
    out.number(slotBits - 1).number(rarest).bytes(slots.finish());
  }

  static ListedTokens read(ByteReader in) {
    int slotBits = in.below(MOST_SLOT_BITS) + 1;
    int rarest = in.below(RAREST_LEVEL + 1);
    var slots = new CountedKeys.Reader(in.bytes(), 1 << slotBits, CountedKeys.ONE_CONTEXT);
    SortedMap<Integer, Integer> levelBySlot = new TreeMap<>();
    while (slots.next()) {
      if (slots.count() > rarest + 1 || levelBySlot.size() == MOST) {
        throw ByteReader.malformed("a list of common tokens past its limits");
      }
      levelBySlot.put(slots.key(), rarest + 1 - slots.count());
    }
    return new ListedTokens(slotBits, levelBySlot);
  }
}
