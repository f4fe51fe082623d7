package nearjoin.join.postings.filters;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index against the plain loop. */
class SketchIndexTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {12, 18, 26, 36, 48, 64})
  void offersEachSketchWithinTheRadiusOnce(int bits) {
    for (int length : new int[] {40, 700, 9000}) {
      long centre = random.nextLong() >>> (Long.SIZE - bits);
      long[] all = LongStream.generate(() -> near(centre, bits)).limit(length).toArray();
      int from = random.nextInt(10);
      int to = length - random.nextInt(10);
      SketchIndex index = new SketchIndex(all, from, to, bits);
      for (int trial = 0; trial < 100; trial++) {
        long sketch = near(centre, bits);
        int radius = random.nextInt(bits / 2);
        assertThat(offered(each -> index.search(radius, sketch, each)))
            .isEqualTo(
                IntStream.range(from, to)
                    .filter(member -> Long.bitCount(sketch ^ all[member]) <= radius)
                    .toArray());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 8, 9})
  void aListWithIndexedBandsOffersExactlyItsUnrefutedMembers(int level) {
    Bounds bounds = new Bounds(Threshold.DEFAULT);
    List<Posting> postings = Stream.generate(() -> posting(bounds)).limit(60_000).toList();
    PostingList list = new AnonymousPostings(postings).at(level, bounds);
    int partners = 0;
    for (int trial = 0; trial < 100; trial++) {
      Tail tail = list.tail(random.nextInt(list.size()));
      int[] expected =
          IntStream.range(0, list.size()).filter(member -> list.unrefuted(tail, member)).toArray();
      assertThat(offered(each -> list.anyUnrefuted(tail, each))).isEqualTo(expected);
      assertThat(list.anyUnrefuted(tail, _ -> true)).isEqualTo(expected.length > 0);
      partners += expected.length;
    }
    assertThat(partners).isGreaterThan(1000);
  }

  private static int[] offered(Predicate<IntPredicate> search) {
    IntArrayList offered = new IntArrayList();
    IntPredicate note =
        member -> {
          offered.add(member);
          return false;
        };
    assertThat(search.test(note)).isFalse();
    return Arrays.stream(offered.toArray()).sorted().toArray();
  }

  private long near(long centre, int bits) {
    return random
        .ints(random.nextInt(bits), 0, bits)
        .mapToLong(bit -> 1L << bit)
        .reduce(centre, (sketch, flip) -> sketch ^ flip);
  }

  /** A form with a few words of its own, in one of three bands. */
  private Posting posting(Bounds bounds) {
    int size = 63 + random.nextInt(8);
    int lead = random.nextInt(3) - 1;
    byte[] tail = new byte[bounds.tailLength(size, lead)];
    int shared = 50 + random.nextInt(12);
    for (int i = 0; i < tail.length; i++) {
      tail[i] = (byte) (i < shared ? i : random.nextInt(Sketch.BUCKETS));
    }
    return new Posting(lead, size, Sketch.of(tail));
  }
}
