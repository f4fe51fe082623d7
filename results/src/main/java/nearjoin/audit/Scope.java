package nearjoin.audit;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.MatchSettingsCodec;
import nearjoin.records.tokens.TokenSet;

/**
 * What every request of an audit starts with: which of an office's records to read, and how. Its
 * first bytes are a mark of the version of all the audit's messages.
 *
 * @param seed of the tokens' hashes, so that a collision does not repeat at the next look
 */
public record Scope(Position position, MatchSettings settings, long seed) {
  /** Two tokens that are taken for one make a disagreement, which {@link Audit} looks at again. */
  static final int HASH_BYTES = 5;

  private static final MatchSettingsCodec SETTINGS = new MatchSettingsCodec("audit-1");

  public ByteWriter write(ByteWriter out) {
    return position.write(SETTINGS.write(out, settings)).fixed(seed, Long.BYTES);
  }

  public static Scope read(ByteReader in) {
    MatchSettings settings = SETTINGS.read(in);
    return new Scope(Position.read(in), settings, in.fixed(Long.BYTES));
  }

  public long[] hashes(TokenSet tokens) {
    Hasher64 hasher = Hashing.komihash5_0(seed);
    long[] hashes = new long[tokens.size()];
    for (int at = 0; at < hashes.length; at++) {
      hashes[at] = hasher.hashBytesToLong(tokens.utf8(at)) >>> (Long.SIZE - 8 * HASH_BYTES);
    }
    return hashes;
  }
}
