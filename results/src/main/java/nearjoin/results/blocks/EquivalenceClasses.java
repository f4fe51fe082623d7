package nearjoin.results.blocks;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;

/**
 * Members that score alike against every other, and so are compared as one. They have the same
 * size, lack equally many pivot tokens, and differ only in differences that no pair with an end in
 * focus shares.
 */
final class EquivalenceClasses {
  private final Likeness likeness;
  private final IntArrayList members = new IntArrayList(1);
  private long checksums;
  private long innerProducts;

  private record Likeness(boolean inFocus, int size, int missing, IntArrayList shared) {}

  private EquivalenceClasses(Likeness likeness) {
    this.likeness = likeness;
  }

  /** Sorts members into classes of twins: those in focus first, and then by size. */
  static List<EquivalenceClasses> among(
      TokenSets sets, int[] members, IntPredicate focus, IntToLongFunction checksumOfMember) {
    IntIntHashMap frequencies = sets.frequencies(members, focus);

    Map<Likeness, EquivalenceClasses> classes = new LinkedHashMap<>();
    for (int member : members) {
      IntArrayList shared = new IntArrayList();
      for (int difference : sets.differences(member)) {
        if (frequencies.get(difference) > 1) {
          shared.add(difference);
        }
      }

      Likeness likeness =
          new Likeness(focus.test(member), sets.size(member), sets.missingCount(member), shared);
      classes
          .computeIfAbsent(likeness, EquivalenceClasses::new)
          .add(member, checksumOfMember.applyAsLong(member));
    }
    return classes.values().stream()
        .sorted(
            Comparator.comparing((EquivalenceClasses twins) -> !twins.inFocus())
                .thenComparingInt(EquivalenceClasses::size))
        .toList();
  }

  boolean inFocus() {
    return likeness.inFocus();
  }

  /** The number of tokens that each has. */
  int size() {
    return likeness.size();
  }

  /** How many of the pivot's tokens each lacks. */
  int missing() {
    return likeness.missing();
  }

  /** Their differences that some other member has too. */
  IntStream shared() {
    return likeness.shared().stream();
  }

  int count() {
    return members.size();
  }

  int representative() {
    return members.get(0);
  }

  IntStream members() {
    return members.stream();
  }

  long checksums() {
    return checksums;
  }

  /** Adds the pairs within the class, and returns how many partners that gives each member. */
  int addInnerPairs(int pivotSize, Threshold threshold, PairTotals totals) {
    int overlap = pivotSize - 2 * missing() + likeness.shared().size();
    int union = 2 * size() - overlap;
    if (!inFocus() || count() == 1 || !threshold.isMetBy(overlap, union)) {
      return 0;
    }
    totals.add(overlap, union, count() * (count() - 1L) / 2, innerProducts);
    return count() - 1;
  }

  private void add(int member, long checksum) {
    members.add(member);
    innerProducts += checksums * checksum;
    checksums += checksum;
  }
}
