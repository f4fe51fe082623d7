package nearjoin.join.signatures.cell.search;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Brings together the rows that share a key of one {@link KeyScheme}. It lists both sides by first
 * symbol, in as many rounds as memory demands. A thread then takes a symbol, and sorts its rows by
 * each further one. Every sort is stable, so a key's rows are in order of size.
 */
final class KeyPass {
  /** More would save few rounds, and fresh memory is slow to touch. */
  private static final int ENTRIES_PER_ROW = 32;

  private static final int LEAST_ROUND_ENTRIES = 1 << 22;

  private static final int LEAST_TASK_ROWS = 1 << 14;

  final Workspace workspace;
  final SizePairs pairs;
  final KeyFilter filter;
  final Folds folds;
  final PackedRows probes;
  final PackedRows held;

  final KeyScheme scheme;
  final OversizedKeys oversized;

  KeyPass(Workspace workspace, KeyScheme scheme, PackedRows probes, PackedRows held) {
    this.workspace = workspace;
    this.scheme = scheme;
    this.probes = probes;
    this.held = held;
    pairs = scheme.pairs();
    filter = new KeyFilter(pairs, scheme.sharedSymbols());
    folds = new Folds(workspace.tuning);
    oversized = new OversizedKeys(probes, held, workspace.tuning);
  }

  /**
   * Returns the groups of its {@link OversizedKeys}, whose pairs it has left unsearched.
   *
   * @param progress what this counts for in the join's, in pairs
   */
  List<Group> run(long roomBytes, double progress) {
    long rows = (long) probes.count + held.count;
    long room =
        Math.min(roomBytes / Long.BYTES, Math.max(LEAST_ROUND_ENTRIES, ENTRIES_PER_ROW * rows));
    int rounds = Math.clamp((long) (scheme.work().firstEntries() / room) + 1, 1, 64);
    for (int round = 0; round < rounds; round++) {
      byte[] wanted = new byte[Symbols.COUNT];
      for (int symbol = round; symbol < Symbols.COUNT; symbol += rounds) {
        wanted[symbol] = 1;
      }
      try (KeyIndex ofHeld = new KeyIndex(held, () -> scheme.held(held, wanted), workspace)) {
        if (scheme.sharesEntries()) {
          visitAll(ofHeld, ofHeld, progress / rounds);
        } else {
          try (KeyIndex ofProbes =
              new KeyIndex(probes, () -> scheme.probes(probes, wanted), workspace)) {
            visitAll(ofProbes, ofHeld, progress / rounds);
          }
        }
      }
    }
    return oversized.groups();
  }

  private void visitAll(KeyIndex ofProbes, KeyIndex ofHeld, double progress) {
    List<Integer> symbols =
        IntStream.range(0, Symbols.COUNT)
            .filter(it -> ofProbes.count(it) > 0 && ofHeld.count(it) > 0)
            .boxed()
            .sorted(Comparator.comparingLong(it -> -(long) ofProbes.count(it) * ofHeld.count(it)))
            .toList();
    double allPairs =
        symbols.stream().mapToDouble(it -> (double) ofProbes.count(it) * ofHeld.count(it)).sum();
    workspace.workers.forEachInOrder(
        symbols,
        symbol -> {
          KeyEntries heldSide = ofHeld.collect(symbol);
          KeyEntries probeSide = scheme.sharesEntries() ? heldSide : ofProbes.collect(symbol);
          visit(probeSide, heldSide, (double) probeSide.count() * heldSide.count() / allPairs);
          workspace.longs.giveBack(heldSide.entries());
          if (!scheme.sharesEntries()) {
            workspace.longs.giveBack(probeSide.entries());
          }
          workspace.pairsDone.add(progress / symbols.size());
        });
  }

  /**
   * Where symbols go together, as a place's latitude and longitude do, one may have most of the
   * pairs. Several threads then share its held rows.
   */
  private void visit(KeyEntries probeSide, KeyEntries heldSide, double shareOfPairs) {
    int mostTasks = heldSide.count() / (workspace.tuning.eager() ? 1 : LEAST_TASK_ROWS);
    // Tests should see shared symbols too.
    double wanted = shareOfPairs * (workspace.tuning.eager() ? 200 : 2 * Workers.threads());
    int tasks = Math.max(1, Math.min(mostTasks, (int) Math.ceil(wanted)));
    workspace.workers.forEach(
        tasks,
        task -> {
          try (KeyScan scan = new KeyScan(this);
              KeyGroups groups = new KeyGroups(this, scan)) {
            if (tasks == 1) {
              groups.visit(probeSide, heldSide, 1);
            } else {
              groups.visitSome(probeSide, heldSide.part(task, tasks), 1);
            }
          }
        });
  }
}
