package nearjoin.results.blocks;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.RecordOffices;

/**
 * Keeps a running count of some of a block's cross-office pairs, without listing them.
 *
 * <p>It counts all pairs, then takes away each office's own. Offices therefore never keep {@link
 * EquivalenceClasses} apart, and 50,000 exact copies cost as little as one.
 */
public final class BlockCounter {
  private static final int CLASSES_WORTH_SUBSETS = 1000;

  private final Block block;
  private final RecordOffices records;
  private final Threshold threshold;
  private final PairTotals total = new PairTotals();
  private final int[] partners;

  public BlockCounter(Block block, RecordOffices records, Threshold threshold) {
    this.block = block;
    this.records = records;
    this.threshold = threshold;
    partners = new int[block.size()];
  }

  /** Counts the pairs among the ascending {@code members} that have an end in focus. */
  public BlockCounter count(int[] members, IntPredicate focus) {
    add(members, focus, 1);
    for (int from = 0, to = 0; from < members.length; from = to) {
      while (to < members.length && office(members[to]) == office(members[from])) {
        to++;
      }
      add(Arrays.copyOfRange(members, from, to), focus, -1);
    }
    return this;
  }

  public BlockCounter count(IntPredicate focus) {
    return count(IntStream.range(0, block.size()).toArray(), focus);
  }

  public PairTotals total() {
    return total;
  }

  /** In how many of the counted pairs each member is. */
  public int[] partners() {
    return partners;
  }

  private int office(int member) {
    return records.officeNumber(block.records()[member]);
  }

  private void add(int[] members, IntPredicate focus, int sign) {
    if (members.length < 2 || Arrays.stream(members).noneMatch(focus)) {
      return;
    }
    List<EquivalenceClasses> classes =
        EquivalenceClasses.among(
            block.sets(), members, focus, at -> records.checksum(block.records()[at]));
    ClassPairCounts counts = between(classes);
    for (int at = 0; at < classes.size(); at++) {
      EquivalenceClasses twins = classes.get(at);
      int inner = twins.addInnerPairs(block.sets().pivot().size(), threshold, counts.totals());
      int each = sign * (counts.partners()[at] + inner);
      twins.members().forEach(member -> partners[member] += each);
    }
    total.add(counts.totals(), sign);
  }

  /**
   * Counts by subsets if many are in focus, unless they share so much that it would save little.
   */
  private ClassPairCounts between(List<EquivalenceClasses> classes) {
    long inFocus = classes.stream().filter(EquivalenceClasses::inFocus).count();
    if (inFocus >= CLASSES_WORTH_SUBSETS) {
      SubsetJoin subsets = new SubsetJoin(block.sets(), classes, threshold);
      long allPairs = inFocus * classes.size() - inFocus * inFocus / 2;
      if (subsets.comparisons() < allPairs / 2) {
        return subsets.run();
      }
    }
    return new ClassJoin(block.sets(), classes, threshold).run();
  }
}
