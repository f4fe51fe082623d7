package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.BruteForceTable.Pair;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plants {@link EdgeSignatures} for the join by keys. Takes {@code -Dedges} and {@code
 * -Dedge.pairs}. From 500,000 pairs on, the join has a node's own tuning and picks keys by itself.
 */
class EdgeSignaturesTest {
  private static final List<String> THRESHOLDS =
      List.of("0.8", "0.9", "0.6667", "0.8", "0.75", "0.95", "0.5001", "0.99", "0.8333");
  private static final int PAIRS = Integer.getInteger("edge.pairs", 600);
  private static final boolean LARGE = PAIRS >= 500_000;
  private static final int NIGHTS = 3;

  private final Set<Pair> found = new HashSet<>();
  private final Set<Long> crowded = new HashSet<>();
  private SplittableRandom random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("edges", 9));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMatchIsFoundOrHasTwoCrowdedEnds(int seed, @TempDir Path folder)
      throws InterruptedException {
    random = new SplittableRandom(seed).split();
    Threshold threshold = Threshold.parse(THRESHOLDS.get(seed % THRESHOLDS.size()));
    int usualSize = LARGE ? oneOf(30, 50, 70) : oneOf(8, 20, 40, 70, 120, 280, 490);
    int resolution = LARGE ? 48 : oneOf(4, 12, 24, 48);
    EdgeSignatures source = new EdgeSignatures(random, threshold, usualSize, resolution);
    SignatureTable table =
        Tables.open(folder, threshold, new byte[0], tuning(oneOf(0, 0, 2, 10) * resolution));
    int crowdLimit = oneOf(2, 3, 12, Integer.MAX_VALUE, Integer.MAX_VALUE);

    // The first ends are all old, or new in the first join. Their partners come night by night.
    SignatureList ones = new SignatureList();
    List<SignatureList> partners = new ArrayList<>();
    for (int night = 0; night < NIGHTS; night++) {
      partners.add(new SignatureList());
      for (int left = PAIRS >> (night == 0 ? 1 : 2 * night - 1); left > 0; left--) {
        source.addPair(ones, partners.get(night));
      }
    }
    table.add(ids(0, 0, ones), ones);
    int from = 0;
    for (int night = 0; night < NIGHTS; night++) {
      long[] ids = ids(1 + night, from, partners.get(night));
      table.add(ids, partners.get(night));
      JoinOutput joined = Tables.joinNew(table, crowdLimit);
      found.addAll(Pair.of(joined.pairs()));
      LongStream.of(joined.newlyCrowded()).forEach(crowded::add);
      assertThat(LongStream.of(ids).filter(this::isLost).limit(5)).isEmpty();
      from += ids.length;
    }
  }

  private boolean isLost(long partner) {
    long one = SignatureId.of(0, SignatureId.place(partner));
    return !found.contains(new Pair(one, partner))
        && !(crowded.contains(one) && crowded.contains(partner));
  }

  private Tuning tuning(int localRanks) {
    return LARGE
        ? Tuning.usual(localRanks)
        : new Tuning(1L << oneOf(19, 26, 26), 1 << 12, 1 << 13, true, 0, localRanks);
  }

  private static long[] ids(int office, int from, SignatureList signatures) {
    long first = SignatureId.of(office, from);
    return LongStream.range(first, first + signatures.count()).toArray();
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }
}
