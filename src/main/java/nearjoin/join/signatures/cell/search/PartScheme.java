package nearjoin.join.signatures.cell.search;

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
  private final int[] probeSkips = SizePairs.unset();
  private final int[] heldSkips;
  private double meetings;

  /** For those of the pairs that are sure to share a key. */
  PartScheme(SizePairs all, int keyLength, int partCount) {
    this.keyLength = keyLength;
    this.partCount = partCount;
    pairs = all.sharingMoreThan(spare());
    heldSkips = all.self ? probeSkips : SizePairs.unset();
    pairs.forEach(
        (size, partner, _) -> {
          int skips = pairs.skips(size, partner);
          probeSkips[size] = Math.max(probeSkips[size], skips);
          heldSkips[partner] = Math.max(heldSkips[partner], pairs.skips(partner, size));
          meetings += pairs.count(size, partner) * keys(pairs.probes, size, probeSkips[size]);
        });
  }

  /** The most symbols that a pair can share without a key. */
  int spare() {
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
  public byte[] parts() {
    byte[] parts = new byte[Symbols.COUNT];
    for (int symbol = 0; symbol < parts.length; symbol++) {
      parts[symbol] = (byte) (symbol % partCount);
    }
    return parts;
  }

  @Override
  public boolean listsWholeKeys() {
    return false;
  }

  @Override
  public boolean sharesEntries() {
    return pairs.self;
  }

  @Override
  public Lister probes() {
    return lister(probeSkips);
  }

  @Override
  public Lister held() {
    return lister(heldSkips);
  }

  @Override
  public Work work() {
    double firsts = 0;
    double probeKeys = 0;
    for (int size : pairs.probes.sizes) {
      firsts += sharesEntries() ? 0 : firstEntries(pairs.probes, size, probeSkips[size]);
      probeKeys += pairs.probes.counts[size] * keys(pairs.probes, size, probeSkips[size]);
    }
    double heldKeys = 0;
    for (int size : pairs.held.sizes) {
      firsts += firstEntries(pairs.held, size, heldSkips[size]);
      heldKeys += pairs.held.counts[size] * keys(pairs.held, size, heldSkips[size]);
    }
    return new Work(firsts, probeKeys, heldKeys, meetings, keyLength);
  }

  private static double firstEntries(SizeCensus side, int size, int skips) {
    return side.counts[size] * Math.max(0, skips - side.meanSkipped(size) + 1);
  }

  private double keys(SizeCensus side, int size, int skips) {
    double closing = Math.max(0, skips - side.meanSkipped(size) + 1);
    return skips < 0 || keyLength == 1
        ? closing
        : Parts.choose(closing + spare(), keyLength)
            / (keyLength == 2 ? partCount : partCount * partCount);
  }

  private Lister lister(int[] mostSkips) {
    byte[] parts = parts();
    int[] counts = new int[MOST_PARTS];
    return (row, size, skipped, symbols, count, out) -> {
      int end = 0;
      for (int left = mostSkips[size] - skipped; end < count && left >= 0; end++) {
        left -= (keyLength - 1 - ++counts[parts[symbols[end]]]) >>> 31;
      }
      long entry = KeyEntry.of(row, size, skipped);
      for (int position = 0; position < end; position++) {
        int following = --counts[parts[symbols[position]]];
        int isFirst = (keyLength - 2 - following) >>> 31;
        out.add(symbols[position], KeyEntry.at(entry, 0, position, following), isFirst);
      }
    };
  }
}
