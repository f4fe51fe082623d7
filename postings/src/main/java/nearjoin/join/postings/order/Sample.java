package nearjoin.join.postings.order;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.TokenSet;

/** How often an office's sampled records use each table slot: by words, identifiers and stems. */
public final class Sample {
  private final Layout layout;
  private final IntIntHashMap words = new IntIntHashMap();
  private final IntIntHashMap identifiers = new IntIntHashMap();
  private final IntIntHashMap stems = new IntIntHashMap();

  public Sample(Layout layout) {
    this.layout = layout;
  }

  public boolean wants(long sequence) {
    return Long.remainderUnsigned(Hashes.mix(sequence), layout.sampleEvery()) == 0;
  }

  public void add(TokenSet tokens) {
    for (int i = 0; i < tokens.size(); i++) {
      if (Tiers.isIdentifier(tokens, i)) {
        identifiers.addTo(layout.slotOf(tokens.hash(i)), 1);
        stems.addTo(layout.slotOf(Stems.hash(tokens, i)), 1);
      } else {
        words.addTo(layout.slotOf(tokens.hash(i)), 1);
      }
    }
  }

  /** Each shard's share, as {@link FrequencyTable#count} reads it. */
  public byte[][] byShard() {
    List<byte[][]> parts = Stream.of(words, identifiers, stems).map(this::byShard).toList();
    byte[][] shares = new byte[layout.shards()][];
    for (int shard = 0; shard < shares.length; shard++) {
      ByteWriter share = new ByteWriter();
      for (byte[][] part : parts) {
        share.bytes(part[shard]);
      }
      shares[shard] = share.toBytes();
    }
    return shares;
  }

  private byte[][] byShard(IntIntHashMap counts) {
    int[] slots = counts.keys().toArray();
    Arrays.sort(slots);
    byte[][] shares = new byte[layout.shards()][];
    int next = 0;
    for (int shard = 0; shard < shares.length; shard++) {
      CountedKeys.Writer share = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
      for (; next < slots.length && slots[next] / layout.slotsPerShard() == shard; next++) {
        share.add(slots[next] % layout.slotsPerShard(), counts.get(slots[next]));
      }
      shares[shard] = share.finish();
    }
    return shares;
  }
}
