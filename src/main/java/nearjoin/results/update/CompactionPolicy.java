package nearjoin.results.update;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses segments to rewrite as one: eight small ones of about one size, or else some that are
 * mostly dead. So a record is rewritten a few times in its life, and no more than about half of the
 * disk holds dead clusters.
 */
final class CompactionPolicy {
  private static final int TIER_BITS = 3;
  private static final int SEGMENTS_OF_A_TIER = 1 << TIER_BITS;

  /** The records of the segment at some place, and how many of them live. */
  record Size(int place, int records, int live) {
    private int tier() {
      return (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(live)) / TIER_BITS;
    }
  }

  private CompactionPolicy() {}

  /** The places for each rewrite. There are no more rewrites than new segments, or one. */
  static List<Set<Integer>> choose(List<Size> segments, int mostRecords, int newSegments) {
    List<Size> left = new ArrayList<>(segments);
    left.removeIf(it -> it.live() == 0);
    left.sort(Comparator.comparingInt(Size::live));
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

  private static List<Size> candidates(List<Size> segments, int mostRecords) {
    return segments.stream()
        .filter(it -> it.live() <= mostRecords / SEGMENTS_OF_A_TIER)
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
      records += size.live();
      if (places.isEmpty() || records <= mostRecords) {
        places.add(size.place());
      }
    }
    return places;
  }
}
