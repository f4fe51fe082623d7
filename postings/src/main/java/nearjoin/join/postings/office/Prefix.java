package nearjoin.join.postings.office;

import java.util.function.Consumer;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.shared.TokenisingScan;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Tokeniser;

/** One version, ready for the index: its profile, and the shard and key of each prefix token. */
record Prefix(byte[] profile, int[] shards, int[] keys) {
  /** Delivers the snapshot's versions after a sequence number, oldest first, on this thread. */
  static void forEach(
      Snapshot snapshot, long afterSequence, TokenOrder order, Consumer<Prefix> consumer) {
    new TokenisingScan<>(
            order.settings(), (version, tokeniser) -> of(version, tokeniser, order), consumer)
        .over(snapshot, afterSequence, _ -> true);
  }

  private static Prefix of(Version version, Tokeniser tokeniser, TokenOrder order) {
    long[] precedences = order.precedences(tokeniser.tokenise(version.fields()));
    int[] shards = new int[order.bounds().prefixLength(precedences.length)];
    int[] keys = new int[shards.length];
    for (int position = 0; position < keys.length; position++) {
      shards[position] = order.shard(precedences[position]);
      keys[position] = order.key(precedences[position]);
    }
    return new Prefix(
        Profiles.encode(version.sequence(), precedences, order.bounds()), shards, keys);
  }
}
