package nearjoin.join.signatures.cell.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One direction of a {@link KeyJoin}. It lists both sides by first rank, as many ranks at a time as
 * fit in memory, and gives each rank to a thread.
 */
final class KeyPass {
  private record Task(int rank, Rows keys, Rows held, double cost) {}

  private static final int SAMPLE_ROWS = 1 << 13;
  private static final int LEAST_TASK_ROWS = 1 << 14;

  /** More would save few passes over the rows, and fresh memory is slow to touch. */
  private static final int ENTRIES_PER_ROW = 10;

  final KeyPlan plan;
  final CommonRanks common;
  final RowSet deferredProbes;
  final RowSet deferredHeld;
  final Columns columns;
  final Workspace workspace;

  KeyPass(
      Workspace workspace,
      KeyPlan plan,
      CommonRanks common,
      RowSet deferredProbes,
      RowSet deferredHeld) {
    this.workspace = workspace;
    this.plan = plan;
    this.common = common;
    this.deferredProbes = deferredProbes;
    this.deferredHeld = deferredHeld;
    int median = plan.held.medianSize();
    columns = Columns.forLength(plan.held.leastLengths[median], ProbeFilter.WORDS);
  }

  /**
   * @param pairs what this counts for in the join's progress
   */
  void run(double pairs) {
    Rows probes = plan.probes.between(plan.leastProbe, plan.largestProbe);
    Rows held = plan.held.between(plan.leastHeld, plan.largestHeld);
    if (probes.count() == 0 || held.count() == 0) {
      return;
    }
    int ranks = Math.max(plan.probes.rankLimit, plan.held.rankLimit);
    RankIndex keys =
        new RankIndex(
            probes, ranks, (some, out) -> KeyEntries.ofProbes(some, plan, out), workspace);
    RankIndex rows =
        new RankIndex(held, ranks, (some, out) -> KeyEntries.ofHeld(some, keys, out), workspace);
    double[] shares = shares(held, ranks);
    long total = keys.total() + rows.total();
    long room = Math.min(workspace.tuning.memoryBytes() / 5 / Long.BYTES, 1 << 29);
    room =
        Math.min(
            room,
            Math.max(1 << 22, ENTRIES_PER_ROW * (long) Math.max(probes.count(), held.count())));
    room = Math.min(total, Long.highestOneBit(room) - Workspace.SPARE_LONGS);
    for (int from = 0, to = 0; to < ranks; from = to) {
      long entries = 0;
      for (;
          to < ranks && (entries == 0 || entries + keys.count(to) + rows.count(to) <= room);
          to++) {
        entries += (long) keys.count(to) + rows.count(to);
      }
      long[] buffer = workspace.borrow(Math.toIntExact(Math.max(room, entries)));
      rows.list(from, to, buffer, keys.list(from, to, buffer, 0));
      runAll(tasks(keys, rows, from, to, entries), shares, pairs * entries / total);
      workspace.giveBack(buffer);
    }
  }

  /** How many of a row's ranks are known to be skips. */
  int passed(char[] data, int at) {
    return common.pastLocals() ? Row.locals(data, at) : 0;
  }

  private List<Task> tasks(RankIndex keys, RankIndex rows, int fromRank, int toRank, long entries) {
    int mostKeys = Math.clamp(workspace.threadBytes() / (16 + 2 * plan.width), 16, 1 << 22);
    long mostRows = Math.max(LEAST_TASK_ROWS, entries / Workers.threads() / 2);
    List<Task> tasks = new ArrayList<>();
    for (int rank = fromRank; rank < toRank; rank++) {
      int keyParts = Math.ceilDiv(keys.count(rank), mostKeys);
      int rowParts = (int) Math.ceilDiv(rows.count(rank), mostRows);
      for (int part = 0; part < keyParts * rowParts; part++) {
        Rows some = keys.of(rank).part(part / rowParts, keyParts);
        Rows held = rows.of(rank).part(part % rowParts, rowParts);
        tasks.add(new Task(rank, some, held, (double) some.count() * held.count()));
      }
    }
    tasks.sort(Comparator.comparingDouble(Task::cost).reversed());
    return tasks;
  }

  private void runAll(List<Task> tasks, double[] shares, double pairs) {
    workspace.workers.forEachInOrder(
        tasks,
        task -> {
          HeldRows own = workspace.heldRows();
          boolean mayShare = !workspace.tuning.eager() || task.rank % 2 == 0;
          own.probes.load(task.keys, task.rank, this, shares, mayShare);
          own.meet(task.held, this);
          workspace.pairsDone.add(pairs / tasks.size());
        });
  }

  private static double[] shares(Rows held, int ranks) {
    Rows sample = held.spread(Math.min(held.count(), SAMPLE_ROWS));
    double[] shares = new double[ranks];
    for (int i = 0; i < sample.count(); i++) {
      int at = sample.address(i);
      for (int next = 0; next < Row.length(held.data(), at); next++) {
        shares[held.data()[at + next]] += 1.0 / sample.count();
      }
    }
    return shares;
  }
}
