package nearjoin.join.signatures.slices.head;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the segments to write again: neighbours of one office that are small, and those with many
 * dead rows. A segment joins later ones only if it is at most twice as large as they are, so a row
 * is rewritten a logarithmic number of times.
 */
final class Merges {
  private static final int ROWS_PER_DEAD = 9;

  /** So many segments for each hub, at least, let a join be dealt evenly. */
  private static final int SEGMENTS_PER_HUB = 16;

  /** Replaced segments stay on disk for a run, so a run replaces about one row in so many. */
  private static final int ROWS_PER_REPLACED = 8;

  /** Neighbours in the order of their ids, and the hubs that hold all of them. */
  record Merge(List<Listing> parts, List<String> hubs) {
    long rows() {
      return Listing.rowsOf(parts);
    }

    int dead() {
      return parts.stream().mapToInt(Listing::dead).sum();
    }

    /** For fewer, looking them up is not worth it. */
    boolean dropsDead() {
      return (long) dead() * ROWS_PER_DEAD > rows();
    }
  }

  private Merges() {}

  /** The segments are all joined, and in the order of their ids. */
  static List<Merge> choose(List<Listing> segments, Copies copies, int segmentRows) {
    long allRows = Listing.rowsOf(segments);
    long mostRows =
        Math.min(segmentRows, allRows / SEGMENTS_PER_HUB / Math.max(1, copies.takers().size()));
    List<Merge> due = new ArrayList<>();
    for (int end = segments.size(); end > 0; ) {
      Merge merge = endingAt(segments.subList(0, end), copies, mostRows);
      if (!merge.hubs().isEmpty() && (merge.parts().size() > 1 || merge.dropsDead())) {
        due.add(merge);
      }
      end -= merge.parts().size();
    }
    due.sort(Comparator.comparingLong(Merge::rows));
    int count = 0;
    for (long rows = 0; count < due.size() && rows <= allRows / ROWS_PER_REPLACED; count++) {
      rows += due.get(count).rows();
    }
    return due.subList(0, count);
  }

  private static Merge endingAt(List<Listing> segments, Copies copies, long mostRows) {
    int first = segments.size() - 1;
    List<String> hubs = copies.onTakers(segments.getLast());
    for (long rows = segments.getLast().rows(); first > 0; first--) {
      Listing earlier = segments.get(first - 1);
      List<String> shared = hubs.stream().filter(copies.of(earlier)::contains).toList();
      if (earlier.source() != segments.getLast().source()
          || earlier.rows() > 2 * rows
          || earlier.rows() + rows > mostRows
          || shared.size() < copies.wanted()) {
        break;
      }
      hubs = shared;
      rows += earlier.rows();
    }
    return new Merge(segments.subList(first, segments.size()), hubs);
  }
}
