package nearjoin.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A checksum of a set of pairs with their scores: the sum, modulo 2^64, of {@code ofRecord(a) *
 * ofRecord(b) * ofScore(overlap, union)} over the pairs, each times {@link #ofRule} of its rule.
 *
 * <p>A sum ignores order and can be updated night by night. A product lets many pairs with one
 * score be added at once, as the product of two sums. Every factor is odd, so no pair adds zero.
 */
public final class PairChecksum {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private PairChecksum() {}

  public static long ofRecord(String office, String id) {
    return HASHER.hashBytesToLong((office + '\n' + id).getBytes(UTF_8)) | 1;
  }

  public static long ofRule(String rule) {
    return rule.isEmpty() ? 1 : ofRecord("", rule);
  }

  public static long ofScore(int overlap, int union) {
    return HASHER.hashLongToLong((long) overlap << Integer.SIZE | union) | 1;
  }
}
