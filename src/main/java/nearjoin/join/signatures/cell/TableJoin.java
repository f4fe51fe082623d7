package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.shared.Components;
import nearjoin.join.signatures.cell.search.BlockJoin;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.RowRange;
import nearjoin.join.signatures.cell.storage.RowView;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.records.tokens.Threshold;

/**
 * The two joins of a {@link SignatureTable}: which rows meet, and what becomes of their pairs.
 *
 * @param memoryBytes the most for the search
 */
record TableJoin(Segments table, Threshold threshold, Tuning tuning, long memoryBytes) {
  private static final int CROWDED_PER_OUTPUT = 1 << 16;

  /** Beside the search's own memory, a pass takes one part in so many of it for its view, */
  private static final int MEMORY_PER_VIEW = 6;

  /** and one in so many for its pairs. */
  private static final int MEMORY_PER_CANDIDATES = 4;

  void joinNew(
      int crowdLimit, LongPredicate isOpen, Consumer<JoinOutput> output, DoubleConsumer progress)
      throws InterruptedException {
    // A settled row that comes late must meet the open ones that were joined before it.
    boolean anySettled = table.list().stream().anyMatch(it -> hasSettledNewRow(it, isOpen));
    Function<Segment, BitSet> fresh = anySettled ? it -> it.rowsFrom(isOpen) : Segment::newRows;
    Passes.Pass pass = (view, within, share) -> pair(view, within, crowdLimit, output, share);
    run(new Passes(viewBytes(), 1, pass), fresh, Segment::liveRows, progress);
    progress.accept(1);
    table.markJoined();
  }

  /**
   * @param known its edges' ends are all in the table. The edges that are found are added to it.
   */
  long[] connectCrowded(long[] freshIds, Components known) throws InterruptedException {
    Function<Segment, BitSet> members =
        segment -> {
          BitSet rows = segment.rowsOf(freshIds);
          rows.and(segment.crowdedRows());
          return rows;
        };
    LongArrayList edges = new LongArrayList();
    Passes.Pass pass =
        (view, within, _) -> {
          edges.add(connect(view, within, known));
          return true;
        };
    run(new Passes(viewBytes(), 1 + Integer.BYTES, pass), members, Segment::crowdedRows, _ -> {});
    return edges.toArray();
  }

  private void run(
      Passes passes,
      Function<Segment, BitSet> fresh,
      Function<Segment, BitSet> all,
      DoubleConsumer progress)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    List<RowRange> held = RowRange.allOf(table, fresh);
    if (!held.isEmpty()) {
      passes.run(
          held, RowRange.allOf(table, it -> without(all.apply(it), fresh.apply(it))), progress);
    }
  }

  private boolean pair(
      RowView view,
      boolean within,
      int crowdLimit,
      Consumer<JoinOutput> output,
      DoubleConsumer progress)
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
        without(candidates.crowded(), view.crowded()).stream().iterator();
    while (rows.hasNext()) {
      LongArrayList some = new LongArrayList();
      while (rows.hasNext() && some.size() < CROWDED_PER_OUTPUT) {
        some.add(view.idOf(rows.nextInt()));
      }
      long[] ids = some.toArray();
      Arrays.sort(ids);
      table.markAwaited(ids);
      output.accept(new JoinOutput(new long[0], ids));
    }
    return true;
  }

  private long[] connect(RowView view, boolean within, Components known)
      throws InterruptedException {
    SpanningEdges edges = new SpanningEdges(view.endRow());
    LongIntHashMap firstRows = new LongIntHashMap();
    view.crowded().stream()
        .forEach(
            row -> {
              long root = known.root(view.idOf(row));
              firstRows.putIfAbsent(root, row);
              edges.connect(firstRows.get(root), row);
            });
    new BlockJoin(view, within, threshold, edges, tuning).run(_ -> {});
    long[] ends = RowPairs.toIds(edges.edges(), view);
    for (int i = 0; i < ends.length; i += 2) {
      known.join(ends[i], ends[i + 1]);
    }
    return ends;
  }

  private long viewBytes() {
    return memoryBytes / MEMORY_PER_VIEW;
  }

  private static boolean hasSettledNewRow(Segment segment, LongPredicate isOpen) {
    return segment.newCount() > 0
        && !without(segment.newRows(), segment.rowsFrom(isOpen)).isEmpty();
  }

  private static BitSet without(BitSet rows, BitSet others) {
    rows.andNot(others);
    return rows;
  }
}
