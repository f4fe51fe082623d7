package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.signatures.messages.RisenWord;
import nearjoin.join.signatures.messages.RisenWordsRequest;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Sampler;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.records.store.Snapshot;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** Finds the words that are far more common in an office's latest writes than in all before. */
final class RisenWords {
  private static final int SAMPLE = 1000;
  private static final int MOST_WEIGHED = 2048;

  /** A word that fewer of the sampled records have may be there by chance, and stays at home. */
  private static final int LEAST_COUNT = 5;

  /** So much of a count is put down to chance. */
  private static final int CHANCE = 3;

  private static final int LEAST_RISE = 8;

  /** A rarer word by itself weighs on its rank no more than the rank's other tokens do. */
  private static final double LEAST_SHARE_ALONE = 1.0 / 16;

  /** So many words that come together use up a signature's margin. */
  private static final int CLAUSE_WORDS = 4;

  private record Sampled(int word, BitSet holders, long signed) {}

  /** Each sampled record's words that could be moved, and have not been. */
  private final List<int[]> sample;

  /** Those that the rule does not cover count too, as they do among the office's records. */
  private final int draws;

  private RisenWords(List<TokenSet> tokens, int draws, Signer signer, MovedWords order) {
    this.draws = draws;
    sample =
        tokens.stream()
            .map(signer::movableWords)
            .map(words -> Arrays.stream(words).filter(word -> !order.contains(word)).toArray())
            .toList();
  }

  static List<RisenWord> of(
      Snapshot records, RisenWordsRequest request, Plan plan, MovedWords order, WordIndex index) {
    long last = request.cutoff().sequence();
    long[] draws =
        Sampler.spread(
            Math.clamp(request.since(), 0, last), last, Sampler.fitting(SAMPLE, request.cutoff()));
    List<TokenSet> tokens = Sampler.read(records, draws, new Tokeniser(plan.settings()));
    RisenWords words = new RisenWords(tokens, draws.length, plan.signer(), order);
    return words.report(words.risen(index, request.cutoff().records()));
  }

  private List<Sampled> risen(WordIndex index, long records) {
    int[] words = common();
    List<BitSet> holders = Stream.generate(BitSet::new).limit(words.length).toList();
    for (int record = 0; record < sample.size(); record++) {
      for (int word : sample.get(record)) {
        int at = Arrays.binarySearch(words, word);
        if (at >= 0) {
          holders.get(at).set(record);
        }
      }
    }
    long[] signed = index.estimateHolders(words);
    return IntStream.range(0, words.length)
        .filter(
            at ->
                (holders.get(at).cardinality() - CHANCE) * records
                    >= LEAST_RISE * signed[at] * draws)
        .mapToObj(at -> new Sampled(words[at], holders.get(at), signed[at]))
        .toList();
  }

  private int[] common() {
    IntIntHashMap counts = new IntIntHashMap();
    sample.forEach(words -> Arrays.stream(words).forEach(word -> counts.addTo(word, 1)));
    return Arrays.stream(counts.keys().toArray())
        .filter(word -> counts.get(word) >= LEAST_COUNT)
        .boxed()
        .sorted(Comparator.comparingInt(word -> -counts.get(word)))
        .limit(MOST_WEIGHED)
        .mapToInt(Integer::intValue)
        .sorted()
        .toArray();
  }

  private List<RisenWord> report(List<Sampled> risen) {
    return risen.stream()
        .map(
            it ->
                new RisenWord(
                    it.word(),
                    (double) it.holders().cardinality() / draws,
                    risen.stream().filter(other -> comeTogether(it, other)).count() >= CLAUSE_WORDS,
                    it.signed()))
        .filter(it -> it.inClause() || it.share() >= LEAST_SHARE_ALONE)
        .toList();
  }

  /** Whether at least half of the records that have either word have both. */
  private static boolean comeTogether(Sampled one, Sampled other) {
    BitSet both = (BitSet) one.holders().clone();
    both.and(other.holders());
    return 3 * both.cardinality() >= one.holders().cardinality() + other.holders().cardinality();
  }
}
