package nearjoin.results.blocks;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import com.carrotsearch.hppc.cursors.IntObjectCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import nearjoin.results.NumberColumn;

/**
 * The classes of twins that all have some subset of differences.
 *
 * @param members those in focus first
 * @param commonBits how many bits of {@link MemberGroup.Shape#common} have been given out
 */
record SubsetGroup(List<MemberGroup> members, int commonBits) {
  /** Splitting by a difference that more than one in this many has would gain too little. */
  private static final int COMMON_ONE_IN = 8;

  /** Putting a member into a part takes about as long as this many comparisons. */
  private static final int COMPARISONS_PER_COPY = 6;

  /** Ranks differences with the rarest first, so that the largest parts have the least left. */
  static SubsetGroup of(List<EquivalenceClasses> classes) {
    IntIntHashMap frequencies = new IntIntHashMap();
    classes.forEach(twins -> twins.shared().forEach(it -> frequencies.addTo(it, 1)));
    IntIntHashMap ranks = OverlapRows.ranksOfShared(frequencies);
    List<MemberGroup> members = new ArrayList<>();
    for (EquivalenceClasses twins : classes) {
      int[] rest =
          twins
              .shared()
              .filter(ranks::containsKey)
              .map(it -> ranks.size() - ranks.get(it))
              .sorted()
              .toArray();
      MemberGroup.Shape shape =
          new MemberGroup.Shape(twins.inFocus(), twins.size(), twins.missing(), 0);
      members.add(MemberGroup.of(shape, members.size(), twins.count(), twins.checksums(), rest));
    }
    return new SubsetGroup(members, 0);
  }

  /** How many pairs of members have an end in focus. */
  long pairs() {
    return pairsAmong(members);
  }

  Split split() {
    return new Split(this);
  }

  private static long pairsAmong(List<MemberGroup> groups) {
    long inFocus =
        NumberColumn.firstAtLeast(1, groups.size(), at -> groups.get(at).shape().inFocus() ? 0 : 1);
    return inFocus * groups.size() - inFocus * (inFocus + 1) / 2;
  }

  /** A group by shape, and in overlapping parts: one for each difference that some pair shares. */
  static final class Split {
    private record Part(int difference, List<MemberGroup> members) {}

    private final IntLongHashMap bitOfCommon = new IntLongHashMap();
    private final int commonBits;
    private final List<List<MemberGroup>> shapes;
    private final List<Part> parts = new ArrayList<>();

    private Split(SubsetGroup group) {
      IntIntHashMap frequencies = frequencies(group.members);
      commonBits = chooseCommon(group, frequencies);
      Map<MemberGroup.Shape, List<MemberGroup>> byShape = new LinkedHashMap<>();
      IntObjectHashMap<List<MemberGroup>> byDifference = new IntObjectHashMap<>();
      for (MemberGroup member : group.members) {
        MemberGroup reduced = reduced(member, frequencies);
        byShape.computeIfAbsent(reduced.shape(), _ -> new ArrayList<>()).add(reduced);
        for (int difference : reduced.rest()) {
          if (!byDifference.containsKey(difference)) {
            byDifference.put(difference, new ArrayList<>(frequencies.get(difference)));
          }
          byDifference.get(difference).add(reduced);
        }
      }
      shapes = List.copyOf(byShape.values());
      for (IntObjectCursor<List<MemberGroup>> part : byDifference) {
        parts.add(new Part(part.key, part.value));
      }
    }

    /** Those in focus first. */
    List<List<MemberGroup>> shapes() {
      return shapes;
    }

    int parts() {
      return parts.size();
    }

    /** The members that have one difference, each with only those that rank after it. */
    SubsetGroup part(int number) {
      Part part = parts.get(number);
      List<MemberGroup> members = new ArrayList<>(part.members.size());
      for (MemberGroup member : part.members) {
        int[] rest = member.rest();
        int from = Arrays.binarySearch(rest, part.difference) + 1;
        members.add(member.with(0, Arrays.copyOfRange(rest, from, rest.length)));
      }
      return new SubsetGroup(members, commonBits);
    }

    /** What the split costs if no part is split again. */
    long comparisons() {
      long comparisons = pairsAmong(shapes.stream().map(List::getFirst).toList());
      for (Part part : parts) {
        comparisons += pairsAmong(part.members) + (long) COMPARISONS_PER_COPY * part.members.size();
      }
      return comparisons;
    }

    /** Of the differences that a member in focus has, since no other pair is wanted. */
    private static IntIntHashMap frequencies(List<MemberGroup> members) {
      IntIntHashMap frequencies = new IntIntHashMap();
      for (MemberGroup member : members) {
        for (int difference : member.rest()) {
          if (member.shape().inFocus() || frequencies.containsKey(difference)) {
            frequencies.addTo(difference, 1);
          }
        }
      }
      return frequencies;
    }

    private int chooseCommon(SubsetGroup group, IntIntHashMap frequencies) {
      int bits = group.commonBits;
      for (IntIntCursor difference : frequencies) {
        if (difference.value > 1 + group.members.size() / COMMON_ONE_IN && bits < Long.SIZE) {
          bitOfCommon.put(difference.key, 1L << bits++);
        }
      }
      return bits;
    }

    /** Moves the common differences into the shape, and drops those that no pair shares. */
    private MemberGroup reduced(MemberGroup member, IntIntHashMap frequencies) {
      int[] rest = new int[member.rest().length];
      int kept = 0;
      long common = 0;
      for (int difference : member.rest()) {
        long bit = bitOfCommon.get(difference);
        common |= bit;
        if (bit == 0 && frequencies.get(difference) > 1) {
          rest[kept++] = difference;
        }
      }
      return kept == rest.length ? member : member.with(common, Arrays.copyOf(rest, kept));
    }
  }
}
