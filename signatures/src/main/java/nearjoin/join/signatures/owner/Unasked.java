package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.signature.SignatureId;

/**
 * The crowded signatures whose homes still owe the answer of one step. The step's table knows which
 * they are, and this class since when they matter.
 */
final class Unasked {
  /** Those of a large cluster would take its square. */
  private static final long MOST_PAIRS = 1 << 24;

  private final SignatureTable table;

  /** For each office that owes any, the first run to which one of them may matter. */
  private final Map<Integer, Long> firstRuns = new TreeMap<>();

  private boolean areRunsExact;

  Unasked(SignatureTable table) {
    this.table = table;
  }

  /**
   * A join has passed over pairs that are alive from this run on. Either end of one may have been
   * waiting here since a later run's join, so all that wait now matter from this run.
   */
  void add(long[] ids, long run) {
    Arrays.stream(ids).mapToInt(SignatureId::office).forEach(it -> firstRuns.putIfAbsent(it, run));
    firstRuns.replaceAll((_, first) -> Math.min(first, run));
    areRunsExact = false;
  }

  /**
   * Finds the pairs that were passed over, and so since when each office's answers really matter.
   * Otherwise the return of one office would make the runs that it missed wait for all that have
   * left since. Call it only while the table has no new rows.
   *
   * @param firstRunOf a pair's, or 0 if it matters to no open run
   */
  void findExactRuns(LongBinaryOperator firstRunOf, long newestRun, long searchBytes)
      throws InterruptedException {
    Map<Integer, Long> found = new HashMap<>();
    LongLongProcedure note =
        (awaited, partner) -> {
          long run = firstRunOf.applyAsLong(awaited, partner);
          if (run != 0) {
            found.merge(SignatureId.office(awaited), run, Math::min);
          }
        };
    if (table.pairAwaited(MOST_PAIRS, searchBytes, note)) {
      firstRuns.replaceAll(
          (office, first) -> Math.max(first, found.getOrDefault(office, newestRun)));
    }
    areRunsExact = true;
  }

  boolean mayHoldUpNeedlessly(long run) {
    return !areRunsExact && firstRun() <= run;
  }

  boolean awaits(int office) {
    return firstRuns.containsKey(office);
  }

  /** At most so many of an office's, ascending. */
  long[] some(int office, int most) {
    return awaits(office) ? table.awaitedOf(office, most) : new long[0];
  }

  long firstRun(int office) {
    return Objects.requireNonNull(firstRuns.get(office));
  }

  long firstRun() {
    return firstRuns.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
  }

  /** Call it when signatures of this office have been answered for. */
  void review(int office) {
    if (awaits(office) && !table.awaits(office)) {
      firstRuns.remove(office);
    }
  }

  /** Call it when signatures have been removed. */
  void review() {
    firstRuns.keySet().removeIf(office -> !table.awaits(office));
  }

  void write(ByteWriter out) {
    out.list(firstRuns.entrySet(), it -> out.number(it.getKey()).number(it.getValue()));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      firstRuns.put(in.smallNumber(), in.number());
    }
  }
}
