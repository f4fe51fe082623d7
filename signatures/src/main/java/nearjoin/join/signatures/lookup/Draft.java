package nearjoin.join.signatures.lookup;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.Score;

/**
 * An unsaved record, as other offices get it: 64 bits of a hash of each token.
 *
 * @param seed new for each check, so that no two tokens collide for good
 * @param hashes ascending
 */
record Draft(long seed, long[] hashes) {
  static Draft of(TokenSet tokens, long seed) {
    Hasher64 hasher = Hashing.komihash5_0(seed);
    long[] hashes = new long[tokens.size()];
    Arrays.setAll(hashes, at -> hasher.hashBytesToLong(tokens.utf8(at)));
    Arrays.sort(hashes);
    return new Draft(seed, hashes);
  }

  /** Scores saved records, and leaves out those that do not match. For one thread. */
  Function<Version, Optional<Scored>> scorer(MatchSettings rule) {
    Tokeniser tokeniser = new Tokeniser(rule);
    return version -> {
      long[] saved = of(tokeniser.tokenise(version.fields()), seed).hashes;
      int overlap = overlapWith(saved);
      int union = hashes.length + saved.length - overlap;
      return rule.threshold().isMetBy(overlap, union)
          ? Optional.of(new Scored(version.id(), new Score(overlap, union)))
          : Optional.empty();
    };
  }

  ByteWriter write(ByteWriter out) {
    out.fixed(seed, Long.BYTES).number(hashes.length);
    Arrays.stream(hashes).forEach(hash -> out.fixed(hash, Long.BYTES));
    return out;
  }

  static Draft read(ByteReader in) {
    return new Draft(
        in.fixed(Long.BYTES),
        LongStream.range(0, in.count()).map(_ -> in.fixed(Long.BYTES)).toArray());
  }

  private int overlapWith(long[] other) {
    int overlap = 0;
    for (int i = 0, j = 0; i < hashes.length && j < other.length; ) {
      int order = Long.compare(hashes[i], other[j]);
      overlap += order == 0 ? 1 : 0;
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return overlap;
  }
}
