package nearjoin.join.signatures.cell.search;

import java.util.List;

/** Chooses the schemes with which a {@link KeyJoin} should be quickest. Any choice is exact. */
final class KeyChoice {
  // Measured: see journal/packed-rows.md.
  private static final double FIRST_ENTRY_NANOS = 20;
  private static final double PROBE_KEY_NANOS = 25;
  private static final double HELD_KEY_NANOS = 40;
  private static final double PROBE_NANOS = 14;
  private static final double GROUP_NANOS = 2000;

  private static final int SAMPLE_ROWS = 1 << 8;

  private final SizePairs pairs;
  private final int probeRows;

  /** The chance that a held row has a given symbol of a probe. */
  private final double chance;

  KeyChoice(SizePairs pairs, PackedRows probes, PackedRows held) {
    this.pairs = pairs;
    probeRows = probes.count;
    int[] ofProbes = tally(probes, 0);
    int[] ofHeld = tally(held, 0.5);
    double shared = 1;
    double symbols = 1;
    for (int symbol = 0; symbol < Symbols.COUNT; symbol++) {
      shared += (double) ofProbes[symbol] * ofHeld[symbol];
      symbols += ofProbes[symbol];
    }
    chance = Math.min(1, shared / symbols / SAMPLE_ROWS);
  }

  /** Together they have all the pairs. */
  List<KeyScheme> best() {
    List<KeyScheme> best = forAll(pairs);
    for (int keyLength = 2; keyLength <= PartScheme.MOST_KEY_LENGTH; keyLength++) {
      // Longer keys are not weighed if their groups alone would cost more.
      for (int parts = 2;
          parts * (keyLength - 1) <= PartScheme.MOST_PARTS
              && nanos(best) > 10 * GROUP_NANOS / Math.pow(chance, keyLength);
          parts++) {
        best = cheaper(best, withParts(keyLength, parts));
      }
    }
    return best;
  }

  /** Tests should see every kind. */
  List<KeyScheme> any(long seed) {
    int keyLength = (int) (seed % (PartScheme.MOST_KEY_LENGTH + 1));
    PartScheme scheme = new PartScheme(pairs, Math.max(1, keyLength), 1 + (int) (seed % 5));
    return keyLength == 0
        ? List.of(new BlockScheme(pairs))
        : List.of(scheme, new BlockScheme(pairs.sharingAtMost(scheme.spare())));
  }

  private List<KeyScheme> withParts(int keyLength, int parts) {
    PartScheme scheme = new PartScheme(pairs, keyLength, parts);
    return List.of(scheme, forAll(pairs.sharingAtMost(scheme.spare())).getFirst());
  }

  /** One of the two schemes that leave no pairs. */
  private List<KeyScheme> forAll(SizePairs some) {
    return cheaper(List.of(new BlockScheme(some)), List.of(new PartScheme(some, 1, 1)));
  }

  private List<KeyScheme> cheaper(List<KeyScheme> some, List<KeyScheme> others) {
    return nanos(some) <= nanos(others) ? some : others;
  }

  private double nanos(List<KeyScheme> schemes) {
    return schemes.stream().mapToDouble(this::nanos).sum();
  }

  private double nanos(KeyScheme scheme) {
    KeyScheme.Work work = scheme.work();
    double share = Math.pow(chance, scheme.keyLength());
    double groups = work.spread() * work.probeKeys() / probeRows / share;
    double probes = work.meetings() * share / KeyMatrix.ROWS + work.probeKeys() / 2;
    return (scheme.listsWholeKeys() ? 1 : 2 * scheme.keyLength() - 1)
            * FIRST_ENTRY_NANOS
            * work.firstEntries()
        + (scheme.sharesEntries() ? 0 : PROBE_KEY_NANOS * work.probeKeys())
        + HELD_KEY_NANOS * work.heldKeys()
        + PROBE_NANOS * probes
        + GROUP_NANOS * Math.min(groups, Math.min(work.probeKeys(), work.heldKeys()));
  }

  private static int[] tally(PackedRows rows, double offset) {
    int[] counts = new int[Symbols.COUNT];
    for (int i = 0; i < SAMPLE_ROWS; i++) {
      int start = rows.start((int) ((i + offset) * rows.count / SAMPLE_ROWS));
      for (int position = 0;
          position < PackedRows.symbols(rows.chars, rows.footer(start));
          position++) {
        counts[Symbols.ofCode(rows.chars[start + position])]++;
      }
    }
    return counts;
  }
}
