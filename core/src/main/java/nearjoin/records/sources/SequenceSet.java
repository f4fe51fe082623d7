package nearjoin.records.sources;

import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A set of sequence numbers, as bits in pages, since an office may write far over 2^31 times. */
final class SequenceSet {
  private static final int PAGE_BITS = 1 << 16;

  private final SortedMap<Long, BitSet> pages = new TreeMap<>();

  /** Takes the bytes of a {@link BitSet} under the number for which its first bit stands. */
  void addAll(long first, byte[] bits) {
    BitSet.valueOf(bits).stream().forEach(bit -> add(first + bit));
  }

  /** Takes one of {@link #toPages}. */
  void putPage(long first, byte[] bits) {
    pages.put(first, BitSet.valueOf(bits));
  }

  void add(long sequence) {
    pages.computeIfAbsent(pageOf(sequence), _ -> new BitSet()).set(bitOf(sequence));
  }

  void remove(long sequence) {
    pages.computeIfPresent(
        pageOf(sequence),
        (_, page) -> {
          page.clear(bitOf(sequence));
          return page.isEmpty() ? null : page;
        });
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  long size() {
    return pages.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  long sizeAfter(long sequence) {
    BitSet first = pages.getOrDefault(pageOf(sequence), new BitSet());
    return first.get(bitOf(sequence) + 1, PAGE_BITS).cardinality()
        + pages.tailMap(pageOf(sequence) + 1).values().stream()
            .mapToLong(BitSet::cardinality)
            .sum();
  }

  /** For {@link #addAll}. */
  Map<Long, byte[]> toPages() {
    Map<Long, byte[]> encoded = new TreeMap<>();
    pages.forEach((first, page) -> encoded.put(first, page.toByteArray()));
    return encoded;
  }

  private static long pageOf(long sequence) {
    return sequence - bitOf(sequence);
  }

  private static int bitOf(long sequence) {
    return Math.floorMod(sequence, PAGE_BITS);
  }
}
