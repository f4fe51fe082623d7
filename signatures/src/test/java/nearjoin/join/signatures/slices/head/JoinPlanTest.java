package nearjoin.join.signatures.slices.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.storage.Checkpoint;
import nearjoin.join.signatures.plan.Quorums;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.slices.Meetings;
import nearjoin.join.signatures.slices.SegmentName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinPlanTest {
  private static final int ROWS = 100_000;

  @Test
  void everyTwoSegmentsMeetOnceOnAHubThatHoldsBoth() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      Copies copies = noCopies(random.nextInt(1, 10));
      List<Listing> all = new ArrayList<>();
      for (int number = random.nextInt(1, 40); number > 0; number--) {
        Listing segment = segment(number, random.nextInt(1, ROWS), false);
        random
            .ints(random.nextInt(1, 5), 0, copies.takers().size())
            .forEach(hub -> copies.add(segment, copies.takers().get(hub)));
        all.add(segment);
      }
      int held = random.nextInt(all.size()) + 1;
      Tile join =
          new Tile(all.subList(0, held), all.subList(held, all.size()), random.nextBoolean());

      var _ = JoinPlan.missingCopies(join, copies);

      List<String> met = new ArrayList<>();
      JoinPlan.of(join, copies)
          .forEach(
              (hub, tiles) -> {
                for (Tile tile : tiles) {
                  assertThat(tile.held()).allMatch(it -> copies.of(it).contains(hub));
                  assertThat(tile.others()).allMatch(it -> copies.of(it).contains(hub));
                  tile.cutTo(3 * ROWS).forEach(it -> met.addAll(pairsOf(it)));
                }
              });
      assertThat(met.stream().sorted().toList())
          .as("seed %d", seed)
          .isEqualTo(pairsOf(join).stream().sorted().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7})
  void aFirstJoinNeedsNoFurtherCopyAndIsDealtEvenly(int hubs) {
    Copies copies = noCopies(hubs);
    Tile join = new Tile(place(0, 1000, SegmentPlacer.Reach.QUORUM, copies), List.of(), true);

    assertThat(join.held()).allMatch(it -> copies.of(it).size() == 2 || copies.of(it).size() == 3);
    assertThat(JoinPlan.missingCopies(join, copies)).isEmpty();
    List<Double> pairsByHub =
        QuorumJoin.of(join, copies)
            .map(it -> it.tiles().values().stream().map(Tile::pairs))
            .orElseGet(
                () ->
                    JoinPlan.of(join, copies).values().stream()
                        .map(it -> it.stream().mapToDouble(Tile::pairs).sum()))
            .toList();
    assertThat(pairsByHub).hasSize(hubs).allMatch(it -> it < 1.1 * Collections.min(pairsByHub));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7})
  void oneSearchOnEachHubMeetsEveryPairAndItsRepeatsAreKnown(int hubs) {
    Copies copies = noCopies(hubs);
    Tile join = new Tile(place(0, 70, SegmentPlacer.Reach.QUORUM, copies), List.of(), true);

    QuorumJoin dealt = QuorumJoin.of(join, copies).orElseThrow();

    Collection<Tile> tiles = dealt.tiles().values();
    assertThat(tiles.stream().flatMap(it -> pairsOf(it).stream()).collect(Collectors.toSet()))
        .isEqualTo(Set.copyOf(pairsOf(join)));
    assertThat(tiles.stream().map(Tile::meetings).reduce(Meetings::plus))
        .contains(join.meetings().plus(dealt.repeats()));
  }

  @Test
  void batchesThatKeepDoublingArePassedOnNoMoreOftenThanEvenOnes() {
    SegmentPlacer placer = new SegmentPlacer();
    List<String> hubs = noCopies(4).takers();
    long all = 0;
    long forwarded = 0;
    for (long bytes = 100; bytes < 100_000; bytes *= 2) {
      List<String> group =
          placer.choose("office-" + bytes, bytes, SegmentPlacer.Reach.QUORUM, hubs, 4);
      all += bytes;
      forwarded += bytes * (group.size() - (group.contains(hubs.getFirst()) ? 1 : 0));
      assertThat((double) forwarded / all).isLessThan(1.85);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8, 16})
  void aNightIsOneEvenTileForEachHub(int hubs) {
    Copies copies = noCopies(hubs);
    Tile join =
        new Tile(
            place(0, 12, SegmentPlacer.Reach.EVERY_HUB, copies),
            place(12, 1000, SegmentPlacer.Reach.PAIR, copies),
            true);

    assertThat(JoinPlan.missingCopies(join, copies)).isEmpty();
    assertThat(JoinPlan.of(join, copies).values()).hasSize(hubs).allMatch(it -> it.size() == 1);
    assertThat(largestShare(join, copies)).isLessThan(1.1 / hubs);
  }

  @Test
  void aTileThatIsDroppedDoubledOrStaleLeavesTheRowsNew() {
    Listing fresh = segment(1, ROWS, false);
    Listing one = segment(2, ROWS, true);
    Listing other = segment(3, ROWS, true);
    Listing stale =
        new Listing(
            new SegmentName("office", new Checkpoint(3, 99, 1, 0)),
            other.firstId(),
            other.endId(),
            ROWS,
            0,
            true);
    Catalog catalog = new Catalog();
    List.of(fresh, one, other).forEach(catalog::add);
    Function<Listing, Meetings> with =
        it -> new Tile(List.of(fresh), List.of(it), false).meetings();
    Meetings first = new Tile(List.of(fresh), List.of(one), true).meetings();
    Meetings whole = first.plus(with.apply(other));

    for (Meetings wrong :
        List.of(
            first,
            whole.plus(with.apply(other)),
            first.plus(with.apply(one)),
            first.plus(with.apply(stale)))) {
      assertThatThrownBy(() -> catalog.markJoined(_ -> true, wrong))
          .hasMessageContaining("not met each pair");
      assertThat(catalog.newRows()).isEqualTo(ROWS);
    }
    catalog.markJoined(_ -> true, whole);
    assertThat(catalog.newRows()).isZero();
  }

  @Test
  void aManifestIsNotWrittenOnceASegmentHasSlippedFromItsList() {
    Catalog catalog = new Catalog();
    catalog.add(segment(1, ROWS, true));
    catalog.replace(catalog.segments(), Optional.empty(), 1);

    assertThatThrownBy(() -> catalog.write(new ByteWriter()))
        .hasMessageContaining("does not add up");
  }

  private static List<Listing> place(int from, int to, SegmentPlacer.Reach reach, Copies copies) {
    SegmentPlacer placer = new SegmentPlacer();
    List<Listing> segments =
        IntStream.range(from, to).mapToObj(it -> segment(it, ROWS, false)).toList();
    for (Listing segment : segments) {
      placer
          .choose(
              "office-" + segment.number() % 50, ROWS, reach, copies.takers(), Quorums.MOST_HUBS)
          .forEach(hub -> copies.add(segment, hub));
    }
    return segments;
  }

  private static double largestShare(Tile join, Copies copies) {
    return JoinPlan.of(join, copies).values().stream()
        .mapToDouble(tiles -> tiles.stream().mapToDouble(Tile::pairs).sum() / join.pairs())
        .max()
        .orElseThrow();
  }

  private static List<String> pairsOf(Tile tile) {
    List<String> pairs = new ArrayList<>();
    for (Listing a : tile.held()) {
      Stream.concat(
              tile.others().stream(),
              tile.held().stream().filter(b -> tile.within() && b.number() <= a.number()))
          .forEach(
              b ->
                  pairs.add(
                      Math.min(a.number(), b.number()) + " " + Math.max(a.number(), b.number())));
    }
    return pairs;
  }

  private static Copies noCopies(int hubs) {
    return new Copies(Map.of(), IntStream.range(0, hubs).mapToObj(it -> "hub-" + it).toList());
  }

  private static Listing segment(int number, int rows, boolean joined) {
    long first = SignatureId.of(number, 0);
    return new Listing(
        new SegmentName("office", new Checkpoint(number, 99, 0, 0)),
        first,
        first + rows,
        rows,
        0,
        joined);
  }
}
