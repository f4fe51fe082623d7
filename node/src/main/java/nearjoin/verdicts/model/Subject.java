package nearjoin.verdicts.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.results.PairChecksum;
import nearjoin.results.StoredIds;
import nearjoin.results.segment.LiveSegment;

/**
 * The records of a pair or a cluster, in one run. A cluster of two is its pair. One that was judged
 * and has only gained records since is a <em>part</em> of the larger one.
 *
 * @param records ascending
 * @param judged the same, less any older version that an interim result has beside a newer one
 * @param versions a hash of their sequence numbers and their offices' incarnations
 */
public record Subject(Key key, int[] records, int[] judged, long versions) {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /**
   * Depends on the rule, offices and ids alone, in any order.
   *
   * @param anchor the {@link #hash} of one of the records, by which verdicts are filed
   * @param all a hash of them all
   */
  public record Key(long anchor, long all) {
    /**
     * Equal for the same records under all rules: {@code all} is this times the rule's odd number.
     */
    long records(String rule) {
      long factor = PairChecksum.ofRule(rule);
      long inverse = factor;
      // Newton's method: the factor is its own inverse in 3 bits, and each step doubles them.
      for (int step = 0; step < 5; step++) {
        inverse *= 2 - factor * inverse;
      }
      return all * inverse;
    }
  }

  /** A record, whatever its version. */
  public record Name(String office, String id) {
    static final Comparator<Name> ORDER =
        Comparator.comparing(Name::office).thenComparing(Name::id);

    static Name read(ByteReader in) {
      return new Name(in.text(), StoredIds.text(in.bytes()));
    }

    void write(ByteWriter out) {
      out.text(office).bytes(StoredIds.of(id));
    }

    public long hash() {
      return Subject.hash(office, StoredIds.of(id));
    }
  }

  static long hash(String office, byte[] storedId) {
    return hash(hashOfOffice(office), storedId);
  }

  static long hash(long officeHash, byte[] storedId) {
    return Hashes.mix(HASHER.hashBytesToLong(storedId) + officeHash);
  }

  static long hashOfOffice(String office) {
    return Hashes.mix(HASHER.hashCharsToLong(office));
  }

  static long hash(LiveSegment segment, int record) {
    return hash(segment.records().office(record), segment.records().storedId(record));
  }

  public static Key keyOf(String rule, Name... names) {
    return keyOf(rule, Arrays.stream(names).mapToLong(Name::hash).toArray());
  }

  static Key keyOf(String rule, long[] hashes) {
    // The least hash itself would not be spread evenly.
    long anchor =
        Arrays.stream(hashes).reduce((a, b) -> Hashes.mix(a) < Hashes.mix(b) ? a : b).orElseThrow();
    return new Key(
        anchor, Arrays.stream(hashes).map(Hashes::mix).sum() * PairChecksum.ofRule(rule));
  }
}
