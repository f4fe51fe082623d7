package nearjoin.records.store;

import java.util.BitSet;
import java.util.stream.IntStream;

/** Dead versions, in the order of the writes that ended them. Thread-safe. */
final class Deaths {
  private final PagedLongList versions = new PagedLongList();
  private final DeathsById byId = new DeathsById();
  private final PagedLongMap endingWrites = new PagedLongMap(Long.MAX_VALUE);
  private BitSet byDeletion = new BitSet();

  synchronized void add(long version, Block.Entry by) {
    byDeletion.set(versions.size(), by.kind() == Block.Kind.DELETION);
    versions.add(version);
    byId.add(by.idHash());
    endingWrites.put(version, by.sequence());
  }

  synchronized void dropUpTo(long sequence) {
    int count = countUpTo(sequence);
    if (count > 0) {
      byDeletion = byDeletion.get(count, versions.size());
      versions.removeFirst(count);
      byId.removeFirst(count);
      endingWrites.removeIf((_, write) -> write <= sequence);
    }
  }

  synchronized long heapBytes() {
    return versions.heapBytes() + byId.heapBytes() + endingWrites.heapBytes();
  }

  synchronized boolean hasDied(long version, long bySequence) {
    return endingWrites.get(version) <= bySequence;
  }

  /** Here and below, by the writes after {@code from}, up to and including {@code to}. */
  synchronized int countBetween(long from, long to) {
    return Math.max(0, countUpTo(to) - countUpTo(from));
  }

  synchronized long[] between(long from, long to) {
    return IntStream.range(countUpTo(from), countUpTo(to)).mapToLong(versions::get).toArray();
  }

  synchronized long[] ofIdBetween(int idHash, long from, long to) {
    return byId.from(countUpTo(from), idHash)
        .mapToLong(versions::get)
        .filter(version -> endingWrites.get(version) <= to)
        .toArray();
  }

  /** The numbers of the last deletions, descending. */
  synchronized long[] lastDeletionsBetween(long from, long to, int most) {
    int first = countUpTo(from);
    return IntStream.iterate(
            byDeletion.previousSetBit(countUpTo(to) - 1),
            death -> death >= first,
            death -> byDeletion.previousSetBit(death - 1))
        .limit(most)
        .mapToLong(this::endingWriteOf)
        .toArray();
  }

  private int countUpTo(long sequence) {
    int all = versions.size();
    // Each write asks about one of the ends.
    if (all == 0 || sequence < endingWriteOf(0)) {
      return 0;
    }
    return sequence >= endingWriteOf(all - 1)
        ? all
        : LogIndex.countUpTo(sequence, all, this::endingWriteOf);
  }

  private long endingWriteOf(int death) {
    return endingWrites.get(versions.get(death));
  }
}
