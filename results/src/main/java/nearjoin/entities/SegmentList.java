package nearjoin.entities;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.format.PagedFile;

/** The segments of a table that is being made, with their live rows. */
final class SegmentList {
  private static final int TIER_BITS = 3;
  private static final int SEGMENTS_OF_A_TIER = 1 << TIER_BITS;
  private static final long MERGE_BYTES = 48;

  private final List<Slot> slots = new ArrayList<>();

  private static final class Slot {
    final EntitySegment segment;
    final BitSet live;
    int liveNames;

    Slot(EntitySegment segment, BitSet live, int liveNames) {
      this.segment = segment;
      this.live = live;
      this.liveNames = liveNames;
    }

    /** For rewriting it. */
    long heapBytes() {
      long idBytes = segment.idBytes() * liveNames / Math.max(1, segment.nameCount());
      return Names.heapBytes(liveNames, idBytes) + MERGE_BYTES * segment.mergeCount();
    }

    int tier() {
      return (Long.SIZE - Long.numberOfLeadingZeros(heapBytes())) / TIER_BITS;
    }
  }

  SegmentList(EntityTable before) {
    for (int place = 0; place < before.segments().size(); place++) {
      int liveNames = before.manifest().segments().get(place).liveNames();
      slots.add(new Slot(before.segments().get(place), before.live(place).toBitSet(), liveNames));
    }
  }

  void add(EntitySegment segment) {
    BitSet live = new BitSet();
    live.set(0, segment.rows());
    slots.add(new Slot(segment, live, segment.firstName(segment.rows())));
  }

  void kill(int place, int row) {
    Slot slot = slots.get(place);
    slot.live.clear(row);
    slot.liveNames -= slot.segment.size(row);
  }

  /**
   * Rewrites as one eight small segments of like size, or else some that are mostly dead, up to so
   * many times. Segments change their places.
   */
  void compact(int rewrites, long mostBytes, Function<byte[], PagedFile> files) {
    slots.removeIf(it -> it.heapBytes() == 0);
    for (int done = 0; done < rewrites; done++) {
      List<Slot> chosen = new ArrayList<>();
      long bytes = 0;
      for (Slot slot :
          candidates(mostBytes).sorted(Comparator.comparingLong(Slot::heapBytes)).toList()) {
        bytes += slot.heapBytes();
        if (chosen.isEmpty() || bytes <= mostBytes) {
          chosen.add(slot);
        }
      }
      if (slots.removeAll(chosen)) {
        add(new EntitySegment(files.apply(rewrite(chosen))));
      }
    }
  }

  List<EntityManifest.Item> items() {
    return slots.stream()
        .map(it -> new EntityManifest.Item(it.segment.file().digest(), it.liveNames))
        .toList();
  }

  List<BitSet> liveRows() {
    return slots.stream().map(it -> it.live).toList();
  }

  private Stream<Slot> candidates(long mostBytes) {
    return slots.stream()
        .filter(it -> it.heapBytes() <= mostBytes / SEGMENTS_OF_A_TIER)
        .collect(Collectors.groupingBy(Slot::tier, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(tier -> tier.size() >= SEGMENTS_OF_A_TIER)
        .findFirst()
        .map(List::stream)
        .orElseGet(() -> slots.stream().filter(it -> 2L * it.liveNames < it.segment.nameCount()));
  }

  private static byte[] rewrite(List<Slot> chosen) {
    SegmentDraft draft = new SegmentDraft();
    int[] next = chosen.stream().mapToInt(it -> it.live.nextSetBit(0)).toArray();
    PriorityQueue<Integer> byNumber =
        new PriorityQueue<>(
            Comparator.comparingLong(at -> chosen.get(at).segment.number(next[at])));
    IntStream.range(0, next.length).filter(at -> next[at] >= 0).forEach(byNumber::add);
    while (!byNumber.isEmpty()) {
      int at = byNumber.remove();
      EntitySegment segment = chosen.get(at).segment;
      int row = next[at];
      segment
          .names(row)
          .forEach(name -> draft.addName(segment.office(name), segment.storedId(name)));
      draft.endRow(segment.number(row), segment.isInConflict(row));
      next[at] = chosen.get(at).live.nextSetBit(row + 1);
      if (next[at] >= 0) {
        byNumber.add(at);
      }
    }
    chosen.forEach(it -> it.segment.copyMergesTo(draft));
    return draft.encode();
  }
}
