package nearjoin.join.signatures.cell.search;

/** Sorts the rows that share a key's first symbols by the next, until the key is whole. */
final class KeyGroups {
  /** A slice of {@link KeyEntry entries}, in the order of their rows. */
  @SuppressWarnings("ArrayRecordComponent")
  record Side(long[] entries, int from, int to) {
    int count() {
      return to - from;
    }

    Side low() {
      return new Side(entries, from, (from + to) >>> 1);
    }

    Side high() {
      return new Side(entries, (from + to) >>> 1, to);
    }
  }

  /** The entries of symbol s lie from {@code starts[s]} to {@code starts[s + 1]}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Sorted(long[] entries, int[] starts) {
    boolean has(int symbol) {
      return starts[symbol] < starts[symbol + 1];
    }

    Side of(int symbol) {
      return new Side(entries, starts[symbol], starts[symbol + 1]);
    }
  }

  private static final int BATCH = 1 << 8;

  /** A thread has the entries of both sides, and those of one before they are sorted. */
  private static final int ENTRY_BYTES = 3 * Long.BYTES;

  private final KeyPass pass;
  private final KeyScheme scheme;
  private final byte[] parts;
  private final KeyScan scan;
  private final Workspace workspace;
  private final long mostEntries;
  private final long[] batch;

  KeyGroups(KeyPass pass, KeyScheme scheme, byte[] parts, KeyScan scan) {
    this.pass = pass;
    this.scheme = scheme;
    this.parts = parts;
    this.scan = scan;
    workspace = pass.workspace;
    batch = scan.spareRows();
    mostEntries = Math.clamp(workspace.threadBytes() / ENTRY_BYTES, BATCH, 1 << 26);
  }

  /**
   * @param length how many symbols of a key the rows share
   */
  void visit(Side probes, Side held, int length) {
    if (length == scheme.keyLength()) {
      scan.run(probes, held);
      return;
    }
    int later = scheme.keyLength() - length - 1;
    boolean isShared = probes.equals(held);
    long heldEntries = countNext(held, later);
    long probeEntries =
        isShared
            ? heldEntries
            : scheme.listsWholeKeys() ? probes.count() : countNext(probes, later);
    if (probeEntries > Math.max(mostEntries, heldEntries)) {
      visit(probes.low(), held, length);
      visit(probes.high(), held, length);
    } else if (heldEntries > mostEntries) {
      visit(before(probes, held.low()), held.low(), length);
      visit(probes, held.high(), length);
    } else if (probeEntries > 0) {
      Sorted ofHeld = sortByNext(pass.held, held, later, (int) heldEntries);
      Sorted ofProbes =
          isShared
              ? ofHeld
              : scheme.listsWholeKeys()
                  ? sort(probes)
                  : sortByNext(pass.probes, probes, later, (int) probeEntries);
      for (int symbol = 0; symbol < Symbols.COUNT; symbol++) {
        if (ofProbes.has(symbol) && ofHeld.has(symbol)) {
          visit(ofProbes.of(symbol), ofHeld.of(symbol), length + 1);
        }
      }
      workspace.giveBack(ofHeld.entries);
      if (!isShared) {
        workspace.giveBack(ofProbes.entries);
      }
    }
  }

  /** Within one side, a row probes only for those after it. */
  private Side before(Side probes, Side held) {
    if (!pass.pairs.self) {
      return probes;
    }
    int end = KeyEntry.row(held.entries[held.to - 1]) + 1;
    return new Side(
        probes.entries,
        probes.from,
        KeyEntry.firstOfRow(probes.entries, probes.from, probes.to, end));
  }

  /**
   * @param later how many more symbols must follow the next
   */
  private static long countNext(Side side, int later) {
    long count = 0;
    for (int i = side.from; i < side.to; i++) {
      count += KeyEntry.following(side.entries[i]) - later;
    }
    return count;
  }

  private Sorted sortByNext(PackedRows rows, Side side, int later, int count) {
    long[] next = workspace.borrow(count + PackedRows.MOST_SYMBOLS);
    for (int from = side.from, end = 0; from < side.to; from += BATCH) {
      int some = Math.min(BATCH, side.to - from);
      rows.gather(side.entries, from, some, batch);
      end = extend(side.entries, from, some, later, next, end);
    }
    Sorted sorted = sort(new Side(next, 0, count));
    workspace.giveBack(next);
    return sorted;
  }

  private int extend(long[] entries, int from, int count, int later, long[] next, int first) {
    long[] rows = batch;
    int stride = pass.held.stride;
    int at = first;
    for (int i = 0; i < count; i++) {
      long entry = entries[from + i];
      int position = KeyEntry.position(entry);
      int part = parts[Symbols.at(rows, i * stride, position)];
      int end = at + KeyEntry.following(entry) - later;
      while (at < end) {
        int symbol = Symbols.at(rows, i * stride, ++position);
        next[at] = KeyEntry.at(entry, symbol, position, end - at - 1 + later);
        at += ((parts[symbol] ^ part) - 1) >>> 31;
      }
    }
    return at;
  }

  private Sorted sort(Side side) {
    long[] entries = side.entries;
    int[] starts = new int[Symbols.COUNT + 2];
    for (int i = side.from; i < side.to; i++) {
      starts[KeyEntry.symbol(entries[i]) + 2]++;
    }
    Buckets.accumulate(starts);
    long[] sorted = workspace.borrow(side.count());
    for (int i = side.from; i < side.to; i++) {
      sorted[starts[KeyEntry.symbol(entries[i]) + 1]++] = entries[i];
    }
    return new Sorted(sorted, starts);
  }
}
