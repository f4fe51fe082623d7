package nearjoin.join.postings.office;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.order.TokenOrder;

/**
 * An office's prefix tokens at one cutoff. It keeps the postings of dead versions until enough have
 * gathered for a {@link IndexCompaction}, because owners count them in ranks.
 */
final class PrefixIndex {
  private final TokenOrder order;
  private final StoredIndex stored;
  private final List<ShardPostings> shards;

  PrefixIndex(TokenOrder order, StoredIndex stored) {
    this.order = order;
    this.stored = stored;
    IndexSegment settled = stored.layers().getFirst();
    IndexSegment recent = stored.layers().size() > 1 ? stored.layers().get(1) : settled.emptyNext();
    this.shards =
        IntStream.range(0, order.shards())
            .parallel()
            .mapToObj(shard -> new ShardPostings(settled, recent, shard))
            .toList();
  }

  TokenOrder order() {
    return order;
  }

  /** Postings with this pointer or a later one are of versions written since the base run. */
  int firstNewPointer() {
    return stored.firstNewPointer();
  }

  ShardPostings shard(int shard) {
    return shards.get(shard);
  }

  /** Of the keys of all the shard's postings. */
  CountAndChecksum tally(int shard) {
    CountAndChecksum tally = new CountAndChecksum();
    stored.seals().forEach(seal -> tally.add(seal.postings().get(shard)));
    return tally;
  }

  /** The base run's {@link Ranks} of the postings that this index lacks; empty on most nights. */
  byte[] shedRanks(int shard) {
    return stored.shed().isEmpty() ? new byte[0] : stored.shed().get(shard);
  }

  /** The versions that were live in the base run and are not now. */
  long[] died() {
    return stored.died();
  }

  boolean isLive(long sequence) {
    return stored.isLive(sequence);
  }
}
