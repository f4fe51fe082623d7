package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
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
  private interface Search {
    void run(List<RowRange> held, List<RowRange> others) throws InterruptedException;
  }

  void joinNew(
      int crowdLimit, LongPredicate isOpen, Consumer<JoinOutput> output, DoubleConsumer progress)
      throws InterruptedException {
    // A settled row that comes late must meet the open ones that were joined before it.
    boolean anySettled = table.list().stream().anyMatch(it -> hasSettledNewRow(it, isOpen));
    Function<Segment, BitSet> fresh = anySettled ? it -> it.rowsFrom(isOpen) : Segment::newRows;
    PairSearch search = new PairSearch(threshold, tuning, memoryBytes, crowdLimit);
    Consumer<JoinOutput> marking = found -> table.markAwaited(found.newlyCrowded());
    run(
        (held, others) -> search.run(held, others, true, marking.andThen(output), progress),
        fresh,
        Segment::liveRows);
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
    Passes passes = new Passes(memoryBytes / PairSearch.MEMORY_PER_VIEW, 1 + Integer.BYTES, pass);
    run((held, others) -> passes.run(held, others, true, _ -> {}), members, Segment::crowdedRows);
    return edges.toArray();
  }

  boolean pairAwaited(long mostPairs, LongLongProcedure taker) throws InterruptedException {
    AtomicLong left = new AtomicLong(mostPairs);
    Passes.Pass pass =
        (view, within, _) -> {
          new BlockJoin(view, within, threshold, new AwaitedPairs(view, left, taker), tuning)
              .run(_ -> {});
          return true;
        };
    Passes passes = new Passes(memoryBytes / PairSearch.MEMORY_PER_VIEW, 1, pass);
    run(
        (held, others) -> passes.run(held, others, true, _ -> {}),
        Segment::awaitedRows,
        Segment::crowdedRows);
    return left.get() >= 0;
  }

  private void run(Search search, Function<Segment, BitSet> fresh, Function<Segment, BitSet> all)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    List<RowRange> held = RowRange.allOf(table, fresh);
    if (!held.isEmpty()) {
      search.run(held, RowRange.allOf(table, it -> without(all.apply(it), fresh.apply(it))));
    }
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

  private static boolean hasSettledNewRow(Segment segment, LongPredicate isOpen) {
    return segment.newCount() > 0
        && !without(segment.newRows(), segment.rowsFrom(isOpen)).isEmpty();
  }

  static BitSet without(BitSet rows, BitSet others) {
    rows.andNot(others);
    return rows;
  }
}
