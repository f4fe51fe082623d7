package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.plan.Estimate;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;

/**
 * Adds to chains the batches of a lineage's cuts and of the changes of order, run by run.
 *
 * <p>At a change of order, each live record that has a moved word dies at its place, and is born at
 * a new one under the same name. So all steps of a signature hold under the order of every run in
 * which it is alive.
 */
record ChainExtension(
    Snapshots store,
    ManifestFolder files,
    Plan plan,
    Lineage lineage,
    WordIndex index,
    GrowingChains growing) {
  private static final long LEAST_CUT_ROWS = 1000;

  /** For chains that are empty. With no chains, it only fills the index. */
  OrderHistory fromStart(Map<Integer, Chain> chains, OrderHistory orders) {
    Lineage.Entry first = lineage.entries().getFirst();
    Position cut = first.cut().position();
    long births =
        writer(chains, first.run(), orders.changes().getFirst().order())
            .addBirths(
                to -> store.at(cut).scanAfter(0, _ -> true, to),
                lineage.aliases().cursor(files),
                Long.MAX_VALUE);
    requireAll(births, cut);
    index.reach(cut.sequence(), births);
    return after(1, 1, chains, orders);
  }

  /**
   * For chains that hold so many of the cuts and of the changes. They are replaced in their map as
   * they grow. Returns the history with their places in it.
   */
  OrderHistory after(int cuts, int changes, Map<Integer, Chain> chains, OrderHistory history) {
    List<Lineage.Entry> entries = lineage.entries();
    List<OrderHistory.Change> orders = history.changes();
    OrderHistory placed = history;
    for (int cut = cuts, change = changes; cut < entries.size() || change < orders.size(); ) {
      long cutRun = cut < entries.size() ? entries.get(cut).run() : Long.MAX_VALUE;
      long changeRun = change < orders.size() ? orders.get(change).run() : Long.MAX_VALUE;
      long run = Math.min(cutRun, changeRun);
      Signed before = new Signed(entries.get(cut - 1), orders.get(change - 1).order());
      if (changeRun == run) {
        placed = placed.beginning(change++, chains);
      }
      if (cutRun == run) {
        cut++;
      }
      Signed now = new Signed(entries.get(cut - 1), orders.get(change - 1).order());
      add(before, now, writer(chains, run, now.order()));
    }
    return placed;
  }

  /** What a chain's live signatures stand for: the records of a cut, under an order. */
  private record Signed(Lineage.Entry entry, MovedWords order) {
    Position cut() {
      return entry.cut().position();
    }
  }

  private void add(Signed before, Signed now, BatchWriter batches) {
    Snapshot records = store.at(now.cut());
    Aliases aliases = lineage.aliases();
    long[] again = toSignAgain(before, now, aliases);
    // All deaths come first, so that after each batch every live signature is of that batch's
    // order.
    long deaths = addDeaths(before, now, again, batches);
    long births =
        batches.addBirths(
            versions -> {
              records.read(again, versions);
              records.scanAfter(
                  before.cut().sequence(), aliases.cursor(files)::hasOwnName, versions);
            },
            aliases.cursor(files),
            mostRows(now.cut().sequence() - before.cut().sequence() + again.length));
    requireAll(before.cut().records() - deaths - again.length + births, now.cut());
    index.reach(now.cut().sequence(), births - again.length);
  }

  /** Returns how many records died. Their lists are garbage before the births are signed. */
  private long addDeaths(Signed before, Signed now, long[] again, BatchWriter batches) {
    Lineage.Deaths deaths =
        now.cut().equals(before.cut()) ? Lineage.Deaths.NONE : Lineage.deaths(now.entry(), files);
    long[] ended =
        LongStream.concat(
                Arrays.stream(deaths.names()),
                Arrays.stream(again).map(lineage.aliases().cursor(files)::nameOf))
            .toArray();
    Arrays.sort(ended);
    batches.addDeaths(ended);
    return deaths.count();
  }

  /**
   * A head asks for a night in parts, and cannot divide a batch. So an office that may have most of
   * the night cuts its own. That costs about a hundredth more bytes, and so it is never done finer.
   */
  private long mostRows(long writes) {
    long night = Math.max(writes, Math.round(Estimate.NEW_IN_A_NIGHT * plan.records()));
    return Math.max(LEAST_CUT_ROWS, Math.ceilDiv(night, BatchRequest.PARTS_OF_A_NIGHT));
  }

  /** The sequence numbers of the versions that were signed, are still alive and change. */
  private long[] toSignAgain(Signed before, Signed now, Aliases aliases) {
    int[] words = now.order().differenceFrom(before.order());
    if (words.length == 0) {
      return new long[0];
    }
    long[] names =
        Arrays.stream(index.holdersOf(words)).filter(it -> it <= before.cut().sequence()).toArray();
    LongArrayList alive = new LongArrayList();
    store
        .at(now.cut())
        .read(aliases.versionsOf(names, files), version -> alive.add(version.sequence()));
    return alive.toArray();
  }

  private BatchWriter writer(Map<Integer, Chain> chains, long run, MovedWords order) {
    return new BatchWriter(plan, order, files, chains, growing, index, run);
  }

  /** The store counts its records by itself, so a version that no batch covers cannot go unseen. */
  private static void requireAll(long covered, Position cut) {
    if (covered != cut.records()) {
      throw new NearjoinException(
          ErrorCode.LEDGER_MISMATCH,
          "The batches cover %d records, and the store has %d.".formatted(covered, cut.records()));
    }
  }
}
