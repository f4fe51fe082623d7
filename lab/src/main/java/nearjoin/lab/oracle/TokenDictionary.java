package nearjoin.lab.oracle;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Numbers the tokens of all records. Each batch counts its own first, or threads would queue for a
 * few hundred boilerplate words. Batches then merge side by side, into shards with a lock each.
 */
final class TokenDictionary {
  /**
   * At 50 million records, fewer shards would be large enough for G1 to give each its own region.
   */
  private static final int SHARD_BITS = 12;

  private static final int SHARDS = 1 << SHARD_BITS;

  /** What a token weighs in the order, such as {@link TokenTable#records}. */
  interface Weight {
    int of(TokenTable table, int slot);
  }

  private final TokenTable[] shards = new TokenTable[SHARDS];

  TokenDictionary() {
    Arrays.setAll(shards, _ -> new TokenTable());
  }

  /** Adds tokens of one office. Returns their numbers here, by their numbers in the batch. */
  int[] merge(TokenTable batch, int office) {
    int[] numbers = new int[batch.size()];
    // Threads that all began at slot 0 would follow each other from lock to lock.
    int start = ThreadLocalRandom.current().nextInt(batch.slots());
    merge(batch, office, start, batch.slots(), numbers);
    merge(batch, office, 0, start, numbers);
    return numbers;
  }

  /** By token number. Unused numbers weigh 0. */
  int[] weights(Weight weight) {
    int longest = Arrays.stream(shards).mapToInt(TokenTable::size).max().orElseThrow();
    int[] weights = new int[Math.multiplyExact(longest, SHARDS)];
    IntStream.range(0, SHARDS).parallel().forEach(shard -> weigh(shard, weight, weights));
    return weights;
  }

  /** Slots and shards go by the same bits, so one lock serves a run of slots. */
  private void merge(TokenTable batch, int office, int from, int to, int[] numbers) {
    int slot = from;
    while (slot < to) {
      int shard = shardOf(batch, slot);
      synchronized (shards[shard]) {
        for (; slot < to && (batch.records(slot) == 0 || shardOf(batch, slot) == shard); slot++) {
          if (batch.records(slot) > 0) {
            numbers[batch.number(slot)] = add(shard, batch, slot, office);
          }
        }
      }
    }
  }

  /**
   * The digest's halves change places, as all of a shard's tokens agree in the first's top bits.
   */
  private int add(int shard, TokenTable batch, int slot, int office) {
    long first = batch.second(slot);
    long second = batch.first(slot);
    return shards[shard].add(first, second, office, batch.records(slot)) * SHARDS + shard;
  }

  private void weigh(int shard, Weight weight, int[] weights) {
    TokenTable table = shards[shard];
    for (int slot = 0; slot < table.slots(); slot++) {
      if (table.records(slot) > 0) {
        weights[table.number(slot) * SHARDS + shard] = weight.of(table, slot);
      }
    }
  }

  private static int shardOf(TokenTable batch, int slot) {
    return (int) (batch.first(slot) >>> (Long.SIZE - SHARD_BITS));
  }
}
