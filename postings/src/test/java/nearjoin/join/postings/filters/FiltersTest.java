package nearjoin.join.postings.filters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.shared.PowerSums;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each filter against brute force. Tokens are ints, and a smaller one is rarer. */
class FiltersTest {
  private record Member(int office, boolean isNew, Posting posting) {}

  private record Members(List<Member> list) implements Postings {
    Posting posting(int handle) {
      return list.get(handle).posting();
    }

    @Override
    public int lead(int handle) {
      return posting(handle).lead();
    }

    @Override
    public int size(int handle) {
      return posting(handle).size();
    }

    @Override
    public long low(int handle) {
      return posting(handle).sketch().low();
    }

    @Override
    public long high(int handle) {
      return posting(handle).sketch().high();
    }

    @Override
    public int office(int handle) {
      return list.get(handle).office();
    }

    @Override
    public boolean isNew(int handle) {
      return list.get(handle).isNew();
    }

    int[] all() {
      return Handles.range(0, list.size());
    }

    int[] inDoubt(Bounds bounds, int level) {
      return new CandidateFilter(bounds, level, this).inDoubt(all());
    }

    /** The bound as the protocol states it, with no layout or shortcut. */
    boolean needsComparing(int x, int y, Bounds bounds, int level) {
      Tail a = Tail.of(posting(x), bounds, level);
      Tail b = Tail.of(posting(y), bounds, level);
      int byBuckets = Long.bitCount(a.low() ^ b.low()) + Long.bitCount(a.high() ^ b.high());
      long distance = Math.max(Math.abs(a.length() - b.length()), byBuckets);
      return office(x) != office(y)
          && (isNew(x) || isNew(y))
          && bounds.weight() * distance <= a.slack() + b.slack();
    }
  }

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"0.8", "0.5", "0.9", "0.6667", "1", "0.0001"})
  void noLevelRefutesAMatchAtItsFirstCommonToken(String decimal) {
    Threshold threshold = Threshold.parse(decimal);
    Bounds bounds = new Bounds(threshold);
    int matches = 0;
    for (int trial = 0; trial < 4000; trial++) {
      int[] x = random.ints(1 + random.nextInt(90), 0, 1000).distinct().sorted().toArray();
      int[] y = edited(x, random.nextInt(12));
      int[] common = Arrays.stream(x).filter(t -> Arrays.binarySearch(y, t) >= 0).toArray();
      if (threshold.isMetBy(common.length, x.length + y.length - common.length)) {
        matches++;
        int inX = Arrays.binarySearch(x, common[0]);
        assertThat(inX).isLessThan(bounds.prefixLength(x.length));
        Member a = member(0, true, x, inX, bounds);
        Member b = member(1, true, y, Arrays.binarySearch(y, common[0]), bounds);
        for (int level = RefinementLevels.LEAD; level <= RefinementLevels.TOP; level++) {
          assertThat(new Members(List.of(a, b)).inDoubt(bounds, level)).hasSize(2);
        }
      }
    }
    assertThat(matches).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.8", "0.5", "0.95", "0.01"})
  void aWideSketchRefutesStrangersAndNoMatch(String decimal) {
    Threshold threshold = Threshold.parse(decimal);
    Bounds bounds = new Bounds(threshold);
    for (int trial = 0; trial < 300; trial++) {
      int union = 100 * (7 + random.nextInt(30));
      int differing = union - union * threshold.p() / threshold.q();
      int onlyInX = random.nextInt(differing + 1);
      long[] tokens = random.longs(union).toArray();
      WideSketch x = WideSketch.of(bounds, Arrays.copyOf(tokens, union - differing + onlyInX));
      WideSketch y = WideSketch.of(bounds, Arrays.copyOfRange(tokens, onlyInX, union));
      WideSketch stranger = WideSketch.of(bounds, random.longs(union).toArray());
      assertThat(x.refutes(y, bounds) || y.refutes(x, bounds)).isFalse();
      assertThat(WideSketch.of(bounds, tokens).refutes(stranger, bounds))
          .isEqualTo(threshold.q() <= 2 * threshold.p());
    }
  }

  @Test
  void theTopLevelRefutesStrangers() {
    Bounds bounds = new Bounds(Threshold.DEFAULT);
    List<Member> strangers =
        IntStream.range(0, 300)
            .mapToObj(
                i -> member(i, true, random.ints(70, 0, 1 << 20).sorted().toArray(), 3, bounds))
            .toList();
    assertThat(new Members(strangers).inDoubt(bounds, RefinementLevels.SIZE)).hasSize(300);
    assertThat(new Members(strangers).inDoubt(bounds, RefinementLevels.TOP)).isEmpty();
  }

  @Test
  void aPrefixOfTheNestedBitsIsTheSketchWithThatManyBuckets() {
    byte[] tokens = buckets(random.ints(60).toArray(), 0);
    for (int count = 1; count <= Sketch.BUCKETS; count++) {
      long[] expected = new long[2];
      int span = Integer.highestOneBit(2 * count - 1);
      for (byte token : tokens) {
        int bucket = token % span < count ? token % span : token % (span / 2);
        expected[bucket / 64] ^= 1L << bucket;
      }
      Sketch sketch = Sketch.of(tokens);
      assertThat(new long[] {sketch.lowParities(count), sketch.highParities(count)})
          .isEqualTo(expected);
    }
  }

  @Test
  void postingsOnUnevenLevelsAreJudgedPairByPairOnTheLowerOne() {
    Bounds bounds = new Bounds(Threshold.DEFAULT);
    int waits = 0;
    for (int trial = 0; trial < 300; trial++) {
      int[] original = random.ints(60, 0, 100_000).sorted().toArray();
      List<Member> members = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        int[] copy = edited(original, random.nextInt(2 + trial % 30));
        members.add(
            member(random.nextInt(4), random.nextInt(3) == 0, copy, random.nextInt(9), bounds));
      }
      Members source = new Members(members);
      int[] levels = random.ints(30, trial % 6, RefinementLevels.TOP + 1).toArray();
      MixedLevelFilter.Doubts doubts =
          new MixedLevelFilter(bounds, source, handle -> levels[handle]).sift(source.all());
      Set<Integer> lagging = new TreeSet<>();
      Set<Integer> inDoubt = new TreeSet<>();
      for (int x : source.all()) {
        for (int y : source.all()) {
          boolean isUnknown = levels[x] == RefinementLevels.COUNTED;
          if (isUnknown
              || (levels[x] <= levels[y] && source.needsComparing(x, y, bounds, levels[x]))) {
            lagging.add(x);
            inDoubt.addAll(List.of(x, y));
          }
        }
      }
      assertThat(IntStream.of(doubts.lagging()).boxed()).containsExactlyElementsOf(lagging);
      assertThat(IntStream.of(doubts.all()).boxed())
          .isSorted()
          .doesNotHaveDuplicates()
          .containsAll(inDoubt);
      assertThat(inDoubt).allMatch(handle -> levels[handle] >= doubts.level());
      waits += doubts.waiting().length;
    }
    assertThat(waits).isGreaterThan(300);
  }

  @Test
  void pairsAndGroupsCoverEveryUnrefutedPair() {
    Bounds bounds = new Bounds(Threshold.DEFAULT);
    for (int trial = 0; trial < 100; trial++) {
      int[] drifting = random.ints(60, 0, 100_000).sorted().toArray();
      List<Member> members = new ArrayList<>();
      for (int i = 0; i < 80; i++) {
        drifting = edited(drifting, random.nextInt(2 + trial % 8));
        members.add(member(random.nextInt(4), true, drifting, random.nextInt(6), bounds));
      }
      Members source = new Members(members);
      boolean[][] covered = new boolean[members.size()][members.size()];
      Grouping grouping =
          new Grouping(new PostingList(bounds, RefinementLevels.TOP, source, source.all()));
      grouping.forEachPair((a, b) -> covered[Math.max(a, b)][Math.min(a, b)] = true);
      grouping.forEachGroup(
          group ->
              Arrays.stream(group)
                  .forEach(a -> Arrays.stream(group).forEach(b -> covered[a][b] = true)));
      for (int x = 0; x < members.size(); x++) {
        for (int y = 0; y < x; y++) {
          assertThat(covered[x][y] || !source.needsComparing(x, y, bounds, RefinementLevels.TOP))
              .isTrue();
        }
      }
    }
  }

  /** Long enough lists to have tables, windows, screened stretches and parts on other cores. */
  @ParameterizedTest
  @CsvSource({"5, 300, 50", "40, 100, 10", "300, 10, 100", "300, 10, 3", "4500, 1, 30"})
  void theSieveKeepsExactlyThosePostingsThatSomePairNeeds(int length, int trials, int percentNew) {
    Bounds bounds = new Bounds(Threshold.DEFAULT);
    for (int trial = 0; trial < trials; trial++) {
      int[] form = random.ints(30 + random.nextInt(30), 0, 1000).distinct().sorted().toArray();
      List<Member> members = new ArrayList<>();
      while (members.size() < length) {
        int office = random.nextInt(1 + random.nextInt(3));
        boolean isNew = random.nextInt(100) < percentNew;
        int[] tokens = edited(form, 2 + random.nextInt(25));
        members.add(member(office, isNew, tokens, random.nextInt(9), bounds));
      }
      Members source = new Members(members);
      for (int level :
          IntStream.rangeClosed(RefinementLevels.LEAD, RefinementLevels.TOP).toArray()) {
        IntPredicate hasPartner =
            x ->
                IntStream.range(0, length)
                    .anyMatch(y -> source.needsComparing(x, y, bounds, level));
        assertThat(source.inDoubt(bounds, level))
            .isEqualTo(IntStream.range(0, length).filter(hasPartner).toArray());
      }
    }
  }

  @Test
  void powerSumsLocateTheDifferenceAndNeverOverstateIt() {
    for (int trial = 0; trial < 2000; trial++) {
      long[] tokens = random.ints(0, 65_535).distinct().limit(90).mapToLong(t -> 2L * t).toArray();
      int onlyInA = random.nextInt(15);
      int onlyInB = random.nextInt(15);
      long[] a = Arrays.copyOfRange(tokens, 0, 90 - onlyInB);
      long[] b = Arrays.copyOfRange(tokens, onlyInA, 90);
      char[] locator = PowerSums.locator(PowerSums.of(a, 18), PowerSums.of(b, 20));
      assertThat(locator.length).isLessThanOrEqualTo(onlyInA + onlyInB);
      if (onlyInA + onlyInB <= 18) {
        assertThat(
                Arrays.stream(tokens).filter(token -> PowerSums.isRoot(locator, token)).toArray())
            .isEqualTo(
                LongStream.concat(
                        Arrays.stream(tokens, 0, onlyInA), Arrays.stream(tokens, 90 - onlyInB, 90))
                    .toArray());
      }
    }
  }

  private int[] edited(int[] tokens, int edits) {
    int removals = random.nextInt(edits + 1);
    Set<Integer> removed = new HashSet<>(random.ints(removals, 0, tokens.length).boxed().toList());
    IntStream kept =
        IntStream.range(0, tokens.length).filter(i -> !removed.contains(i)).map(i -> tokens[i]);
    return IntStream.concat(kept, random.ints(edits - removals, 0, 1000))
        .distinct()
        .sorted()
        .toArray();
  }

  private static Member member(
      int office, boolean isNew, int[] tokens, int position, Bounds bounds) {
    Sketch tail = Sketch.of(buckets(tokens, position + 1));
    Posting posting = new Posting(bounds.lead(tokens.length, position), tokens.length, tail);
    return new Member(office, isNew, posting);
  }

  private static byte[] buckets(int[] tokens, int from) {
    byte[] buckets = new byte[Math.max(0, tokens.length - from)];
    for (int i = 0; i < buckets.length; i++) {
      buckets[i] = (byte) ((tokens[from + i] * 0x9e3779b1) >>> 25);
    }
    return buckets;
  }
}
