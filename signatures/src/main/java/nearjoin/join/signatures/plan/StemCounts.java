package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.TokenSet;

/**
 * For one shape of token, the {@link Stems} that many records of an office's sample share.
 *
 * @param uses how many tokens of the sample have the shape
 * @param countByStem keyed by the window, above a few bits of the stem's hash
 */
record StemCounts(int shape, int uses, SortedMap<Integer, Integer> countByStem) {
  private static final int HASH_BITS = 10;
  private static final int MOST_SHAPES = 32;

  /** A stem that is rarer than once in so many records costs as much as any other token. */
  private static final int RECORDS_PER_USE = 24;

  private record Token(TokenSet record, int index) {}

  static int windowOf(int key) {
    return key >>> HASH_BITS;
  }

  static List<StemCounts> of(List<TokenSet> sample) {
    Map<Integer, List<Token>> byShape = new TreeMap<>();
    for (TokenSet record : sample) {
      for (int i = 0; i < record.size(); i++) {
        int shape = Stems.shape(record, i);
        byShape.computeIfAbsent(shape, _ -> new ArrayList<>()).add(new Token(record, i));
      }
    }
    int least = Math.max(TokenCounts.LEAST_COUNT, sample.size() / RECORDS_PER_USE);
    return byShape.entrySet().stream()
        .filter(shape -> shape.getValue().size() >= least)
        .sorted(Comparator.comparingInt(shape -> -shape.getValue().size()))
        .limit(MOST_SHAPES)
        .map(shape -> of(shape.getKey(), shape.getValue(), least))
        .toList();
  }

  private static StemCounts of(int shape, List<Token> tokens, int least) {
    SortedMap<Integer, Integer> counts = new TreeMap<>();
    // Plain words have no stems, and are most of the tokens.
    for (int first = 0;
        first < Stems.WINDOWS && hasDigit(tokens.getFirst());
        first += Stems.LONGEST_WINDOW) {
      for (int window = first; window < first + Stems.LONGEST_WINDOW; window++) {
        Map<Integer, Integer> stems = common(shape, window, tokens, least);
        if (2 * sum(stems) < tokens.size()
            || !Stems.fits(tokens.getFirst().record(), tokens.getFirst().index(), window)) {
          break;
        }
        counts.putAll(stems);
      }
    }
    return new StemCounts(shape, tokens.size(), counts);
  }

  private static boolean hasDigit(Token token) {
    return token.record().token(token.index()).chars().anyMatch(c -> c >= '0' && c <= '9');
  }

  private static Map<Integer, Integer> common(
      int shape, int window, List<Token> tokens, int least) {
    IntIntHashMap counts = new IntIntHashMap();
    for (Token token : tokens) {
      counts.addTo((int) Stems.hash(token.record(), token.index(), shape, window), 1);
    }
    Map<Integer, Integer> common = new HashMap<>();
    for (IntIntCursor stem : counts) {
      if (stem.value >= least) {
        int key = window << HASH_BITS | (stem.key & ((1 << HASH_BITS) - 1));
        common.merge(key, stem.value, Integer::sum);
      }
    }
    return common;
  }

  private static int sum(Map<Integer, Integer> counts) {
    return counts.values().stream().mapToInt(Integer::intValue).sum();
  }

  void write(ByteWriter out) {
    CountMaps.write(out.fixed(shape, 2).number(uses), countByStem, TokenCounts.LEAST_COUNT);
  }

  static StemCounts read(ByteReader in) {
    return new StemCounts(
        (int) in.fixed(2),
        in.smallNumber(),
        CountMaps.read(in, Stems.WINDOWS << HASH_BITS, TokenCounts.LEAST_COUNT));
  }
}
