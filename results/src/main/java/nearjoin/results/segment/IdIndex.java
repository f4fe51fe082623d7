package nearjoin.results.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.function.IntConsumer;
import nearjoin.results.RecordTable;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedWriter;

/**
 * Finds a segment's records by id. Ids are hashed into buckets of about four. A bucket lists its
 * records ascending, each with four more bits of the hash, which spare most looks at an id.
 */
public record IdIndex(PackedNumbers bucketStarts, PackedNumbers entries) {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int RECORDS_PER_BUCKET = 4;
  private static final int TAG_BITS = 4;
  private static final int TAG = (1 << TAG_BITS) - 1;

  public static long hash(byte[] storedId) {
    return HASHER.hashBytesToLong(storedId);
  }

  static void write(RecordTable records, PagedWriter out) {
    long[] hashes = new long[records.size()];
    Arrays.parallelSetAll(hashes, at -> hash(records.storedId(at)));
    write(hashes, out);
  }

  /** Takes each record's hash. */
  public static void write(long[] hashes, PagedWriter out) {
    int buckets = 1 + hashes.length / RECORDS_PER_BUCKET;
    Buckets sorted = Buckets.of(hashes.length, buckets, at -> bucket(hashes[at], buckets));
    int[] order = sorted.items();
    out.numbers(sorted.starts())
        .numbers(order.length, at -> (long) order[at] << TAG_BITS | (hashes[order[at]] & TAG));
  }

  /** Reports those of a range of records whose ids may have the hash. */
  public void forEachLike(long hash, int from, int to, IntConsumer sink) {
    int bucket = bucket(hash, bucketStarts.size() - 1);
    int end = bucketStarts.getInt(bucket + 1);
    // A bucket is long if every office uses the id.
    int at = entries.firstAtLeast((long) from << TAG_BITS, bucketStarts.getInt(bucket), end);
    for (; at < end && entries.get(at) >>> TAG_BITS < to; at++) {
      long entry = entries.get(at);
      if ((entry & TAG) == (hash & TAG)) {
        sink.accept((int) (entry >>> TAG_BITS));
      }
    }
  }

  private static int bucket(long hash, int buckets) {
    return (int) (((hash >>> Integer.SIZE) * buckets) >>> Integer.SIZE);
  }
}
