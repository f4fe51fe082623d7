package nearjoin.join.signatures.coding;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Runs sorted by a hash of their first signature: an order that both ends can work out. Of runs
 * whose hashes tie, only the first takes part in a shuffle, and the others follow at the end.
 */
final class RunOrder {
  private static final int PLACE_BITS = 26;

  private final int[] heads;

  /** Places in {@link #heads}. */
  private final IntArrayList sorted = new IntArrayList();

  private final IntArrayList tied = new IntArrayList();

  private RunOrder(int[] heads) {
    this.heads = heads;
  }

  static RunOrder of(SignatureList list, int[] heads) {
    long[] keys = new long[heads.length];
    Arrays.setAll(keys, place -> hash(list, heads[place]) << PLACE_BITS | place);
    Arrays.sort(keys);
    RunOrder order = new RunOrder(heads);
    for (int i = 0; i < keys.length; i++) {
      boolean ties = i > 0 && keys[i] >> PLACE_BITS == keys[i - 1] >> PLACE_BITS;
      (ties ? order.tied : order.sorted).add((int) keys[i] & ((1 << PLACE_BITS) - 1));
    }
    return order;
  }

  int distinct() {
    return sorted.size();
  }

  /** The heads in the order of a shuffle of the distinct ones. */
  int[] arrange(int[] shuffle) {
    return IntStream.concat(Arrays.stream(shuffle).map(sorted::get), Arrays.stream(tied.toArray()))
        .map(place -> heads[place])
        .toArray();
  }

  /** The shuffle that {@link #arrange} was given, if the heads are what it returned. */
  int[] placesOfDistinct() {
    int[] shuffle = new int[distinct()];
    for (int i = 0; i < shuffle.length; i++) {
      shuffle[Limits.below(shuffle.length, sorted.get(i))] = i;
    }
    return shuffle;
  }

  private static long hash(SignatureList list, int index) {
    char[] ranks = list.ranks();
    long hash = list.size(index);
    for (int at = list.start(index), end = list.start(index + 1); at < end; at++) {
      hash = hash * 0x9E3779B97F4A7C15L + ranks[at];
    }
    return Hashes.mix(hash);
  }
}
