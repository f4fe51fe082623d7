package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Lets every probe meet every held row. A few odd rows can then be left out of another scheme, in
 * which they would cost every probe several more keys. So that threads can share the work, the
 * probes are dealt to some symbols, and a held row is listed under each of those.
 */
final class KeylessScheme implements KeyScheme {
  private static final int PROBES_PER_SYMBOL = 1 << 17;

  private final SizePairs pairs;
  private final int symbols;
  private final int[] probeSkips = SizePairs.unset();
  private final int[] heldSkips = SizePairs.unset();
  private double meetings;

  KeylessScheme(SizePairs pairs) {
    this.pairs = pairs;
    symbols = Math.clamp(pairs.probes.rows.count() / PROBES_PER_SYMBOL, 2, Symbols.COUNT);
    pairs.forEach(
        (size, partner, common) -> {
          probeSkips[size] = Math.max(probeSkips[size], pairs.skips(size, partner));
          heldSkips[partner] = Math.max(heldSkips[partner], pairs.skips(partner, size));
          meetings += pairs.probes(size, partner, common);
        });
  }

  @Override
  public SizePairs pairs() {
    return pairs;
  }

  @Override
  public int keyLength() {
    return 0;
  }

  @Override
  public int parts() {
    return 1;
  }

  @Override
  public int spare() {
    return 0;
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
    int each = Math.ceilDiv(rows.count, symbols);
    return (row, into, from) -> {
      long entry = entryOf(rows, row);
      into[from] = KeyEntry.withKey(entry, row / each, 0);
      return from + (mayMatch(entry, probeSkips) ? wanted[row / each] : 0);
    };
  }

  @Override
  public Lister held(PackedRows rows, byte[] wanted) {
    return (row, into, from) -> {
      long entry = entryOf(rows, row);
      int at = from;
      for (int symbol = 0; symbol < symbols && mayMatch(entry, heldSkips); symbol++) {
        into[at] = KeyEntry.withKey(entry, symbol, 0);
        at += wanted[symbol];
      }
      return at;
    };
  }

  @Override
  public Work work() {
    double probes = listed(pairs.probes, probeSkips);
    double held = listed(pairs.held, heldSkips) * symbols;
    return new Work(probes + held, probes, held, meetings, 1);
  }

  private static long entryOf(PackedRows rows, int row) {
    int footer = rows.footer(rows.start(row));
    return KeyEntry.of(
        row, PackedRows.size(rows.chars, footer), PackedRows.skipped(rows.chars, footer));
  }

  private static boolean mayMatch(long entry, int[] mostSkips) {
    return KeyEntry.skips(entry) <= mostSkips[KeyEntry.size(entry)];
  }

  private static double listed(SizeCensus side, int[] mostSkips) {
    return Arrays.stream(side.sizes).mapToDouble(it -> side.countWithin(it, mostSkips[it])).sum();
  }
}
