package nearjoin.results;

import java.util.List;
import java.util.Locale;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.MachineSize;

/**
 * The heap that a voter needs to make a result. A node that runs out exits, and the next leader
 * would do the same, so work is counted and refused before it is allocated.
 */
public record ResultHeap(long heapBytes) {
  public static final ResultHeap OF_THIS_NODE = new ResultHeap(Runtime.getRuntime().maxMemory());

  /** For each record of a segment that is being built. */
  public static final long RECORD_BYTES = 250;

  /** For a pair that shares no record, with UUIDs. */
  private static final long PAIR_BYTES = 286;

  /**
   * For each record that a run adds to a block. The leader holds it as it arrived, at about 400
   * bytes, and as a change, until its segment is built.
   */
  private static final long MEMBER_BYTES = 800;

  /** As it arrived, in the result's table, and in the update for the voters. */
  private static final long ID_COPIES = 3;

  /** The number of a token that a member lacks: as it arrived, as a change, and in its segment. */
  private static final long MISSING_BYTES = 16;

  /** What an idle node holds. The sizes include a quarter for other work, which may be less. */
  private static final long NODE_BYTES = 32 << 20;

  public static final int STRING_BYTES = 48;

  /** For the number that a member's own word has in its block's tables. */
  private static final long EXTRA_BYTES = 40;

  /** What {@link #RECORD_BYTES} includes of a member's own tokens. */
  public static final long USUAL_TEXT_BYTES = 130;

  /** Beyond what any member was counted with. Its text is copied while its block is built. */
  public static long bytesFor(ResultDelta.Member member) {
    long differences =
        EXTRA_BYTES * member.extra().size() + MISSING_BYTES * member.missing().length;
    return Math.max(0, bytesFor(member.extra()) + differences - USUAL_TEXT_BYTES)
        + bytesFor(member.record());
  }

  public static long bytesFor(List<String> words) {
    return words.stream().mapToLong(it -> STRING_BYTES + 4L * it.length()).sum();
  }

  /** Beyond what any record was counted with, which includes the 17 bytes of a stored UUID. */
  public static long bytesFor(RecordRef record) {
    return ID_COPIES * Math.max(0, StoredIds.of(record.id()).length - StoredIds.PACKED_BYTES);
  }

  /** For pairs that are on the heap as they arrived, with their ids. */
  public static long bytesFor(long pairs, long blockMembers) {
    return pairs * PAIR_BYTES + blockMembers * MEMBER_BYTES;
  }

  /** For pairs that lie in scratch files, with their ids. */
  public static long bytesForScratch(long pairs) {
    return pairs * MachineSize.HEAP_BYTES_FOR_A_PAIR;
  }

  /** What the leader holds until the last segment is built: the tables, and each one's part. */
  public static long bytesWhileCut(RecordTable records, PairTable pairs) {
    return records.heapBytes() + 3L * records.size() + 13L * pairs.size();
  }

  /** What the leader holds of the new members as they arrived, beside any segment. */
  public static long bytesOfArrivals(ResultDelta delta) {
    return delta.blocks().stream()
        .flatMap(block -> block.added().stream())
        .mapToLong(member -> MEMBER_BYTES - RECORD_BYTES + bytesFor(member) / 4)
        .sum();
  }

  /** What an idle node leaves of it. */
  public long spareBytes() {
    return heapBytes - NODE_BYTES;
  }

  /** The most records of a segment that takes half of the heap to build. */
  public int segmentRecords(int atMost) {
    return Math.clamp(spareBytes() / (2 * RECORD_BYTES), 1, atMost);
  }

  /**
   * Throws {@code OVER_LIMIT}, with the heap that is needed, unless so many bytes fit.
   *
   * @param what the subject of the message, in the plural
   */
  public void require(long bytes, String what) {
    long needed = Math.max(bytes, NODE_BYTES + bytes / 4 * 3);
    if (needed > heapBytes) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          String.format(
              Locale.ROOT,
              "%s need at least %,d MB of heap on each voter, and this one has %,d MB. Set -Xmx in NEARJOIN_JAVA_OPTS, or make the rules stricter.",
              what,
              Math.ceilDiv(needed, 1 << 20),
              heapBytes >> 20));
    }
  }
}
