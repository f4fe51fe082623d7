package nearjoin.results;

import java.util.Collection;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;

/** A hash of a record's token set, which tells whether two of its versions have the same tokens. */
public final class TokenDigest {
  /** No token set has this digest, in either length. */
  public static final int UNKNOWN = 0;

  private TokenDigest() {}

  /** 64 bits of the SHA-256 of the sorted tokens, as verdicts store them. */
  public static long full(Collection<String> tokens) {
    ByteWriter sorted = new ByteWriter();
    tokens.stream().sorted().forEach(sorted::text);
    return Hashes.digest(sorted.toBytes()) | 1;
  }

  /** The 32 bits that a result stores. Each byte crosses a link three times. */
  public static int of(Collection<String> tokens) {
    return shortened(full(tokens));
  }

  /** Takes a {@link #full} digest. */
  public static int shortened(long full) {
    int top = (int) (full >>> Integer.SIZE);
    return top == UNKNOWN && full != UNKNOWN ? 1 : top;
  }
}
