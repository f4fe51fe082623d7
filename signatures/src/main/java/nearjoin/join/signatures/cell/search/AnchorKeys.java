package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Keys that begin with an <em>anchor</em>, and go on with up to two more symbols of its part.
 *
 * <p>Let a pair share c symbols, and let part p of P have the <em>depth</em> (c - 1 + p) / P,
 * rounded down. The depths add up to c - 1. So some part has more of the c symbols than its depth,
 * and the first of them is an anchor. Counting only 2P + 1 symbols keeps every depth below three.
 * One instance has the pairs that give one part one depth.
 */
final class AnchorKeys {
  static final int MOST_DEPTH = 2;

  final SizePairs pairs;
  private final int parts;
  private final int depth;

  /** By size: how many ranks a row may have up to the end of a key. */
  private final int[] probeEnds = new int[SizeCensus.SIZES];

  private final int[] heldEnds = new int[SizeCensus.SIZES];
  private final boolean sharesEntries;
  private int mostCounted;
  private double meetings;

  AnchorKeys(SizePairs all, int part, int parts, int depth) {
    this.parts = parts;
    this.depth = depth;
    SizePairs deepEnough = all.sharingMoreThan(depth * parts - part);
    pairs = depth == MOST_DEPTH ? deepEnough : deepEnough.sharingAtMost((depth + 1) * parts - part);
    pairs.forEach(this::allow);
    sharesEntries = 3 * keys(pairs.probes, probeEnds, depth) > keys(pairs.held, heldEnds, depth);
    if (sharesEntries) {
      Arrays.setAll(heldEnds, size -> Math.max(heldEnds[size], probeEnds[size]));
    }
  }

  /** How many ranks a row may have up to the end of a key. */
  int end(int size) {
    return Math.max(probeEnds[size], heldEnds[size]);
  }

  /** Under all anchors of the part together, and with the anchor as a key's first symbol. */
  KeyScheme.Work work() {
    double probeFirsts = sharesEntries ? 0 : keys(pairs.probes, probeEnds, Math.min(1, depth));
    return new KeyScheme.Work(
        probeFirsts + keys(pairs.held, heldEnds, Math.min(1, depth)),
        keys(pairs.probes, probeEnds, depth),
        keys(pairs.held, heldEnds, depth),
        meetings,
        1);
  }

  double nanos(double chance) {
    return KeyChoice.nanos(work(), 1, sharesEntries, Math.pow(chance, depth + 1));
  }

  /** For so many narrow {@link PackedRows}, which all have this symbol of the part. */
  KeyScheme under(int anchor, long rows) {
    return depth == 0 ? new KeylessScheme(pairs) : new Scheme(anchor, rows);
  }

  /** A bit for each of a line's first positions that follows this one, and is of the same part. */
  static long following(char[] codes, int start, int position, int parts, int end) {
    long ofPart =
        Symbols.positionsIn(Symbols.part(codes[start + position], parts), parts, codes, start);
    return ofPart & -2L << position & before(end);
  }

  static long before(int position) {
    return (1L << Math.clamp(position, 0, Symbols.LINE)) - 1;
  }

  private void allow(int size, int partner, int common) {
    int counted = Math.min(common, MOST_DEPTH * parts + 1);
    mostCounted = Math.max(mostCounted, counted);
    int end = pairs.skips(size, partner) + counted;
    probeEnds[size] = Math.max(probeEnds[size], end);
    heldEnds[partner] = Math.max(heldEnds[partner], pairs.skips(partner, size) + counted);
    meetings +=
        pairs.probes(size, partner, common - depth - 1)
            * keys(end - pairs.probes.meanSkipped(size), depth);
  }

  private double keys(SizeCensus side, int[] ends, int further) {
    return Arrays.stream(side.sizes)
        .mapToDouble(size -> side.total(size, ends[size], it -> keys(ends[size] - it, further)))
        .sum();
  }

  private double keys(double symbols, int further) {
    return (further == 0 ? Math.max(0, symbols) : Parts.choose(symbols, further + 1))
        / Math.pow(parts, further + 1);
  }

  private final class Scheme implements KeyScheme {
    private final int anchor;
    private final long rows;

    Scheme(int anchor, long rows) {
      this.anchor = anchor;
      this.rows = rows;
    }

    @Override
    public SizePairs pairs() {
      return pairs;
    }

    @Override
    public int keyLength() {
      return depth;
    }

    @Override
    public int sharedSymbols() {
      return depth + 1;
    }

    @Override
    public int parts() {
      return parts;
    }

    @Override
    public int spare() {
      return mostCounted - 1;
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
    public Lister probes(PackedRows side, byte[] wanted) {
      return lister(side, wanted, probeEnds);
    }

    @Override
    public Lister held(PackedRows side, byte[] wanted) {
      return lister(side, wanted, heldEnds);
    }

    /** Only the first entries are known: on average, half of a part follows its anchor. */
    @Override
    public Work work() {
      return new Work(rows * (AnchorPlan.SYMBOLS / 2.0 / parts), 0, 0, 0, 1);
    }

    private Lister lister(PackedRows side, byte[] wanted, int[] ends) {
      char[] codes = side.chars;
      return (row, into, from) -> {
        int start = side.start(row);
        int footer = side.footer(start);
        int size = PackedRows.size(codes, footer);
        int skipped = PackedRows.skipped(codes, footer);
        int end = Math.min(PackedRows.symbols(codes, footer), ends[size] - skipped);
        if (end <= depth) {
          return from;
        }
        int first = Long.numberOfTrailingZeros(Symbols.positionsOf(anchor, codes, start));
        long positions = following(codes, start, first, parts, end);
        int at = from;
        for (int left = Long.bitCount(positions); left >= depth; positions &= positions - 1) {
          int position = Long.numberOfTrailingZeros(positions);
          int symbol = Symbols.ofCode(codes[start + position]);
          int skips = skipped + (depth == 1 ? Math.max(0, position - spare()) : 0);
          into[at] = KeyEntry.at(KeyEntry.of(row, size, skips), symbol, position, --left);
          at += wanted[symbol];
        }
        return at;
      };
    }
  }
}
