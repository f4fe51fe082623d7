package nearjoin.join.signatures.cell;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.storage.RowRange;
import nearjoin.join.signatures.cell.storage.RowView;

/**
 * Cuts a join into passes that each fit in memory, such that every pair of rows meets in exactly
 * one. With an ample heap there is only one.
 */
final class Passes {
  /** Any two chunks fit in this, so the cutting ends. */
  private static final long LEAST_ROOM_BYTES = 5000;

  interface Pass {
    /**
     * Returns false, having changed nothing, if what it finds does not fit. One pair always does.
     *
     * @param within whether the held rows also meet each other
     */
    boolean run(RowView view, boolean within, DoubleConsumer progress) throws InterruptedException;
  }

  /** Some rows, and what they take in a view. */
  private record Side(List<RowRange> ranges, long rows, long span, long indexBytes) {
    static Side of(List<RowRange> ranges) {
      return new Side(
          ranges,
          ranges.stream().mapToLong(RowRange::rows).sum(),
          ranges.stream().mapToLong(RowRange::span).sum(),
          ranges.stream().mapToLong(RowRange::indexBytes).sum());
    }

    List<Side> halves() {
      List<RowRange> all = ranges.size() == 1 ? ranges.getFirst().halves() : ranges;
      int middle = 1;
      long first = all.getFirst().span();
      for (; middle < all.size() - 1 && 2 * first + all.get(middle).span() < span; middle++) {
        first += all.get(middle).span();
      }
      return List.of(of(all.subList(0, middle)), of(all.subList(middle, all.size())));
    }
  }

  private record Task(Side held, Side others, boolean within) {
    double pairs() {
      return held.rows * (others.rows + (within ? (held.rows - 1) / 2.0 : 0));
    }

    /** The same pairs, with the longer side cut in two. */
    List<Task> parts() {
      if (others.rows > 1 && (others.span >= held.span || held.rows == 1)) {
        List<Side> halves = others.halves();
        return List.of(
            new Task(held, halves.getFirst(), within), new Task(held, halves.getLast(), false));
      }
      List<Side> halves = held.halves();
      Side rest =
          within
              ? Side.of(
                  Stream.concat(halves.getLast().ranges.stream(), others.ranges.stream()).toList())
              : others;
      return List.of(
          new Task(halves.getFirst(), rest, within), new Task(halves.getLast(), others, within));
    }
  }

  private final long roomBytes;
  private final int rowBytes;
  private final Pass pass;

  /**
   * @param roomBytes for a pass's view, and for what the pass keeps of each row
   * @param rowBytes what it keeps of each
   */
  Passes(long roomBytes, int rowBytes, Pass pass) {
    this.roomBytes = Math.max(roomBytes, LEAST_ROOM_BYTES);
    this.rowBytes = rowBytes;
    this.pass = pass;
  }

  /**
   * Each fresh row meets all the old ones. Returns {@link #twicePairs} of those that the views
   * held.
   *
   * @param within whether it also meets every other fresh row
   */
  long run(List<RowRange> fresh, List<RowRange> old, boolean within, DoubleConsumer progress)
      throws InterruptedException {
    Task whole = new Task(Side.of(fresh), Side.of(old), within);
    List<Task> left = new ArrayList<>(List.of(whole));
    double done = 0;
    long met = 0;
    while (!left.isEmpty()) {
      Task task = left.removeLast();
      if (task.pairs() == 0) {
        continue;
      }
      double before = done;
      DoubleConsumer share =
          part -> progress.accept((before + part * task.pairs()) / whole.pairs());
      RowView view = fits(task) ? new RowView(task.held.ranges, task.others.ranges) : null;
      if (view != null && pass.run(view, task.within, share)) {
        done += task.pairs();
        met += twicePairs(view.held().cardinality(), view.others().cardinality(), task.within);
      } else {
        left.addAll(task.parts().reversed());
      }
    }
    if (met != twicePairs(whole.held.rows, whole.others.rows, within)) {
      throw new IllegalStateException("The passes of a join have not met each pair once.");
    }
    return met;
  }

  private boolean fits(Task task) {
    long span = task.held.span + task.others.span;
    return span <= RowView.MOST_ROWS
        && task.held.indexBytes + task.others.indexBytes + span * rowBytes <= roomBytes;
  }

  /** Exact modulo 2^64, which billions of rows pass. */
  static long twicePairs(long held, long others, boolean within) {
    return held * (2 * others + (within ? held - 1 : 0));
  }
}
