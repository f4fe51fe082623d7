package nearjoin.results.blocks;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Threshold;

/**
 * Finds what {@link ClassJoin} finds without comparing all pairs, by inclusion and exclusion.
 *
 * <p>Two members overlap in a base that follows from their shapes, plus the differences that they
 * share. Let f(overlap) be what a pair adds to the totals, and f'(x) = f(x + 1) - f(x). Then
 *
 * <pre>
 * f(base + shared) = f(base) + the sum, over each shared difference d,
 *                              of f'(base + the differences shared after d)
 * </pre>
 *
 * <p>since that sum telescopes. The first term is one product for each two shapes, however many
 * members have them. The others make the same problem again for the few members that have d, with
 * f' in place of f. A {@link SubsetGroup} is split like that as long as it is cheaper than
 * comparing its pairs.
 */
final class SubsetJoin {
  /** Smaller groups are not worth examining. */
  private static final int FEW_PAIRS = 400;

  private final int classes;
  private final int pivotSize;
  private final Threshold threshold;
  private final SubsetGroup.Split whole;

  SubsetJoin(TokenSets sets, List<EquivalenceClasses> classes, Threshold threshold) {
    this.classes = classes.size();
    this.threshold = threshold;
    pivotSize = sets.pivot().size();
    whole = SubsetGroup.of(classes).split();
  }

  /** An upper bound. */
  long comparisons() {
    return whole.comparisons();
  }

  ClassPairCounts run() {
    AtomicInteger nextPart = new AtomicInteger();
    return IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .mapToObj(worker -> new Worker().share(worker == 0, nextPart))
        .reduce(ClassPairCounts::absorb)
        .orElseThrow();
  }

  private final class Worker {
    private final ScoreSteps steps = new ScoreSteps(threshold);
    private final int[] partners = new int[classes];

    ClassPairCounts share(boolean isFirst, AtomicInteger nextPart) {
      if (isFirst) {
        compareShapes(whole.shapes(), 0);
      }
      for (int part; (part = nextPart.getAndIncrement()) < whole.parts(); ) {
        count(whole.part(part), 1);
      }
      return new ClassPairCounts(steps.totals(), partners);
    }

    private void count(SubsetGroup group, int depth) {
      SubsetGroup.Split split = group.pairs() > FEW_PAIRS ? group.split() : null;
      if (split == null || split.comparisons() >= group.pairs()) {
        List<MemberGroup> members = group.members();
        int[] found = compareAll(members, depth);
        for (int at = 0; at < found.length; at++) {
          partners[members.get(at).twins()] += found[at];
        }
        return;
      }
      compareShapes(split.shapes(), depth);
      for (int part = 0; part < split.parts(); part++) {
        count(split.part(part), depth + 1);
      }
    }

    /** Adds the first term for all pairs: those between two shapes, and those within one. */
    private void compareShapes(List<List<MemberGroup>> shapes, int depth) {
      List<MemberGroup> sums = shapes.stream().map(MemberGroup::sumOf).toList();
      int[] found = compareAll(sums, depth);
      for (int at = 0; at < found.length; at++) {
        MemberGroup sum = sums.get(at);
        ScoreSteps.Step inner = stepOf(sum, sum, depth);
        int matches = sum.shape().inFocus() ? inner.matches() : 0;
        long countBefore = 0;
        long checksumsBefore = 0;
        for (MemberGroup member : shapes.get(at)) {
          partners[member.twins()] += found[at] + matches * (sum.count() - member.count());
          if (sum.shape().inFocus()) {
            inner.add(countBefore * member.count(), checksumsBefore * member.checksums());
          }
          countBefore += member.count();
          checksumsBefore += member.checksums();
        }
      }
    }

    /** Returns the partners that this gives each member of each group. */
    private int[] compareAll(List<MemberGroup> groups, int depth) {
      int[] found = new int[groups.size()];
      for (int row = 0; row < found.length && groups.get(row).shape().inFocus(); row++) {
        MemberGroup a = groups.get(row);
        for (int column = row + 1; column < found.length; column++) {
          MemberGroup b = groups.get(column);
          ScoreSteps.Step step = stepOf(a, b, depth);
          step.add((long) a.count() * b.count(), a.checksums() * b.checksums());
          found[row] += step.matches() * b.count();
          found[column] += step.matches() * a.count();
        }
      }
      return found;
    }

    private ScoreSteps.Step stepOf(MemberGroup a, MemberGroup b, int depth) {
      int overlap = pivotSize - a.shape().missing() - b.shape().missing() + a.sharedWith(b);
      return steps.get(depth, overlap, a.shape().size() + b.shape().size());
    }
  }
}
