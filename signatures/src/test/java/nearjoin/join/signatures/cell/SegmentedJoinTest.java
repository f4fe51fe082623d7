package nearjoin.join.signatures.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Components;
import nearjoin.join.signatures.cell.BruteForceTable.Pair;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sets a table of many segments, few of them loaded and joined in many passes, against brute force.
 * Places and segments' numbers start just below 2^31 and 2^32. {@code -Dseeds=500} tries more.
 */
class SegmentedJoinTest {
  private static final List<String> THRESHOLDS = List.of("0.8", "0.8", "0.5", "0.95");
  private static final long FIRST_PLACE = (1L << 31) - 50;
  private static final long FIRST_SEGMENT = (1L << 32) - 3;
  private static final int NIGHTS = 4;

  @TempDir Path folder;
  private SplittableRandom random;
  private BruteForceTable expected;
  private final Set<Long> crowded = new HashSet<>();
  private final Set<Long> awaited = new HashSet<>();
  private final Set<Long> fresh = new HashSet<>();
  private final LongArrayList edges = new LongArrayList();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noPairIsLostAndNoneComesTwice(int seed) throws InterruptedException {
    random = new SplittableRandom(seed);
    Threshold threshold = Threshold.parse(THRESHOLDS.get(seed % THRESHOLDS.size()));
    RandomSignatures source = new RandomSignatures(random, threshold);
    expected = new BruteForceTable(threshold);
    int offices = random.nextInt(2, 6);
    int crowdLimit = oneOf(1, 3, 12, Integer.MAX_VALUE);
    long[] nextPlaces = LongStream.generate(() -> FIRST_PLACE).limit(offices).toArray();
    byte[] checkpoint = new ByteWriter().number(FIRST_SEGMENT).number(0).toBytes();
    for (int night = 0; night < NIGHTS; night++) {
      Segments segments =
          new Segments(folder, checkpoint, oneOf(7, 60, 400), new IndexCache(oneOf(0, 4000)));
      SignatureTable table =
          new SignatureTable(segments, threshold, Tuning.usual(source.localRanks()));
      for (int office = 0; office < offices; office++) {
        add(table, office, nextPlaces, source.next(random.nextInt(600 / offices)));
      }
      removeSome(table);
      if (random.nextBoolean()) {
        table.checkpoint();
      }
      long[] firstOpen = Arrays.stream(nextPlaces).map(end -> end - oneOf(0, 30, 9999)).toArray();
      LongPredicate isOpen = id -> SignatureId.place(id) >= firstOpen[SignatureId.office(id)];
      long[] newlyCrowded = join(table, crowdLimit, seed % 3 == 0 ? isOpen : _ -> true);
      connect(table, newlyCrowded);
      for (int office = 0; office < offices; office++) {
        answerSome(table, office);
      }
      assertThat(table.count()).isEqualTo(expected.indexes.size());
      checkpoint = table.checkpoint();
      table.prune();
    }
  }

  @Test
  void morePairsThanTheHeapHoldsComeInPasses() throws Exception {
    SmallHeap.run(32, getClass(), "millionsOfPairs", folder);
  }

  static void millionsOfPairs(Path folder) throws InterruptedException {
    int rows = 1 << 15;
    int alike = 64;
    SignatureTable table = Tables.open(folder, new byte[0]);
    for (int office : List.of(0, 1)) {
      table.add(
          LongStream.range(0, rows).map(place -> SignatureId.of(office, place)).toArray(),
          Tables.signaturesByPlace(LongStream.range(0, rows).map(at -> at / alike).toArray()));
    }
    AtomicLong ends = new AtomicLong();
    table.joinNew(
        Integer.MAX_VALUE,
        _ -> true,
        16 << 20,
        some -> ends.addAndGet(some.pairs().length),
        _ -> {});
    assertThat(ends.get()).isEqualTo(2L * rows * alike);
  }

  private void add(SignatureTable table, int office, long[] nextPlaces, SignatureList signatures) {
    int gap = oneOf(1, 1, 5000);
    long[] ids = new long[signatures.count()];
    for (int i = 0; i < ids.length; i++) {
      nextPlaces[office] += gap;
      ids[i] = SignatureId.of(office, nextPlaces[office]);
      fresh.add(ids[i]);
    }
    table.add(ids, signatures);
    expected.add(ids, signatures);
  }

  private void removeSome(SignatureTable table) {
    int oneIn = random.nextInt(2, 30);
    int office = random.nextInt(20);
    long[] some = ids(expected.indexes.keySet(), _ -> random.nextInt(oneIn) == 0);
    long[] ofOffice = ids(expected.indexes.keySet(), id -> SignatureId.office(id) == office);
    table.remove(some);
    table.removeOffice(office);
    List.of(some, ofOffice).forEach(expected::remove);
    List.of(crowded, awaited, fresh).forEach(set -> set.retainAll(expected.indexes.keySet()));
    assertThat(table.newCount()).isEqualTo(fresh.size());
  }

  private long[] join(SignatureTable table, int crowdLimit, LongPredicate isOpen)
      throws InterruptedException {
    List<Pair> found = new ArrayList<>();
    LongArrayList newlyCrowded = new LongArrayList();
    table.joinNew(
        crowdLimit,
        isOpen,
        oneOf(1 << 14, 1 << 17, 1 << 24),
        some -> {
          found.addAll(Pair.of(some.pairs()));
          newlyCrowded.add(some.newlyCrowded());
        },
        done -> assertThat(done).isBetween(0.0, 1.000001));
    for (long id : newlyCrowded.toArray()) {
      assertThat(crowded.add(id) && awaited.add(id)).isTrue();
    }
    Set<Long> all = expected.indexes.keySet();
    Set<Pair> owed = expected.inDoubt(fresh, all);
    Set<Pair> allowed = new HashSet<>(owed);
    if (!fresh.stream().allMatch(isOpen::test)) {
      allowed = expected.inDoubt(new HashSet<>(all.stream().filter(isOpen::test).toList()), all);
    }
    assertThat(allowed.containsAll(found)).isTrue();
    assertThat(new HashSet<>(found)).hasSameSizeAs(found);
    found.forEach(owed::remove);
    owed.removeIf(pair -> crowded.contains(pair.low()) && crowded.contains(pair.high()));
    owed.removeIf(pair -> !isOpen.test(pair.low()) && !isOpen.test(pair.high()));
    assertThat(owed).isEmpty();
    fresh.clear();
    return newlyCrowded.toArray();
  }

  private void connect(SignatureTable table, long[] members) throws InterruptedException {
    Components connected = new Components();
    Pair.of(edges.toArray()).stream()
        .filter(edge -> crowded.contains(edge.low()) && crowded.contains(edge.high()))
        .forEach(edge -> connected.join(edge.low(), edge.high()));
    long[] more = table.connectCrowded(members, edges.toArray(), oneOf(1 << 14, 1 << 24));
    Set<Pair> pairs =
        expected.inDoubt(new HashSet<>(Arrays.stream(members).boxed().toList()), crowded);
    for (Pair edge : Pair.of(more)) {
      assertThat(pairs.contains(edge)).isTrue();
      assertThat(connected.root(edge.low())).isNotEqualTo(connected.root(edge.high()));
      connected.join(edge.low(), edge.high());
    }
    assertThat(pairs).allMatch(pair -> connected.root(pair.low()) == connected.root(pair.high()));
    edges.add(more);
  }

  private void answerSome(SignatureTable table, int office) {
    long[] all = ids(awaited, id -> SignatureId.office(id) == office);
    assertThat(table.awaitedOf(office, Integer.MAX_VALUE)).isEqualTo(all);
    int most = random.nextInt(2 * all.length + 1);
    long[] some = table.awaitedOf(office, most);
    assertThat(some).hasSize(Math.min(most, all.length));
    assertThat(table.markAnswered(some)).isEqualTo(some);
    assertThat(table.markAnswered(some)).isEmpty();
    Arrays.stream(some).forEach(awaited::remove);
    assertThat(table.awaits(office)).isEqualTo(some.length < all.length);
  }

  private static long[] ids(Set<Long> set, LongPredicate wanted) {
    return set.stream().mapToLong(id -> id).sorted().filter(wanted).toArray();
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }
}
