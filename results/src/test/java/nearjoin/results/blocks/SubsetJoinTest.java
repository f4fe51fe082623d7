package nearjoin.results.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Nights;
import nearjoin.results.PairChecksum;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Inclusion and exclusion give what comparing every pair gives, on copies of copies. */
class SubsetJoinTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithComparingEveryPair(int seed) {
    Random random = new Random(seed);
    TokenSets sets =
        copies(
            random,
            2 + random.nextInt(2000),
            3 + random.nextInt(120),
            1 + random.nextInt(7),
            1 << random.nextInt(10));
    int oneIn = List.of(1, 1, 3, 40).get(random.nextInt(4));
    List<EquivalenceClasses> classes = twins(sets, oneIn);
    Threshold threshold = new Threshold(5 + random.nextInt(6), 10);

    ClassPairCounts found = new SubsetJoin(sets, classes, threshold).run();

    ClassPairCounts expected = new ClassJoin(sets, classes, threshold).run();
    assertThat(found.totals().pairsByPercent()).isEqualTo(expected.totals().pairsByPercent());
    assertThat(found.totals().checksum()).isEqualTo(expected.totals().checksum());
    assertThat(found.partners()).isEqualTo(expected.partners());
  }

  @Test
  void familiesThatShareManyDifferencesStillSpareMostComparisons() {
    TokenSets sets = copies(new Random(1), 10_000, 70, 3, 4);
    List<EquivalenceClasses> classes = twins(sets, 1);
    assertThat(new SubsetJoin(sets, classes, Threshold.DEFAULT).comparisons())
        .isLessThan((long) classes.size() * classes.size() / 4);
  }

  private static List<EquivalenceClasses> twins(TokenSets sets, int oneInFocus) {
    int[] all = IntStream.range(0, sets.members()).toArray();
    return EquivalenceClasses.among(
        sets, all, at -> at % oneInFocus == 0, at -> PairChecksum.ofRecord("", "" + at));
  }

  /** Each is a copy of the pivot, or of one of the first few copies. */
  private static TokenSets copies(Random random, int count, int size, int slips, int parents) {
    List<String> pivot = IntStream.range(0, size).mapToObj(at -> "T" + at).toList();
    List<Set<String>> copies = new ArrayList<>(List.of(Set.copyOf(pivot)));
    TokenSets.Builder sets = new TokenSets.Builder(pivot);
    while (copies.size() <= count) {
      Set<String> copy =
          new HashSet<>(copies.get(random.nextInt(Math.min(parents, copies.size()))));
      random.ints(random.nextInt(slips + 1), 0, size).forEach(at -> copy.remove("T" + at));
      random.ints(random.nextInt(slips + 1), 0, 5 * size).forEach(at -> copy.add("T" + at));
      copies.add(copy);
      Member member = Nights.member(new RecordRef("", 0, "", ""), copy, pivot);
      sets.add(member.missing(), member.extra());
    }
    return sets.build();
  }
}
