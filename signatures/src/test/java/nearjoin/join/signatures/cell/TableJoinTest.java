package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sets the table against brute force. {@code -Dseeds=140} tries more cells. With the scan turned
 * off altogether, some later ones split for many minutes.
 */
class TableJoinTest {
  private static final List<String> THRESHOLDS =
      List.of("0.8", "0.8", "0.8", "0.05", "0.5", "0.7", "0.8333", "0.95", "1");

  /** Eager ones reach the deep groups, and small ones need several blocks, passes and tiles. */
  private static List<Tuning> tunings(double vectorPairs, int localRanks) {
    return List.of(
        new Tuning(1 << 26, 0, 1 << 13, true, vectorPairs, localRanks),
        new Tuning(1 << 26, 40, 1 << 13, true, vectorPairs, localRanks),
        new Tuning(1 << 26, 2000, 1 << 13, true, vectorPairs, localRanks),
        new Tuning(1 << 16, 200, 16, true, vectorPairs, localRanks),
        new Tuning(1 << 18, 100, 64, false, vectorPairs, localRanks),
        new Tuning(1 << 26, Long.MAX_VALUE, 1 << 13, false, vectorPairs, localRanks),
        Tuning.usual(localRanks));
  }

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 63));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void findsWhatBruteForceFinds(int seed) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    Threshold threshold = Threshold.parse(THRESHOLDS.get(seed % THRESHOLDS.size()));
    RandomSignatures source = new RandomSignatures(random, threshold);
    List<Tuning> tunings = tunings(seed % 2 == 0 ? 0 : Double.MAX_VALUE, source.localRanks());
    Tuning tuning = tunings.get(seed % tunings.size());
    BruteForceTable expected = new BruteForceTable(threshold);
    int offices = random.nextInt(2, 7);
    int crowdLimit = new int[] {1, 3, 16, Integer.MAX_VALUE}[random.nextInt(4)];
    int rowsPerNight = tuning.eager() ? 150 : 700;
    byte[] checkpoint = {};
    long[] edges = {};
    for (int night = 0; night < 3; night++) {
      SignatureTable table = Tables.open(folder, threshold, checkpoint, tuning);
      for (int office = 0; office < offices; office++) {
        long first = SignatureId.of(office, 16_300 + night * 10_000L);
        int count = random.nextInt(2 * rowsPerNight / offices);
        long[] ids = LongStream.range(first, first + count).toArray();
        SignatureList signatures = source.next(count);
        table.add(ids, signatures);
        expected.add(ids, signatures);
      }
      int oneIn = random.nextInt(2, 20);
      long[] removed =
          expected.indexes.keySet().stream()
              .filter(_ -> random.nextInt(oneIn) == 0)
              .mapToLong(id -> id)
              .toArray();
      table.remove(removed);
      expected.remove(removed);
      JoinOutput found = Tables.joinNew(table, crowdLimit);
      BruteForceTable.Joined wanted = expected.joinNew(crowdLimit);
      assertSame(found, wanted);
      edges = assertConnects(table, expected, found.newlyCrowded(), edges);
      checkpoint = table.checkpoint();
      table.prune();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void findsWhatBruteForceFindsAmongSharedPassages(int seed) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    Threshold threshold = Threshold.parse(List.of("0.8", "0.8", "0.7", "0.9").get(seed % 4));
    RandomSignatures source = RandomSignatures.ofCrowds(random, threshold);
    Tuning tuning =
        new Tuning(
            seed % 5 == 0 ? 1 << 19 : 1 << 26,
            1 << 14,
            1 << 13,
            true,
            0,
            seed % 3 == 0 ? source.localRanks() / 8 : 0);
    SignatureTable table = Tables.open(folder, threshold, new byte[0], tuning);
    BruteForceTable expected = new BruteForceTable(threshold);
    int crowdLimit = seed % 7 == 0 ? 2 : Integer.MAX_VALUE;
    for (int night = 0; night < 2; night++) {
      for (int office = 0; office < 3; office++) {
        SignatureList signatures = source.next(random.nextInt(100, 500));
        long first = SignatureId.of(office, night * 10_000L);
        long[] ids = LongStream.range(first, first + signatures.count()).toArray();
        table.add(ids, signatures);
        expected.add(ids, signatures);
      }
      assertSame(Tables.joinNew(table, crowdLimit), expected.joinNew(crowdLimit));
    }
  }

  @Test
  void joinsRecordsOfAHundredThousandTokensAmongShortOnes() throws InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    SignatureTable table = Tables.open(folder, new byte[0]);
    BruteForceTable expected = new BruteForceTable(Threshold.DEFAULT);
    RandomSignatures source = new RandomSignatures(random, Threshold.DEFAULT);
    int[] ranks = random.ints(120_000, 0, 1 << 16).sorted().toArray();
    for (int office = 0; office < 6; office++) {
      SignatureList signatures = source.next(80);
      char[] own = new char[120_000 - office * 9_000];
      for (int i = 0; i < own.length; i++) {
        own[i] = (char) ranks[i];
      }
      signatures.add(own.length, own, 0, own.length);
      long first = SignatureId.of(office, 0);
      long[] ids = LongStream.range(first, first + signatures.count()).toArray();
      table.add(ids, signatures);
      expected.add(ids, signatures);
    }
    BruteForceTable.Joined wanted = expected.joinNew(Integer.MAX_VALUE);
    assertThat(wanted.pairs())
        .contains(new Pair(SignatureId.of(0, 80), SignatureId.of(2, 80)))
        .doesNotContain(new Pair(SignatureId.of(0, 80), SignatureId.of(3, 80)));
    assertSame(Tables.joinNew(table, Integer.MAX_VALUE), wanted);
  }

  private static void assertSame(JoinOutput found, BruteForceTable.Joined wanted) {
    Set<Pair> missed = new HashSet<>(wanted.pairs());
    Pair.of(found.pairs()).forEach(missed::remove);
    assertThat(missed).isEmpty();
    assertThat(found.pairs().length / 2).isEqualTo(wanted.pairs().size());
    assertThat(found.newlyCrowded()).isEqualTo(wanted.newlyCrowded());
  }

  /** Returns all edges so far. */
  private static long[] assertConnects(
      SignatureTable table, BruteForceTable expected, long[] fresh, long[] known)
      throws InterruptedException {
    long[] edges = table.connectCrowded(fresh, known, Tables.AMPLE);
    Set<Pair> pairs =
        expected.inDoubt(new HashSet<>(Arrays.stream(fresh).boxed().toList()), expected.crowded);
    assertThat(pairs.containsAll(Pair.of(edges))).isTrue();
    long[] ids = expected.indexes.keySet().stream().mapToLong(id -> id).toArray();
    int[] components = IntStream.range(0, ids.length).toArray();
    Pair.of(known).forEach(edge -> connect(ids, components, edge));
    assertThat(Pair.of(edges)).allMatch(edge -> connect(ids, components, edge));
    assertThat(pairs.stream().filter(pair -> connect(ids, components, pair))).isEmpty();
    return LongStream.concat(Arrays.stream(known), Arrays.stream(edges)).toArray();
  }

  /** Whether both ends are there, and were apart. */
  private static boolean connect(long[] ids, int[] components, Pair edge) {
    int a = Arrays.binarySearch(ids, edge.low());
    int b = Arrays.binarySearch(ids, edge.high());
    if (a < 0 || b < 0 || components[a] == components[b]) {
      return false;
    }
    int merged = components[a];
    int into = components[b];
    Arrays.setAll(components, i -> components[i] == merged ? into : components[i]);
    return true;
  }
}
