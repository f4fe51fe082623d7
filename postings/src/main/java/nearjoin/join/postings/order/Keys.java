package nearjoin.join.postings.order;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.CountedKeys;

/**
 * How each shard numbers its tokens: the listed ones by tier, then the rare words, then the
 * identifiers. An office's census is evenly dense within each range, which is what its code learns.
 *
 * <p>An unlisted token's key is a short fingerprint, which it may share with a stranger: that adds
 * candidates, and loses none.
 */
final class Keys {
  /**
   * One more bit in every census entry costs as much as halving the strangers saves. Rare words get
   * just one key each: most are shared anyway, so a stranger costs them little.
   */
  private static final int KEYS_PER_IDENTIFIER = 12;

  private static final int TIER_MASK = (1 << Tiers.BITS) - 1;

  private final Layout layout;
  private final byte[][] listedTiers;
  private final ListedSlots keyAndTierBySlot;
  private final int wordKeys;
  private final int identifierKeys;

  Keys(Layout layout, List<FrequencyTable> tables) {
    this.layout = layout;
    List<long[]> listed = tables.stream().map(this::byTier).toList();
    this.keyAndTierBySlot = new ListedSlots(listed.stream().mapToInt(l -> l.length).sum());
    this.listedTiers = new byte[tables.size()][];
    Arrays.setAll(listedTiers, shard -> list(shard, listed.get(shard)));
    this.wordKeys = keysPerShard(tables, FrequencyTable::singleWords, 1);
    this.identifierKeys =
        keysPerShard(tables, FrequencyTable::singleIdentifiers, KEYS_PER_IDENTIFIER);
  }

  /** Replaces each slot with its tier, or with {@link ListedSlots#NONE}. */
  void lookUpTiers(int[] slots) {
    keyAndTierBySlot.getAll(slots);
    for (int i = 0; i < slots.length; i++) {
      slots[i] &= TIER_MASK;
    }
  }

  int key(int tier, long place) {
    int slot = layout.slot(place);
    int firstWord = listedTiers[slot / layout.slotsPerShard()].length;
    return switch (tier) {
      case Tiers.RARE -> firstWord + fingerprint(place, wordKeys);
      case Tiers.IDENTIFIER -> firstWord + wordKeys + fingerprint(place, identifierKeys);
      default -> keyAndTierBySlot.get(slot) >>> Tiers.BITS;
    };
  }

  int limit(int shard) {
    return listedTiers[shard].length + wordKeys + identifierKeys;
  }

  int tier(int shard, int key) {
    int fingerprint = key - listedTiers[shard].length;
    if (fingerprint < 0) {
      return listedTiers[shard][key];
    }
    return fingerprint < wordKeys ? Tiers.RARE : Tiers.IDENTIFIER;
  }

  private int fingerprint(long place, int keys) {
    return (int) ((((place * layout.shards()) >>> Integer.SIZE) * keys) >>> Integer.SIZE);
  }

  private int keysPerShard(
      List<FrequencyTable> tables, ToIntFunction<FrequencyTable> singles, int keysPerToken) {
    double sampled = tables.stream().mapToInt(singles).average().orElseThrow();
    return (int) Math.clamp(sampled * layout.sampleEvery() * keysPerToken, 1 << 12, 1 << 29);
  }

  private long[] byTier(FrequencyTable table) {
    LongArrayList tierAndSlot = new LongArrayList();
    CountedKeys.Reader slots = FrequencyTable.slots(layout, table.listed());
    while (slots.next()) {
      if (slots.count() > Tiers.LAST || tierAndSlot.size() == 2 * layout.listedPerShard()) {
        throw ByteReader.malformed("a frequency table past its limits");
      }
      tierAndSlot.add((long) slots.count() << Integer.SIZE | slots.key());
    }
    long[] sorted = tierAndSlot.toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private byte[] list(int shard, long[] sorted) {
    byte[] tiers = new byte[sorted.length];
    for (int key = 0; key < sorted.length; key++) {
      tiers[key] = (byte) (sorted[key] >>> Integer.SIZE);
      int slot = shard * layout.slotsPerShard() + (int) sorted[key];
      keyAndTierBySlot.put(slot, key << Tiers.BITS | tiers[key]);
    }
    return tiers;
  }
}
