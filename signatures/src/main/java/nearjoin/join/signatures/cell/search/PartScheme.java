package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Keys of one to three symbols of one part, the same on both sides. A pair that shares more than
 * {@code keyLength - 1} symbols for each part shares a key. Probes have several times the keys of a
 * {@link BlockScheme}, but held rows far fewer, and a third symbol parts most strangers. So this
 * suits a first join.
 *
 * <p>A symbol <em>closes</em> a key if its part has had {@code keyLength - 1} before it. Up to a
 * pair's first common key, a row has a skip for each closing symbol. So it lists keys only until it
 * has had one more of those than it may skip.
 */
final class PartScheme implements KeyScheme {
  static final int MOST_KEY_LENGTH = 3;
  static final int MOST_PARTS = 16;

  private final SizePairs pairs;
  private final int keyLength;
  private final int partCount;

  /** Of all sets of symbols, those that lie in one part. */
  private final double share;

  private final int[] probeSkips = SizePairs.unset();
  private final int[] heldSkips = SizePairs.unset();
  private final boolean sharesEntries;
  private double meetings;

  /** For those of the pairs that are sure to share a key. */
  PartScheme(SizePairs all, int keyLength, int partCount) {
    this.keyLength = keyLength;
    this.partCount = partCount;
    share = new Parts(partCount, keyLength).share();
    pairs = all.sharingMoreThan(spare());

    pairs.forEach(
        (size, partner, common) -> {
          int skips = pairs.skips(size, partner);
          probeSkips[size] = Math.max(probeSkips[size], skips);
          heldSkips[partner] = Math.max(heldSkips[partner], pairs.skips(partner, size));
          // A key that needs more skips than these sizes allow is mostly passed over.
          double further = Math.min(probeSkips[size], skips + 1) - pairs.probes.meanSkipped(size);
          meetings += pairs.probes(size, partner, common - keyLength) * keys(Math.max(0, further));
        });
    sharesEntries =
        pairs.self
            && 3 * keys(pairs.probes, probeSkips) > keys(pairs.held, heldSkips)
            && 3 * keys(pairs.held, heldSkips) > keys(pairs.probes, probeSkips);
    if (sharesEntries) {
      Arrays.setAll(heldSkips, size -> Math.max(heldSkips[size], probeSkips[size]));
    }
  }

  @Override
  public int spare() {
    return partCount * (keyLength - 1);
  }

  @Override
  public SizePairs pairs() {
    return pairs;
  }

  @Override
  public int keyLength() {
    return keyLength;
  }

  @Override
  public int parts() {
    return partCount;
  }

  @Override
  public boolean listsWholeKeys() {
    return false;
  }

  @Override
  public boolean sharesEntries() {
    return sharesEntries;
  }

  @Override
  public Lister probes(PackedRows rows, byte[] wanted) {
    return lister(rows, wanted, probeSkips);
  }

  @Override
  public Lister held(PackedRows rows, byte[] wanted) {
    return lister(rows, wanted, heldSkips);
  }

  @Override
  public Work work() {
    double firsts =
        firstEntries(pairs.held, heldSkips)
            + (sharesEntries ? 0 : firstEntries(pairs.probes, probeSkips));
    return new Work(
        firsts,
        keys(pairs.probes, sharesEntries ? heldSkips : probeSkips),
        keys(pairs.held, heldSkips),
        meetings,
        keyLength);
  }

  private static double firstEntries(SizeCensus side, int[] skips) {
    return Arrays.stream(side.sizes)
        .mapToDouble(size -> side.total(size, skips[size], skipped -> skips[size] - skipped + 1))
        .sum();
  }

  private double keys(SizeCensus side, int[] skips) {
    return Arrays.stream(side.sizes)
        .mapToDouble(size -> side.total(size, skips[size], skipped -> keys(skips[size] - skipped)))
        .sum();
  }

  private double keys(double furtherSkips) {
    double closing = furtherSkips + 1;
    return keyLength == 1 ? closing : Parts.choose(closing + spare(), keyLength) * share;
  }

  private Lister lister(PackedRows rows, byte[] wanted, int[] mostSkips) {
    int[] counts = new int[MOST_PARTS];
    char[] codes = rows.chars;
    return (row, into, from) -> {
      int start = rows.start(row);
      int footer = rows.footer(start);
      int size = PackedRows.size(codes, footer);
      int skipped = PackedRows.skipped(codes, footer);
      int count = PackedRows.symbols(codes, footer);
      int at = from;

      int end = 0;
      for (int left = mostSkips[size] - skipped; end < count && left >= 0; end++) {
        left -= (keyLength - 1 - ++counts[Symbols.part(codes[start + end], partCount)]) >>> 31;
      }
      long entry = KeyEntry.of(row, size, skipped);
      for (int position = 0; position < end; position++) {
        int first = Symbols.ofCode(codes[start + position]);
        int following = --counts[Symbols.part(codes[start + position], partCount)];
        into[at] = KeyEntry.at(entry, first, position, following);
        at += (keyLength - 2 - following) >>> 31 & wanted[first];
      }
      return at;
    };
  }
}
