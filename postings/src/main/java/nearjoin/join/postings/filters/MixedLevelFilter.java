package nearjoin.join.postings.filters;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * A {@link CandidateFilter} for postings on different levels of the {@link RefinementLevels}. It
 * judges each pair on the lower of its two levels, so no posting is asked for bits before those it
 * gave have been tried.
 *
 * <p>It goes up the levels, each time over the postings on that level or above. Refutation is
 * final, so an unrefuted pair passes every level up to its own, and there both ends are kept.
 */
public record MixedLevelFilter(Bounds bounds, Postings source, IntUnaryOperator levelOf) {
  private static final int[] NONE = {};

  /**
   * The postings in doubt. Both arrays ascend.
   *
   * @param lagging have an unrefuted partner that has revealed as much or more
   * @param waiting have only partners that have revealed less, so their own bits would not help yet
   * @param level the lowest of any of them
   */
  public record Doubts(int[] lagging, int[] waiting, int level) {
    public int[] all() {
      return waiting.length == 0 ? lagging : Handles.union(lagging, waiting);
    }
  }

  /** The handles must ascend. */
  public Doubts sift(int[] handles) {
    int lowest = RefinementLevels.TOP;
    int highest = RefinementLevels.COUNTED;
    for (int handle : handles) {
      int level = levelOf.applyAsInt(handle);
      lowest = Math.min(lowest, level);
      highest = Math.max(highest, level);
    }
    return lowest < highest
        ? siftFrom(lowest, handles)
        : new Doubts(inDoubt(lowest, handles), NONE, lowest);
  }

  private Doubts siftFrom(int level, int[] handles) {
    int[] doubted = inDoubt(level, handles);
    int[] here = Handles.where(doubted, handle -> levelOf.applyAsInt(handle) == level);
    int[] higher = Handles.where(doubted, handle -> levelOf.applyAsInt(handle) > level);
    Doubts above = sift(higher);
    if (here.length == 0) {
      return above;
    }
    int first = handles[0];
    BitSet waits = new BitSet();
    mark(waits, first, partnersOf(here, level, higher), true);
    mark(waits, first, above.waiting(), true);
    mark(waits, first, above.lagging(), false);
    return new Doubts(
        Handles.union(here, above.lagging()),
        Handles.where(higher, handle -> waits.get(handle - first)),
        level);
  }

  /** A posting that has only been counted could match any other. */
  private int[] inDoubt(int level, int[] handles) {
    return level == RefinementLevels.COUNTED || handles.length == 0
        ? handles
        : new CandidateFilter(bounds, level, source).inDoubt(handles);
  }

  private int[] partnersOf(int[] handles, int level, int[] among) {
    return level == RefinementLevels.COUNTED || among.length == 0
        ? among
        : Handles.whereCostly(
            among, new PostingList(bounds, level, source, handles)::hasPartnerFor);
  }

  private static void mark(BitSet marks, int first, int[] handles, boolean value) {
    for (int handle : handles) {
      marks.set(handle - first, value);
    }
  }
}
