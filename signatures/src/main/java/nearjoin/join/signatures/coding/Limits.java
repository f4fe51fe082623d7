package nearjoin.join.signatures.coding;

import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.signature.SignatureList;

/** What decoders refuse. */
final class Limits {
  static final int MOST_TOKENS = 1 << 22;

  /**
   * Copies of one signature take almost no bits, so a short message could fill the owner's memory.
   * Batches are padded to a byte for each so many ranks.
   */
  static final int RANKS_PER_BYTE = 256;

  /** What a signature takes in memory besides its ranks, counted in ranks. */
  private static final int RANKS_PER_SIGNATURE = 16;

  private static final double WITH_LATER_LAYERS = 1.2;

  private Limits() {}

  static long ranksOf(SignatureList list) {
    return list.start(list.count()) + (long) RANKS_PER_SIGNATURE * list.count();
  }

  /** The ranks that a decoder must allow for, since it refuses a size above what is left. */
  static long ranksToDecode(SignatureList list) {
    return ranksOf(list) + IntStream.range(0, list.count()).map(list::size).max().orElse(0);
  }

  /** So many more signatures follow in this layer. */
  static void requireRoom(SignatureList list, int left, BatchCode.Room room) {
    long bytes = Character.BYTES * ranksOf(list);
    double growth = (1 + (double) left / list.count()) * WITH_LATER_LAYERS;
    room.require(bytes, (long) (growth * bytes));
  }

  static int below(long limit, long number) {
    if (number < 0 || number >= limit) {
      throw ByteReader.malformed("the number " + number + " where one below " + limit + " belongs");
    }
    return (int) number;
  }
}
