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
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sets joins of many blocks, which go by anchors, against a plain scan: a first join, and then a
 * wave as large. They have strangers, pairs that only just match, and rows of every odd shape.
 */
class AnchorJoinTest {
  private static final List<String> THRESHOLDS = List.of("0.8", "0.8", "0.7", "0.9", "0.8333");
  private static final Tuning SCAN =
      new Tuning(1 << 26, Long.MAX_VALUE, 1 << 13, false, Double.MAX_VALUE, 0);

  @TempDir Path byAnchors;
  @TempDir Path byScan;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @Test
  void sidesThatAreNotToMeetThemselvesGiveOnlyThePairsBetweenThem() throws InterruptedException {
    EdgeSignatures edges = new EdgeSignatures(new SplittableRandom(1), Threshold.DEFAULT, 60, 48);
    List<SignatureList> offices = Stream.generate(SignatureList::new).limit(4).toList();
    for (int pair = 0; pair < 3000; pair++) {
      edges.addPair(offices.get(pair % 3), offices.get(pair % 3 + 1));
    }
    Segments held = Tables.segments(byAnchors, new byte[0]);
    Segments others = Tables.segments(byScan, new byte[0]);
    for (int office = 0; office < offices.size(); office++) {
      long first = SignatureId.of(office, 0);
      long[] ids = LongStream.range(first, first + offices.get(office).count()).toArray();
      (office < 2 ? held : others).add(ids, offices.get(office));
    }
    List<Set<Long>> crowded = new ArrayList<>();

    for (Tuning tuning : List.of(SCAN, new Tuning(3 << 16, 1 << 14, 1 << 13, true, 0, 0))) {
      crowded.add(new HashSet<>());
      var _ =
          new CrowdSearch(Threshold.DEFAULT, tuning, Tables.AMPLE)
              .run(held.list(), others.list(), false, crowded.getLast()::add);
    }

    assertThat(crowded.getLast()).hasSizeBetween(2000, 5000).isEqualTo(crowded.getFirst());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void findsWhatAScanFinds(int seed) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    Threshold threshold = Threshold.parse(THRESHOLDS.get(seed % THRESHOLDS.size()));
    int resolution = seed % 2 == 0 ? 48 : 24;
    EdgeSignatures edges =
        new EdgeSignatures(random, threshold, random.nextInt(20, 100), resolution);
    RandomSignatures odd = new RandomSignatures(random, threshold);
    Tuning anchors = new Tuning(3 << 16, 1 << 14, 1 << 13, true, 0, seed % 3 * resolution);
    SignatureTable table = Tables.open(byAnchors, threshold, new byte[0], anchors);
    SignatureTable expected = Tables.open(byScan, threshold, new byte[0], SCAN);
    SignatureList late = odd.next(40);
    for (int wave = 0; wave < 2; wave++) {
      List<SignatureList> offices = List.of(new SignatureList(), new SignatureList(), late);
      late = odd.next(40);
      for (int left = random.nextInt(1000, 1100); left > 0; left--) {
        edges.addPair(offices.get(0), left % 3 == 0 ? late : offices.get(1));
      }
      for (int office = 0; office < offices.size(); office++) {
        SignatureList signatures = offices.get(office);
        // Copies make look-alikes, and piles that are too large for a round.
        for (int copies = seed % 4 * 30; copies > 0; copies--) {
          signatures.add(offices.get(office == 0 ? 1 : 0), 0);
        }
        // One that ends among the local ranks, which the search may reorder.
        signatures.add(10, new char[] {1, 3, 5, 7}, 0, 4);
        long first = SignatureId.of(office, wave * 10_000L);
        long[] ids = LongStream.range(first, first + signatures.count()).toArray();
        table.add(ids, signatures);
        expected.add(ids, signatures);
      }
      long[] pairs = Tables.joinNew(expected, Integer.MAX_VALUE).pairs();
      assertThat(pairs).isNotEmpty();
      assertThat(Tables.joinNew(table, Integer.MAX_VALUE).pairs()).isEqualTo(pairs);
    }
  }
}
