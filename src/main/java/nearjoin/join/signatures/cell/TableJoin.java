package nearjoin.join.signatures.cell;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.DoubleConsumer;
import nearjoin.join.signatures.cell.search.BlockJoin;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.RowStore;
import nearjoin.records.tokens.Threshold;

/** The two joins of a {@link SignatureTable}: which rows meet, and what becomes of their pairs. */
record TableJoin(RowStore store, Threshold threshold, Tuning tuning) {
  JoinOutput joinNew(int crowdLimit, DoubleConsumer progress) throws InterruptedException {
    BitSet fresh = (BitSet) store.live().clone();
    fresh.clear(0, store.firstNewRow());
    BitSet old = store.live().get(0, store.firstNewRow());
    Candidates candidates = new Candidates(store.crowded(), store.endRow(), crowdLimit);
    new BlockJoin(store, fresh, old, threshold, candidates, tuning).run(progress);
    candidates.crowdPartnersOfHubs();
    BitSet crowded = candidates.crowded();
    crowded.andNot(store.crowded());
    long[] pairs = RowPairs.toIds(candidates.pairs(), store);
    long[] crowdedIds = crowded.stream().mapToLong(store::idOf).sorted().toArray();
    progress.accept(1);
    store.markCrowded(crowded.stream().asLongStream().toArray());
    store.markJoined();
    return new JoinOutput(pairs, crowdedIds);
  }

  long[] connectCrowded(long[] freshRows, long[] knownEdges) throws InterruptedException {
    SpanningEdges edges = new SpanningEdges(store.endRow());
    for (int i = 0; i < knownEdges.length; i += 2) {
      int a = store.rowOf(knownEdges[i]);
      int b = store.rowOf(knownEdges[i + 1]);
      if (a >= 0 && b >= 0) {
        edges.connect(a, b);
      }
    }
    BitSet members = new BitSet();
    Arrays.stream(freshRows).forEach(row -> members.set((int) row));
    members.and(store.crowded());
    BitSet others = (BitSet) store.crowded().clone();
    others.andNot(members);
    new BlockJoin(store, members, others, threshold, edges, tuning).run(_ -> {});
    return RowPairs.toIds(edges.edges(), store);
  }
}
