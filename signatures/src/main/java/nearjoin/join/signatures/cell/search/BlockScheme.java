package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.PackedRows.MOST_SYMBOLS;
import static nearjoin.join.signatures.cell.search.SizeCensus.SIZES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keys of two symbols, of which a probe has as few as can be: see {@link KeyPattern}. A held row
 * cannot know which, and has every two of its symbols, which is over ten times as many. So this
 * suits a night, in which only the new rows are held.
 */
final class BlockScheme implements KeyScheme {
  static final int KEY_LENGTH = 2;

  /** Most keys are of two ranks that lie close, but some probe has nearly every other key too. */
  private static final double SPREAD = 12;

  private final SizePairs pairs;

  /** By a probe's size, and the symbols that a partner shares if it ends first: the most skips. */
  private final int[][] skipsByCommon = new int[SIZES][];

  private final int[] probeSkips = SizePairs.unset();
  private final int[] heldSkips = SizePairs.unset();

  /** By a held row's size: how many ranks it may have up to the end of its first whole key. */
  private final int[] heldEnds = SizePairs.unset();

  /** By size, then by ranks skipped and symbols. Threads may each make the same one. */
  private final @Nullable KeyPattern[][] patterns = new KeyPattern[SIZES][];

  private double meetings;

  BlockScheme(SizePairs pairs) {
    this.pairs = pairs;
    pairs.forEach(this::allow);
  }

  @Override
  public SizePairs pairs() {
    return pairs;
  }

  @Override
  public int keyLength() {
    return KEY_LENGTH;
  }

  @Override
  public int parts() {
    return 1;
  }

  @Override
  public int spare() {
    return MOST_SYMBOLS;
  }

  @Override
  public boolean listsWholeKeys() {
    return true;
  }

  @Override
  public boolean sharesEntries() {
    return false;
  }

  @Override
  public Lister probes(PackedRows rows, byte[] wanted) {
    char[] codes = rows.chars;
    return (row, into, from) -> {
      int start = rows.start(row);
      int footer = rows.footer(start);
      int size = PackedRows.size(codes, footer);
      int skipped = PackedRows.skipped(codes, footer);
      int count = PackedRows.symbols(codes, footer);
      int at = from;

      if (skipped <= probeSkips[size]) {
        // Any key's skips still fit beside these. An entry may understate them.
        long base = KeyEntry.of(row, size, Math.min(skipped, KeyPattern.MOST_SKIPS));
        for (char key : pattern(size, skipped, count).keys()) {
          long entry = base + KeyPattern.skips(key);
          int first = Symbols.ofCode(codes[start + KeyPattern.first(key)]);
          into[at] =
              KeyEntry.withKey(entry, first, Symbols.ofCode(codes[start + KeyPattern.second(key)]));
          at += wanted[first];
        }
      }
      return at;
    };
  }

  @Override
  public Lister held(PackedRows rows, byte[] wanted) {
    char[] codes = rows.chars;
    return (row, into, from) -> {
      int start = rows.start(row);
      int footer = rows.footer(start);
      int size = PackedRows.size(codes, footer);
      int skipped = PackedRows.skipped(codes, footer);
      int count = PackedRows.symbols(codes, footer);
      int at = from;

      int last = skipped > heldSkips[size] ? 0 : Math.min(count, heldEnds[size] - skipped) - 1;
      long entry = KeyEntry.of(row, size, skipped);
      for (int position = 0; position < last; position++) {
        int first = Symbols.ofCode(codes[start + position]);
        into[at] = KeyEntry.at(entry, first, position, last - position);
        at += wanted[first];
      }
      return at;
    };
  }

  @Override
  public Work work() {
    double probeKeys = 0;
    for (int size : pairs.probes.sizes) {
      probeKeys +=
          pairs.probes.total(
              size,
              probeSkips[size],
              skipped -> pattern(size, skipped, pairs.probeLength(size) - skipped).keys().length);
    }
    double heldFirsts = 0;
    double heldKeys = 0;
    for (int size : pairs.held.sizes) {
      int end = Math.min(heldEnds[size], pairs.heldLength(size));
      heldFirsts += pairs.held.total(size, heldSkips[size], skipped -> end - skipped);
      heldKeys +=
          pairs.held.total(
              size, heldSkips[size], skipped -> Parts.choose(end - skipped, KEY_LENGTH));
    }
    return new Work(probeKeys + heldFirsts, probeKeys, heldKeys, meetings, SPREAD);
  }

  private void allow(int size, int partner, int common) {
    if (probeSkips[size] < 0) {
      skipsByCommon[size] = new int[MOST_SYMBOLS + 1];
      Arrays.fill(skipsByCommon[size], -1);
    }
    int skips = pairs.skips(size, partner);
    probeSkips[size] = Math.max(probeSkips[size], skips);
    int ifHeldEnds = pairs.ifHeldEnds(size, partner);
    skipsByCommon[size][ifHeldEnds] = Math.max(skipsByCommon[size][ifHeldEnds], skips);
    // Each of the probe's blocks before that key has a skip, and at most one common symbol.
    int blocks = skips - pairs.probes.leastSkipped[size];
    heldEnds[partner] =
        Math.max(heldEnds[partner], pairs.skips(partner, size) + blocks + KEY_LENGTH);
    heldSkips[partner] = Math.max(heldSkips[partner], pairs.skips(partner, size));
    double spoilers = Math.max(1, skips - pairs.probes.meanSkipped(size) + 1);
    // Where the blocks are fewer than that, each has more keys.
    double keys = spoilers * (1 + Math.max(1, spoilers / (common - 1))) / 2;
    meetings += pairs.probes(size, partner, common - KEY_LENGTH) * keys;
  }

  private KeyPattern pattern(int size, int skipped, int count) {
    @Nullable KeyPattern[] ofSize = patterns[size];
    if (ofSize == null) {
      ofSize = new KeyPattern[(probeSkips[size] + 1) * (MOST_SYMBOLS + 1)];
      patterns[size] = ofSize;
    }
    int index = skipped * (MOST_SYMBOLS + 1) + count;
    KeyPattern pattern = ofSize[index];
    if (pattern == null) {
      pattern = make(size, skipped, count);
      ofSize[index] = pattern;
    }
    return pattern;
  }

  private KeyPattern make(int size, int skipped, int count) {
    int[] further = new int[count + 1];
    Arrays.fill(further, -1);
    for (int ifHeldEnds = 0; ifHeldEnds <= MOST_SYMBOLS; ifHeldEnds++) {
      int skips = skipsByCommon[size][ifHeldEnds] - skipped;
      if (skips >= 0) {
        int common = Math.min(ifHeldEnds, count - skips);
        further[common] = Math.max(further[common], skips);
      }
    }
    return KeyPattern.of(further);
  }
}
