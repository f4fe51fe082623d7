package nearjoin.join.postings;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * What a published run leaves for the next, in the run log.
 *
 * @param rules a digest of the settings and the protocol, under which the rest holds
 * @param generation where offices and owners filed their state
 */
record JoinCheckpoint(
    long rules, long generation, long orderDigest, List<Shard> shards, OrderAge age) {
  private static final int VERSION = 2;

  /** Who holds a shard's state, and under which name. */
  record Shard(String owner, long state) {}

  static long rules(MatchSettings settings) {
    return Hashes.digest(SettingsCode.write(new ByteWriter(), settings).toBytes());
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().number(VERSION).fixed(rules, Long.BYTES);
    out.number(generation).fixed(orderDigest, Long.BYTES);
    out.list(shards, shard -> out.text(shard.owner()).fixed(shard.state(), Long.BYTES));
    age.write(out);
    return out.toBytes();
  }

  /** Null if a run with these settings cannot build on it, and must start from nothing. */
  static @Nullable JoinCheckpoint usable(byte[] bytes, MatchSettings settings) {
    ByteReader in = new ByteReader(bytes);
    if (in.number() != VERSION || in.fixed(Long.BYTES) != rules(settings)) {
      return null;
    }
    return new JoinCheckpoint(
        rules(settings),
        in.number(),
        in.fixed(Long.BYTES),
        in.list(() -> new Shard(in.text(), in.fixed(Long.BYTES))),
        OrderAge.read(in));
  }
}
