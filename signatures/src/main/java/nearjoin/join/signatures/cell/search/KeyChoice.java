package nearjoin.join.signatures.cell.search;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Chooses the schemes with which a {@link KeyJoin} should be quickest. Any choice is exact. */
final class KeyChoice {
  // Measured: see journal/packed-rows.md.
  private static final double FIRST_ENTRY_NANOS = 20;
  private static final double PROBE_KEY_NANOS = 25;
  private static final double HELD_KEY_NANOS = 40;
  private static final double PROBE_NANOS = 24;
  private static final double GROUP_NANOS = 2000;

  /** A shorter search does not repay weighing many schemes. */
  static final double LONG_NANOS = 1e8;

  /** Blocks are no longer than they must be for pairs that share more. */
  private static final int MOST_LEFT_COMMON = 10;

  /** What {@link Folds} foresees holds for this {@link #chance}. Likelier symbols fold less. */
  private static final double USUAL_CHANCE = 1 / 48.0;

  private static final int SAMPLE_ROWS = 1 << 8;

  private final SizePairs pairs;
  private final int probeRows;
  private final Map<Integer, Choice> rests = new HashMap<>();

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

  /** Schemes that together have some pairs, and about how long they take. */
  record Choice(List<KeyScheme> schemes, double nanos) {
    Choice and(Choice other) {
      return new Choice(
          Stream.concat(schemes.stream(), other.schemes.stream()).toList(), nanos + other.nanos);
    }

    Choice or(Choice other) {
      return nanos <= other.nanos ? this : other;
    }
  }

  Choice best() {
    Choice best = forAll(pairs);
    for (int common = BlockScheme.KEY_LENGTH;
        common <= MOST_LEFT_COMMON && best.nanos > LONG_NANOS;
        common++) {
      best = best.or(leaving(common, new BlockScheme(pairs.sharingMoreThan(common))));
    }
    for (int keyLength = 2; keyLength <= PartScheme.MOST_KEY_LENGTH; keyLength++) {
      // Longer keys are not weighed if their groups alone would cost more.
      for (int parts = 2;
          parts * (keyLength - 1) <= PartScheme.MOST_PARTS
              && best.nanos > 10 * GROUP_NANOS / Math.pow(chance, keyLength);
          parts++) {
        PartScheme scheme = new PartScheme(pairs, keyLength, parts);
        best = best.or(leaving(scheme.spare(), scheme));
      }
    }
    return best;
  }

  /** Tests should see every kind. */
  Choice any(long seed) {
    int keyLength = (int) (seed % (PartScheme.MOST_KEY_LENGTH + 1));
    int parts = 1 + (int) (seed % 5);
    int common = keyLength == 0 ? 2 * (parts - 1) : parts * (keyLength - 1);
    SizePairs rest = pairs.sharingAtMost(common);
    return of(keyLength == 0
            ? new BlockScheme(pairs.sharingMoreThan(common))
            : new PartScheme(pairs, keyLength, parts))
        .and(of(seed % 7 < 2 ? new KeylessScheme(rest) : new BlockScheme(rest)));
  }

  /** For a scheme that leaves the pairs that share no more than so many symbols. */
  private Choice leaving(int common, KeyScheme scheme) {
    return of(scheme).and(rests.computeIfAbsent(common, _ -> forAll(pairs.sharingAtMost(common))));
  }

  /** One of the schemes that leave no pairs. */
  private Choice forAll(SizePairs some) {
    return of(new BlockScheme(some))
        .or(of(new PartScheme(some, 1, 1)))
        .or(of(new KeylessScheme(some)));
  }

  private Choice of(KeyScheme scheme) {
    return new Choice(List.of(scheme), nanos(scheme));
  }

  private double nanos(KeyScheme scheme) {
    KeyScheme.Work work = scheme.work();
    double share = Math.pow(chance, scheme.keyLength());
    double groups = work.spread() * work.probeKeys() / probeRows / share;
    double unfolding = Math.clamp(Math.pow(chance / USUAL_CHANCE, 2), 1, Folds.MOST - 1);
    int sorts = scheme.listsWholeKeys() ? 1 : 2 * scheme.keyLength() - 1;
    return nanos(work, sorts, scheme.sharesEntries(), share * unfolding)
        + GROUP_NANOS * Math.min(groups, Math.min(work.probeKeys(), work.heldKeys()));
  }

  /**
   * Without what each group costs.
   *
   * @param share the chance that a held row has a given key of a probe
   */
  static double nanos(KeyScheme.Work work, int sorts, boolean sharesEntries, double share) {
    return sorts * FIRST_ENTRY_NANOS * work.firstEntries()
        + (sharesEntries ? 0 : PROBE_KEY_NANOS * work.probeKeys())
        + HELD_KEY_NANOS * work.heldKeys()
        + PROBE_NANOS * (work.meetings() * share + work.probeKeys() / 2);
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
