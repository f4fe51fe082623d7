package nearjoin.join.postings.order;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.List;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.TokenSet;

/**
 * Parcel and document numbers often begin with an office's code. Where the sample finds such a
 * <em>stem</em> almost only in one office, its identifiers share a few keys. That office's census
 * then names those keys instead of every number, and the few used elsewhere come to it by push.
 */
final class Stems {
  /** Every identifier is longer. */
  private static final int LENGTH = 5;

  /** More would save little in the census, and give each guest more strangers to be taken for. */
  private static final int POSTINGS_PER_KEY = 128;

  private final Layout layout;
  private final IntIntHashMap breadthBySlot = new IntIntHashMap();

  Stems(Layout layout, List<FrequencyTable> tables) {
    this.layout = layout;
    for (int shard = 0; shard < tables.size(); shard++) {
      CountedKeys.Reader slots = FrequencyTable.slots(layout, tables.get(shard).stems());
      while (slots.next()) {
        breadthBySlot.put(shard * layout.slotsPerShard() + slots.key(), slots.count());
      }
    }
  }

  /** Of an identifier's first characters and its length. */
  static long hash(TokenSet tokens, int identifier) {
    long stem = tokens.length(identifier);
    for (int i = 0; i < LENGTH; i++) {
      stem = stem << Byte.SIZE | Byte.toUnsignedInt(tokens.byteAt(identifier, i));
    }
    return Hashes.mix(stem);
  }

  /** A stem with this many postings has {@code 2^(breadth - 1)} keys. */
  static int breadth(long postings) {
    return Long.SIZE - Long.numberOfLeadingZeros((postings / POSTINGS_PER_KEY) | 1);
  }

  /** The identifier's own hash, or one that it shares with others of a local stem. */
  long sharedHash(TokenSet tokens, int identifier) {
    long ownHash = tokens.hash(identifier);
    long stem = hash(tokens, identifier);
    int breadth = breadthBySlot.get(layout.slotOf(stem));
    return breadth == 0 ? ownHash : Hashes.mix(stem + (ownHash & ((1L << (breadth - 1)) - 1)));
  }
}
