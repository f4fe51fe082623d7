package nearjoin.join.postings.order;

import java.util.Collection;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.Threshold;

/**
 * How tokens are hashed and shared out, planned from the size of the data alone.
 *
 * @param listedPerShard the most common tokens, and the most local ones, that a shard's table lists
 * @param sampleEvery one record in this many is sampled
 * @param hashBits how many bits of a token's hash tell it from others; fewer only add candidates
 */
public record Layout(int shards, int listedPerShard, int sampleEvery, int hashBits) {
  public static final int FULL_HASH_BITS = 58;
  public static final int MAX_SHARDS = 1024;
  private static final int MAX_LISTED = 1 << 20;
  private static final long EASY_POSTINGS_PER_SHARD = 64_000_000;
  private static final long MOST_POSTINGS_PER_SHARD = 256_000_000;

  /** Past this, shards grow before they multiply: each costs every office some 2 KB a night. */
  private static final int MANY_SHARDS = 100;

  private static final int BYTES_PER_TOKEN = 8;
  private static final int LEAST_SAMPLE_EVERY = 24;
  private static final int SAMPLED_PER_LISTED = 16;

  /** So one unlisted token in 128, at most, is taken for a listed one. */
  private static final int SLOTS_PER_LISTED = 128;

  /** All shards' slots fit this many bits, so a slot takes no 128-bit product, which C1 lacks. */
  private static final int SLOT_BITS = 28;

  /** An identity is a hash already, so one product spreads it (Fibonacci hashing). */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /**
   * Every office pays a fixed cost for each shard and receives the whole table, so both follow the
   * size of the average office.
   *
   * @param recordsPerShard how many records of an average office pay for one more shard
   */
  public static Layout plan(
      Collection<Position> offices,
      Threshold threshold,
      int owners,
      int recordsPerShard,
      int hashBits) {
    long records = offices.stream().mapToLong(Position::records).sum();
    long postings = postings(offices, threshold);
    long average = records / offices.size();
    long needed =
        Math.max(
            Math.min(MANY_SHARDS, Math.ceilDiv(postings, EASY_POSTINGS_PER_SHARD)),
            Math.ceilDiv(postings, MOST_POSTINGS_PER_SHARD));
    long evenlyOwned = needed > owners ? Math.ceilDiv(needed, owners) * owners : needed;
    long affordable = Math.min(Math.min(owners, MANY_SHARDS), average / recordsPerShard);
    int shards = Math.clamp(Math.max(evenlyOwned, affordable), 1, MAX_SHARDS);
    int listed = Math.clamp(Math.min(average * 3 / 4, records / 20), 256, MAX_LISTED);
    long sampleEvery = Math.max(LEAST_SAMPLE_EVERY, records / (SAMPLED_PER_LISTED * (long) listed));
    return new Layout(shards, Math.max(1, listed / shards), (int) sampleEvery, hashBits);
  }

  /** How many shards of the easy size would hold as much as one of these. */
  public static long weight(Collection<Position> offices, Threshold threshold, int shards) {
    return Math.ceilDiv(postings(offices, threshold), shards * EASY_POSTINGS_PER_SHARD);
  }

  private static long postings(Collection<Position> offices, Threshold threshold) {
    long records = offices.stream().mapToLong(Position::records).sum();
    long tokens = offices.stream().mapToLong(Position::dataBytes).sum() / BYTES_PER_TOKEN;
    return tokens * (threshold.q() - threshold.p()) / threshold.q() + records;
  }

  /** What stands for a token everywhere but in a verdict. */
  public long identity(long tokenHash) {
    return tokenHash >>> (Long.SIZE - hashBits);
  }

  /** Independent of the order, or the tokens that end a prefix would crowd the first shards. */
  static long place(long identity) {
    return identity * GOLDEN_RATIO;
  }

  /** The token's place among the table slots of all shards. */
  int slot(long place) {
    long scaled = (place >>> SLOT_BITS) * shards * slotsPerShard();
    return (int) (scaled >>> (Long.SIZE - SLOT_BITS));
  }

  int slotOf(long hash) {
    return slot(place(identity(hash)));
  }

  int slotsPerShard() {
    return listedPerShard * SLOTS_PER_LISTED;
  }

  public void write(ByteWriter out) {
    out.number(shards).number(listedPerShard).number(sampleEvery).number(hashBits);
  }

  public static Layout read(ByteReader in) {
    Layout layout =
        new Layout(
            in.below(MAX_SHARDS + 1),
            in.smallNumber(),
            in.smallNumber(),
            in.below(FULL_HASH_BITS + 1));
    long listed = (long) layout.shards * layout.listedPerShard;
    if (listed == 0 || listed > MAX_LISTED || layout.sampleEvery == 0 || layout.hashBits == 0) {
      throw ByteReader.malformed(layout.toString());
    }
    return layout;
  }
}
