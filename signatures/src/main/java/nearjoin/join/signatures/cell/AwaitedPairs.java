package nearjoin.join.signatures.cell;

import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.join.signatures.cell.search.PairSink;
import nearjoin.join.signatures.cell.storage.RowView;

/** Passes on the pairs of one pass as ids, with a held row first, until there are too many. */
record AwaitedPairs(RowView view, AtomicLong left, LongLongProcedure taker) implements PairSink {
  /** One label for all rows ends the search. */
  @Override
  public int label(int row) {
    return left.get() < 0 ? 0 : NO_LABEL;
  }

  @Override
  public void accept(int row, int other) {
    if (left.decrementAndGet() >= 0) {
      passOn(row, other);
      passOn(other, row);
    }
  }

  private synchronized void passOn(int row, int other) {
    if (view.held().get(row)) {
      taker.apply(view.idOf(row), view.idOf(other));
    }
  }
}
