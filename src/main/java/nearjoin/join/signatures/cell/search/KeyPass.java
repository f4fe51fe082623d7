package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Brings together the rows that share a key of one {@link KeyScheme}. It lists both sides by first
 * symbol, in as many rounds as memory demands. A thread then takes a symbol, and sorts its rows by
 * each further one. Every sort is stable, so a key's rows are in order of size.
 */
final class KeyPass {
  /** More would save few rounds, and fresh memory is slow to touch. */
  private static final int ENTRIES_PER_ROW = 12;

  private static final int LEAST_ROUND_ENTRIES = 1 << 22;

  final Workspace workspace;
  final SizePairs pairs;
  final KeyFilter filter;
  final PackedRows probes;
  final PackedRows held;

  private final KeyScheme scheme;
  private final byte[] parts;

  KeyPass(Workspace workspace, KeyScheme scheme, PackedRows probes, PackedRows held) {
    this.workspace = workspace;
    this.scheme = scheme;
    this.probes = probes;
    this.held = held;
    pairs = scheme.pairs();
    parts = scheme.parts();
    filter = new KeyFilter(pairs);
  }

  /**
   * @param progress what this counts for in the join's, in pairs
   */
  void run(long roomBytes, double progress) {
    long rows = (long) probes.sources.count() + held.sources.count();
    long room =
        Math.min(roomBytes / Long.BYTES, Math.max(LEAST_ROUND_ENTRIES, ENTRIES_PER_ROW * rows));
    int rounds = Math.clamp((long) (scheme.work().firstEntries() / room) + 1, 1, 64);
    for (int round = 0; round < rounds; round++) {
      try (Buckets ofHeld = list(held, scheme::held, round, rounds)) {
        if (scheme.sharesEntries()) {
          visitAll(ofHeld, ofHeld, progress / rounds);
        } else {
          try (Buckets ofProbes = list(probes, scheme::probes, round, rounds)) {
            visitAll(ofProbes, ofHeld, progress / rounds);
          }
        }
      }
    }
  }

  private Buckets list(PackedRows side, Supplier<KeyScheme.Lister> listers, int round, int rounds) {
    Buckets.Keys keys =
        (some, writer) -> {
          KeyScheme.Lister lister = listers.get();
          FirstEntries out = new FirstEntries(writer, round, rounds);
          int[] symbols = new int[PackedRows.MOST_SYMBOLS];
          for (int row = some.from(); row < some.to(); row++) {
            int start = side.start(row);
            Symbols.unpack(side.longs, start, side.stride, symbols);
            int count = PackedRows.symbols(side.longs, start);
            lister.list(
                row, side.size(row), PackedRows.skipped(side.longs, start), symbols, count, out);
          }
        };
    return new Buckets(side.sources, keys, workspace);
  }

  private void visitAll(Buckets ofProbes, Buckets ofHeld, double progress) {
    List<Integer> symbols =
        Arrays.stream(ofProbes.keysSharedWith(ofHeld))
            .boxed()
            .sorted(Comparator.comparingLong(it -> -(long) ofProbes.count(it) * ofHeld.count(it)))
            .toList();
    workspace.workers.forEachInOrder(
        symbols,
        symbol -> {
          KeyGroups.Side heldSide =
              new KeyGroups.Side(ofHeld.collect(symbol), 0, ofHeld.count(symbol));
          KeyGroups.Side probeSide =
              scheme.sharesEntries()
                  ? heldSide
                  : new KeyGroups.Side(ofProbes.collect(symbol), 0, ofProbes.count(symbol));
          try (KeyScan scan = new KeyScan(this, workspace.keyBuffers())) {
            new KeyGroups(this, scheme, parts, scan).visit(probeSide, heldSide, 1);
          }
          workspace.giveBack(heldSide.entries());
          if (!scheme.sharesEntries()) {
            workspace.giveBack(probeSide.entries());
          }
          workspace.pairsDone.add(progress / symbols.size());
        });
  }
}
