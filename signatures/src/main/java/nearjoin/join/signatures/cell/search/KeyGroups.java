package nearjoin.join.signatures.cell.search;

/** Sorts the rows that share a key's first symbols by the next, until the key is whole. */
final class KeyGroups implements AutoCloseable {
  private static final int BATCH = 1 << 8;

  /** A thread has the entries of both sides, and those of one before they are sorted. */
  private static final int ENTRY_BYTES = 3 * Long.BYTES;

  /** A key with so many held rows has hundreds of matrices. Tests should see its path too. */
  private static final int LARGE_ROWS = 1 << 16;

  private static final int EAGER_LARGE_ROWS = 16;

  private static final char[] NO_ROOM = {};

  /** A larger copy of rows would be in no cache. */
  private static final int MOST_COPY_BYTES = 1 << 23;

  private final KeyPass pass;
  private final KeyScheme scheme;

  private final KeyScan scan;
  private final Workspace workspace;
  private final long mostEntries;
  private final long[] batch = new long[BATCH];
  private final char[] heldCopies;
  private final char[] probeCopies;

  KeyGroups(KeyPass pass, KeyScan scan) {
    this.pass = pass;
    scheme = pass.scheme;
    this.scan = scan;
    workspace = pass.workspace;

    mostEntries = Math.clamp(workspace.threadBytes() / ENTRY_BYTES, BATCH, 1 << 26);
    int chars =
        (int)
                    Long.highestOneBit(
                        Math.clamp(workspace.threadBytes() / 4, Symbols.LINE, MOST_COPY_BYTES))
                / Character.BYTES
            - ArrayPool.SPARE;
    heldCopies = workspace.chars.borrow(chars);
    probeCopies = workspace.chars.borrow(scheme.listsWholeKeys() || pass.pairs.self ? 0 : chars);
  }

  @Override
  public void close() {
    workspace.chars.giveBack(heldCopies);
    workspace.chars.giveBack(probeCopies);
  }

  /**
   * @param length how many symbols of a key the rows share
   */
  void visit(KeyEntries probes, KeyEntries held, int length) {
    if (probes.count() == 0 || held.count() == 0) {
      return;
    }
    int group = pass.oversized.groupOfMany(probes, held);
    if (group != OversizedKeys.NO_GROUP) {
      KeyEntries.Split inGroup = pass.oversized.splitProbes(probes, group);
      visit(inGroup.without(), held, length);
      visit(inGroup.with(), pass.oversized.heldOutside(held, group), length);
    } else if (!searches(probes, held, length) && !pass.oversized.takes(probes, held)) {
      visit(probes, held, length);
    }
  }

  /** Returns false if that would take too many steps. */
  private boolean searches(KeyEntries probes, KeyEntries held, int length) {
    if (length >= scheme.keyLength()) {
      return scans(probes, held);
    }
    int later = scheme.keyLength() - length - 1;
    boolean isShared = probes.equals(held);
    long heldEntries = countNext(held, later);
    long probeEntries =
        isShared
            ? heldEntries
            : scheme.listsWholeKeys() ? probes.count() : countNext(probes, later);
    // Each piece of one side is sorted again for each piece of the other.
    long furtherPieces = heldEntries / mostEntries;
    double sorted = (double) probeEntries * furtherPieces;
    if (sorted > pass.oversized.mostSteps((double) probes.count() + held.count())) {
      return false;
    } else if (probeEntries > Math.max(mostEntries, heldEntries)) {
      visit(probes.low(), held, length);
      visit(probes.high(), held, length);
    } else if (heldEntries > mostEntries) {
      visitSome(probes, held.low(), length);
      visitSome(probes, held.high(), length);
    } else if (probeEntries > 0) {
      // Within one side, rows are compared by their numbers, which two copies would not keep.
      boolean mayCopy = later == 0 && (isShared || !pass.pairs.self);
      KeyEntries.Sorted ofHeld =
          sortByNext(held, later, (int) heldEntries, mayCopy ? heldCopies : NO_ROOM);
      KeyEntries.Sorted ofProbes =
          isShared
              ? ofHeld
              : scheme.listsWholeKeys()
                  ? probes.sort(KeyEntry.SECOND_SHIFT, workspace.longs.borrow(probes.count()))
                  : sortByNext(probes, later, (int) probeEntries, mayCopy ? probeCopies : NO_ROOM);
      for (int symbol = 0; symbol < Symbols.COUNT; symbol++) {
        if (ofProbes.count(symbol) > 0 && ofHeld.count(symbol) > 0) {
          visit(ofProbes.of(symbol), ofHeld.of(symbol), length + 1);
        }
      }
      workspace.longs.giveBack(ofHeld.entries());
      if (!isShared) {
        workspace.longs.giveBack(ofProbes.entries());
      }
    }
    return true;
  }

  private boolean scans(KeyEntries probes, KeyEntries held) {
    if (held.count() < (workspace.tuning.eager() ? EAGER_LARGE_ROWS : LARGE_ROWS)) {
      return scan.run(probes, held);
    }
    // Under a late key, most rows are only held. Every matrix would pass each of them over.
    KeyEntries useful =
        probes.filter(it -> KeyEntry.skips(it) <= pass.filter.mostSkips[KeyEntry.size(it)]);
    return useful.count() == 0
        || scan.run(2 * useful.count() < probes.count() ? useful : probes, held);
  }

  /** The same for a few of the held rows, which only the probes of some sizes can meet. */
  void visitSome(KeyEntries probes, KeyEntries held, int length) {
    long[] entries = probes.entries();
    long last = held.entries()[held.to() - 1];
    int leastSize = pass.filter.leastProbes[KeyEntry.size(held.entries()[held.from()])];
    int mostSize =
        pass.pairs.partners == SizePairs.Partners.ALL
            ? workspace.bounds.largestPartner(KeyEntry.size(last), 0)
            : KeyEntry.size(last);
    int from = KeyEntry.firstOfSize(entries, probes.from(), probes.to(), leastSize);
    // Within one side, a row probes only for those after it.
    int to =
        pass.pairs.self
            ? KeyEntry.firstOfRow(entries, from, probes.to(), KeyEntry.row(last) + 1)
            : KeyEntry.firstOfSize(
                entries, from, probes.to(), Math.min(mostSize, SizeCensus.SIZES) + 1);
    if (from < to) {
      visit(probes.slice(from, to), held, length);
    }
  }

  /**
   * @param later how many more symbols must follow the next
   */
  private static long countNext(KeyEntries side, int later) {
    long count = 0;
    for (int i = side.from(); i < side.to(); i++) {
      count += KeyEntry.following(side.entries()[i]) - later;
    }
    return count;
  }

  /**
   * @param room the rows are copied there if they fit, since each is then fetched several times
   */
  private KeyEntries.Sorted sortByNext(KeyEntries side, int later, int count, char[] room) {
    int stride = pass.held.stride;
    boolean copies = PackedRows.start(side.count(), stride) <= room.length;
    long[] next = workspace.longs.borrow(count);
    for (int from = side.from(), end = 0; from < side.to(); from += BATCH) {
      int some = Math.min(side.to() - from, BATCH);
      side.gather(from, from + some, stride, scan.spareRows());
      System.arraycopy(side.entries(), from, batch, 0, some);
      if (copies) {
        int first = from - side.from();
        System.arraycopy(
            MatrixMemory.ROWS,
            scan.spareRows(),
            room,
            PackedRows.start(first, stride),
            some * stride);
        for (int i = 0; i < some; i++) {
          batch[i] = KeyEntry.withRow(batch[i], first + i);
        }
      }
      end = extend(some, later, next, end);
    }
    KeyEntries.Sorted sorted =
        new KeyEntries(copies ? room : side.rows(), next, 0, count)
            .sort(KeyEntry.SYMBOL_SHIFT, workspace.longs.borrow(count));
    workspace.longs.giveBack(next);
    return sorted;
  }

  private int extend(int count, int later, long[] next, int first) {
    char[] rows = MatrixMemory.ROWS;
    long[] entries = batch;
    int stride = pass.held.stride;
    int parts = scheme.parts();
    int spare = later == 0 ? scheme.spare() : PackedRows.WIDE;
    int at = first;
    for (int i = 0, row = scan.spareRows(); i < count; i++, row += stride) {
      int start = row & MatrixMemory.ROW_MASK;
      long entry = entries[i];
      int part = Symbols.part(rows[start + KeyEntry.position(entry)], parts);
      long positions = Symbols.positionsIn(part, parts, rows, start);
      if (stride == PackedRows.WIDE) {
        positions |= Symbols.positionsIn(part, parts, rows, start + Symbols.LINE) << Symbols.LINE;
      }
      positions &= -2L << KeyEntry.position(entry);
      for (int left = KeyEntry.following(entry);
          Integer.compareUnsigned(left, later) > 0;
          positions &= positions - 1) {
        int position = Long.numberOfTrailingZeros(positions) & (PackedRows.WIDE - 1);
        long skipping = KeyEntry.withMoreSkips(entry, Math.max(0, position - spare));
        next[at++] =
            KeyEntry.at(skipping, Symbols.ofCode(rows[start + position]), position, --left);
      }
    }
    return at;
  }
}
