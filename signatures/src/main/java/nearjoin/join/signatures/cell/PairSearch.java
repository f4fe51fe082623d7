package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.search.BlockJoin;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.RowRange;
import nearjoin.join.signatures.cell.storage.RowView;
import nearjoin.records.tokens.Threshold;

/**
 * Finds the pairs in doubt between two sides, and the rows that they make crowded.
 *
 * @param memoryBytes the most for the search
 */
record PairSearch(Threshold threshold, Tuning tuning, long memoryBytes, int crowdLimit) {
  private static final int CROWDED_PER_OUTPUT = 1 << 16;

  /** Beside the search's own memory, a pass takes one part in so many of it for its view, */
  static final int MEMORY_PER_VIEW = 6;

  /** and one in so many for its pairs. */
  private static final int MEMORY_PER_CANDIDATES = 4;

  /** See {@link Passes#run}. A later pass sees the flags that the output's taker has set. */
  long run(
      List<RowRange> held,
      List<RowRange> others,
      boolean within,
      Consumer<JoinOutput> output,
      DoubleConsumer progress)
      throws InterruptedException {
    Passes.Pass pass = (view, heldMeet, share) -> pair(view, heldMeet, output, share);
    return new Passes(memoryBytes / MEMORY_PER_VIEW, 1, pass).run(held, others, within, progress);
  }

  private boolean pair(
      RowView view, boolean within, Consumer<JoinOutput> output, DoubleConsumer progress)
      throws InterruptedException {
    Candidates candidates =
        new Candidates(
            view.crowded(), view.endRow(), crowdLimit, memoryBytes / MEMORY_PER_CANDIDATES);
    try {
      new BlockJoin(view, within, threshold, candidates, tuning).run(progress);
    } catch (NearjoinException e) {
      if (candidates.hasOverflowed()) {
        return false;
      }
      throw e;
    }
    candidates.crowdPartnersOfHubs();
    output.accept(new JoinOutput(RowPairs.toIds(candidates.pairs(), view), new long[0]));
    PrimitiveIterator.OfInt rows =
        TableJoin.without(candidates.crowded(), view.crowded()).stream().iterator();
    while (rows.hasNext()) {
      LongArrayList some = new LongArrayList();
      while (rows.hasNext() && some.size() < CROWDED_PER_OUTPUT) {
        some.add(view.idOf(rows.nextInt()));
      }
      long[] ids = some.toArray();
      Arrays.sort(ids);
      output.accept(new JoinOutput(new long[0], ids));
    }
    return true;
  }
}
