package nearjoin.results.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RankedBits;
import nearjoin.results.segment.SegmentClusters;
import nearjoin.results.segment.Segments;

/** A result's clusters, numbered from 1: fresh ones first, and then the largest first. */
public final class Clusters {
  private final Segments segments;
  private final List<Stretch> stretches = new ArrayList<>();

  /** For each half of a segment, the places of its stretches by their first cluster. */
  private final List<NavigableMap<Integer, Integer>> placesByHalf = new ArrayList<>();

  private final ClusterSet all;

  /** The fresh clusters of a range, or the others. They are neighbours in the list. */
  record Stretch(LiveSegment home, SegmentClusters.Range range, boolean fresh) {
    int half() {
      return halfOf(home, fresh);
    }
  }

  Clusters(Segments segments) {
    this.segments = segments;
    for (LiveSegment segment : segments.all()) {
      for (boolean fresh : List.of(false, true)) {
        placesByHalf.add(new TreeMap<>());
        segment.clusters().ranges().stream()
            .filter(range -> range.size() > 1)
            .forEach(range -> stretches.add(new Stretch(segment, range, fresh)));
      }
    }
    stretches.sort(
        Comparator.comparing((Stretch it) -> !it.fresh())
            .thenComparingInt(it -> -it.range().size()));
    for (int place = 0; place < stretches.size(); place++) {
      Stretch stretch = stretches.get(place);
      placesByHalf.get(stretch.half()).put(stretch.range().from(), place);
    }
    all = new ClusterSet(stretches, halves(), null);
  }

  public int count() {
    return all.count();
  }

  public Cluster get(long wanted) {
    if (wanted < 1 || wanted > count()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "This run has " + count() + " clusters; there is no " + wanted + ".");
    }
    int number = (int) wanted;
    LiveSegment home = stretch(number).home();
    int cluster = all.inSegment(number - 1);
    int[] members = home.clusters().members(cluster);
    return new Cluster(
        number,
        Arrays.stream(members).map(member -> home.firstRecord() + member).toArray(),
        Arrays.stream(members).mapToLong(home.segment()::partnerCount).sum() / 2,
        isFresh(number),
        home.clusters().lowestPercent(cluster),
        home.clusters().highestPercent(cluster));
  }

  public int size(int number) {
    return stretch(number).range().size();
  }

  public boolean isFresh(int number) {
    return stretch(number).fresh();
  }

  /** The number of a record's cluster. A block's member that matches no other has none. */
  public OptionalInt numberOf(int record) {
    LiveSegment home = segments.ofRecord(record);
    int cluster = home.clusters().of(record - home.firstRecord());
    Map.Entry<Integer, Integer> place =
        placesByHalf.get(halfOf(home, home.isInFreshCluster(record))).floorEntry(cluster);
    return place == null || partnerCount(record) == 0
        ? OptionalInt.empty()
        : OptionalInt.of(all.countBefore(place.getValue(), cluster) + 1);
  }

  public int partnerCount(int record) {
    LiveSegment home = segments.ofRecord(record);
    return home.segment().partnerCount(record - home.firstRecord());
  }

  /** The clusters that pass every filter. It takes a bit of heap for each cluster of the result. */
  public ClusterSet select(ClusterFilter... filters) {
    if (Arrays.stream(filters).allMatch(ClusterFilter.ALL::equals)) {
      return all;
    }
    return new ClusterSet(stretches, halves(filters), all);
  }

  int largestSize() {
    return IntStream.range(0, stretches.size())
        .filter(all::hasAnyOf)
        .map(place -> stretches.get(place).range().size())
        .max()
        .orElse(0);
  }

  /** A segment has two halves: its old clusters, and its fresh ones. */
  private static int halfOf(LiveSegment segment, boolean fresh) {
    return 2 * segment.place() + (fresh ? 1 : 0);
  }

  /** The live clusters of each half that pass. */
  private List<RankedBits> halves(ClusterFilter... filters) {
    return segments.all().parallelStream()
        .flatMap(
            segment -> {
              BitSet old = segment.live().toBitSet();
              Arrays.stream(filters).forEach(it -> it.narrow(segments, segment, old));
              BitSet fresh = (BitSet) old.clone();
              fresh.and(segment.marks().clusters());
              old.andNot(fresh);
              return Stream.of(new RankedBits(old), new RankedBits(fresh));
            })
        .toList();
  }

  private Stretch stretch(int number) {
    return stretches.get(all.placeOf(number - 1));
  }
}
