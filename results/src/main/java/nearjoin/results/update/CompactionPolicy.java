package nearjoin.results.update;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import nearjoin.results.ResultHeap;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;

/**
 * Chooses segments to rewrite as one: eight small ones of about one size, or else some that are
 * mostly dead. So a record is rewritten a few times in its life, and no more than about half of the
 * disk holds dead clusters.
 */
final class CompactionPolicy {
  private static final int TIER_BITS = 3;
  private static final int SEGMENTS_OF_A_TIER = 1 << TIER_BITS;

  /**
   * The records of the segment at some place, and how many of them live.
   *
   * @param weight as how many records the live ones count
   */
  private record Size(int place, int records, int live, long weight) {
    private int tier() {
      return (Long.SIZE - 1 - Long.numberOfLeadingZeros(weight)) / TIER_BITS;
    }
  }

  private final Segments base;
  private final UpdateOptions options;

  /** For each segment, the records that stay in it. */
  private final int[] live;

  /** Takes, for each segment, the clusters that the update takes out of it. */
  CompactionPolicy(Segments base, Function<LiveSegment, BitSet> dying, UpdateOptions options) {
    this.base = base;
    this.options = options;
    live =
        base.all().stream()
            .mapToInt(
                it -> it.liveRecords() - dying.apply(it).stream().map(it.clusters()::size).sum())
            .toArray();
  }

  /** The places for each rewrite. There are no more rewrites than new segments, or one. */
  List<Set<Integer>> choose(int newSegments) {
    int mostRecords = options.segmentRecords();
    List<Size> left = new ArrayList<>();
    for (LiveSegment segment : base.all()) {
      int place = segment.place();
      long weight = options.weighsHeap() ? weight(place) : live[place];
      if (live[place] > 0 && (weight <= mostRecords || !options.weighsHeap())) {
        left.add(new Size(place, segment.records().size(), live[place], weight));
      }
    }
    left.sort(Comparator.comparingLong(Size::weight));
    List<Set<Integer>> rewrites = new ArrayList<>();
    while (rewrites.size() < Math.max(1, newSegments)) {
      Set<Integer> places = fitting(candidates(left, mostRecords), mostRecords);
      if (places.isEmpty()) {
        break;
      }
      rewrites.add(places);
      left.removeIf(it -> places.contains(it.place()));
    }
    return rewrites;
  }

  private long weight(int place) {
    return SegmentHeap.ofShare(base.all().get(place), live[place]) / ResultHeap.RECORD_BYTES;
  }

  private static List<Size> candidates(List<Size> segments, int mostRecords) {
    return segments.stream()
        .filter(it -> it.weight() <= mostRecords / SEGMENTS_OF_A_TIER)
        .collect(Collectors.groupingBy(Size::tier, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(tier -> tier.size() >= SEGMENTS_OF_A_TIER)
        .findFirst()
        .orElseGet(() -> segments.stream().filter(it -> 2L * it.live() < it.records()).toList());
  }

  /** The first, and as many more as a segment has room for. */
  private static Set<Integer> fitting(List<Size> candidates, int mostRecords) {
    Set<Integer> places = new HashSet<>();
    long records = 0;
    for (Size size : candidates) {
      records += size.weight();
      if (places.isEmpty() || records <= mostRecords) {
        places.add(size.place());
      }
    }
    return places;
  }
}
