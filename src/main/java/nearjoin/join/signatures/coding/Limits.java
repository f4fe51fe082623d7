package nearjoin.join.signatures.coding;

import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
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

  private Limits() {}

  static long ranksOf(SignatureList list) {
    return list.start(list.count()) + (long) RANKS_PER_SIGNATURE * list.count();
  }

  /** The ranks that a decoder must allow for, since it refuses a size above what is left. */
  static long ranksToDecode(SignatureList list) {
    return ranksOf(list) + IntStream.range(0, list.count()).map(list::size).max().orElse(0);
  }

  static void requireRoom(SignatureList list, long roomBytes) {
    if (Character.BYTES * ranksOf(list) > roomBytes) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "Its heap is too small for a batch of signatures. Give it 1 GB, with -Xmx in NEARJOIN_JAVA_OPTS.");
    }
  }

  static int below(long limit, long number) {
    if (number < 0 || number >= limit) {
      throw ByteReader.malformed("the number " + number + " where one below " + limit + " belongs");
    }
    return (int) number;
  }
}
