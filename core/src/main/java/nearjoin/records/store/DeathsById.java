package nearjoin.records.store;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds the deaths of an id's versions without a scan of all. Deaths are numbered from 0, and
 * chained by the bucket of their id's hash, newest first. Not thread-safe.
 */
final class DeathsById {
  private static final int NONE = -1;
  private static final int MOST_DEATHS_FOR_A_BUCKET = 8;

  /** For each death, its id's hash, and in the lower half the death before it in its bucket. */
  private final PagedLongList links = new PagedLongList();

  private int[] newestInBucket = {NONE};

  void add(int idHash) {
    links.add((long) idHash << Integer.SIZE);
    if (links.size() / MOST_DEATHS_FOR_A_BUCKET < newestInBucket.length) {
      link(links.size() - 1);
    } else {
      linkAll();
    }
  }

  /** The others are numbered from 0 again. */
  void removeFirst(int count) {
    links.removeFirst(count);
    linkAll();
  }

  long heapBytes() {
    return links.heapBytes() + Integer.BYTES * (newestInBucket.length - 1L);
  }

  /** Those with this hash from a number on, ascending. */
  IntStream from(int first, int idHash) {
    return inBucket(first, idHash).filter(death -> hashOf(death) == idHash).sorted();
  }

  /** All that {@link #from} has to look at. */
  IntStream inBucket(int first, int idHash) {
    return IntStream.iterate(
        newestInBucket[bucketOf(idHash)], death -> death >= first, death -> (int) links.get(death));
  }

  private void linkAll() {
    newestInBucket =
        new int[Math.max(1, 2 * Integer.highestOneBit(links.size() / MOST_DEATHS_FOR_A_BUCKET))];
    Arrays.fill(newestInBucket, NONE);
    IntStream.range(0, links.size()).forEach(this::link);
  }

  private int hashOf(int death) {
    return (int) (links.get(death) >> Integer.SIZE);
  }

  private void link(int death) {
    int bucket = bucketOf(hashOf(death));
    links.set(
        death,
        (long) hashOf(death) << Integer.SIZE | Integer.toUnsignedLong(newestInBucket[bucket]));
    newestInBucket[bucket] = death;
  }

  private int bucketOf(int idHash) {
    return idHash & (newestInBucket.length - 1);
  }
}
