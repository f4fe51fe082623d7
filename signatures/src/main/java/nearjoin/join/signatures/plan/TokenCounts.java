package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.TokenSet;

/**
 * What is common in one office's sample: short hashes of tokens and stems, with their counts. A
 * token that fewer than three records have is left out, so rare words stay at home.
 *
 * @param tokens the sum of the sampled records' sizes
 * @param countByKey keyed by the first bits of a token's hash
 */
record TokenCounts(
    int records, int tokens, SortedMap<Integer, Integer> countByKey, List<StemCounts> shapes) {
  static final int LEAST_COUNT = 3;

  static TokenCounts of(List<TokenSet> sample, Question.Counts question) {
    // By more bits than are sent, lest rare tokens that share a key pass for a common one.
    IntIntHashMap counts = new IntIntHashMap();
    for (TokenSet tokens : sample) {
      for (int i = 0; i < tokens.size(); i++) {
        counts.addTo((int) (tokens.hash(i) >>> Integer.SIZE), 1);
      }
    }
    SortedMap<Integer, Integer> common = new TreeMap<>();
    for (IntIntCursor token : counts) {
      if (token.value >= LEAST_COUNT) {
        common.merge(token.key >>> (Integer.SIZE - question.keyBits()), token.value, Math::max);
      }
    }
    int tokens = sample.stream().mapToInt(TokenSet::size).sum();
    List<StemCounts> shapes = question.withStems() ? StemCounts.of(sample) : List.of();
    return new TokenCounts(sample.size(), tokens, common, shapes);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().number(records).number(tokens);
    CountMaps.write(out, countByKey, LEAST_COUNT);
    return out.list(shapes, shape -> shape.write(out)).toBytes();
  }

  static TokenCounts decode(byte[] bytes, int keyBits) {
    ByteReader in = new ByteReader(bytes);
    return new TokenCounts(
        in.smallNumber(),
        in.smallNumber(),
        CountMaps.read(in, 1 << keyBits, LEAST_COUNT),
        in.list(() -> StemCounts.read(in)));
  }
}
