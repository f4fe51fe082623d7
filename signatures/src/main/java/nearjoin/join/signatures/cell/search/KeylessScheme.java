package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Lets every probe meet every held row. A few odd rows can then be left out of another scheme, in
 * which they would cost every probe several more keys. So that threads can share the work, the side
 * with more rows is dealt to some symbols, and the other is listed under each of those.
 */
final class KeylessScheme implements KeyScheme {
  /** So many rows in a row go to one symbol. */
  private static final int TURN_BITS = 12;

  private final SizePairs pairs;
  private final int symbols;
  private final int[] probeSkips = SizePairs.unset();
  private final int[] heldSkips = SizePairs.unset();
  private double meetings;

  KeylessScheme(SizePairs pairs) {
    this.pairs = pairs;
    symbols = Integer.highestOneBit(Math.min(4 * Workers.threads(), Symbols.COUNT));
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
    return lister(rows, wanted, probeSkips, dealsProbes());
  }

  @Override
  public Lister held(PackedRows rows, byte[] wanted) {
    return lister(rows, wanted, heldSkips, !dealsProbes());
  }

  @Override
  public Work work() {
    double probes = listed(pairs.probes, probeSkips) * (dealsProbes() ? 1 : symbols);
    double held = listed(pairs.held, heldSkips) * (dealsProbes() ? symbols : 1);
    return new Work(probes + held, probes, held, meetings, 1);
  }

  private boolean dealsProbes() {
    return listed(pairs.probes, probeSkips) >= listed(pairs.held, heldSkips);
  }

  private Lister lister(PackedRows rows, byte[] wanted, int[] mostSkips, boolean deals) {
    return (row, into, from) -> {
      int footer = rows.footer(rows.start(row));
      int size = PackedRows.size(rows.chars, footer);
      int skipped = PackedRows.skipped(rows.chars, footer);
      int first = deals ? row >>> TURN_BITS & (symbols - 1) : 0;
      int end = skipped > mostSkips[size] ? 0 : deals ? first + 1 : symbols;
      int at = from;
      for (int symbol = first; symbol < end; symbol++) {
        into[at] = KeyEntry.withKey(KeyEntry.of(row, size, skipped), symbol, 0);
        at += wanted[symbol];
      }
      return at;
    };
  }

  private static double listed(SizeCensus side, int[] mostSkips) {
    return Arrays.stream(side.sizes).mapToDouble(it -> side.countWithin(it, mostSkips[it])).sum();
  }
}
