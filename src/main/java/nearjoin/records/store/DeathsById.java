package nearjoin.records.store;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the deaths of an id's versions without a scan of all. Deaths are numbered from 0, and
 * chained by the bucket of their id's hash, newest first. Not thread-safe.
 */
final class DeathsById {
  private static final int NONE = -1;
  private static final int MOST_DEATHS_FOR_A_BUCKET = 8;

  private final IntArrayList idHashes = new IntArrayList();
  private final IntArrayList earlierInBucket = new IntArrayList();
  private int[] newestInBucket = {NONE};

  void add(int idHash) {
    idHashes.add(idHash);
    earlierInBucket.add(NONE);
    if (idHashes.size() / MOST_DEATHS_FOR_A_BUCKET < newestInBucket.length) {
      link(idHashes.size() - 1);
    } else {
      newestInBucket = new int[2 * newestInBucket.length];
      Arrays.fill(newestInBucket, NONE);
      IntStream.range(0, idHashes.size()).forEach(this::link);
    }
  }

  /** Those with this hash from a number on, ascending. */
  IntStream from(int first, int idHash) {
    return inBucket(first, idHash).filter(death -> idHashes.get(death) == idHash).sorted();
  }

  /** All that {@link #from} has to look at. */
  IntStream inBucket(int first, int idHash) {
    return IntStream.iterate(
        newestInBucket[bucketOf(idHash)], death -> death >= first, earlierInBucket::get);
  }

  private void link(int death) {
    int bucket = bucketOf(idHashes.get(death));
    earlierInBucket.set(death, newestInBucket[bucket]);
    newestInBucket[bucket] = death;
  }

  private int bucketOf(int idHash) {
    return idHash & (newestInBucket.length - 1);
  }
}
