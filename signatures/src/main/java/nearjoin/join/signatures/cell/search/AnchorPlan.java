package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.AnchorKeys.MOST_DEPTH;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says in which <em>piles</em> an {@link AnchorJoin} needs a row. There is one for each symbol,
 * with the rows that have it as an anchor of {@link AnchorKeys}. The others each have the rows with
 * some local ranks. Any two rows in doubt share a local rank or a key, and so a pile.
 */
final class AnchorPlan {
  /** So many of a row's symbols are used. */
  static final int SYMBOLS = PackedRows.NARROW - PackedRows.FOOTER;

  private static final int LOCAL_PILES = 1 << 8;
  static final int PILES = Symbols.COUNT + LOCAL_PILES;

  private static final int MOST_PARTS = 7;
  private static final int DEPTHS = MOST_DEPTH + 1;

  /** That a stranger has a given symbol, under the plan of a large registry. */
  private static final double CHANCE = 1 / 40.0;

  private final int parts;
  private final List<List<AnchorKeys>> keysByPart = new ArrayList<>();
  private double nanos;

  private AnchorPlan(SizePairs pairs, int parts) {
    this.parts = parts;
    for (int part = 0; part < parts; part++) {
      List<AnchorKeys> keys = new ArrayList<>();
      for (int depth = 0; depth < DEPTHS; depth++) {
        keys.add(new AnchorKeys(pairs, part, parts, depth));
        nanos += keys.getLast().nanos(CHANCE);
      }
      keysByPart.add(keys);
    }
  }

  static AnchorPlan of(SizePairs pairs, long rows, Tuning tuning) {
    return IntStream.rangeClosed(1, MOST_PARTS)
        // Tests should see every number of parts.
        .filter(parts -> !tuning.eager() || parts == 1 + rows % MOST_PARTS)
        .mapToObj(parts -> new AnchorPlan(pairs, parts))
        .min(Comparator.comparingDouble(plan -> plan.nanos))
        .orElseThrow();
  }

  static boolean isLocal(int pile) {
    return pile >= Symbols.COUNT;
  }

  static int pileOfLocal(int rank) {
    return Symbols.COUNT + (rank & (LOCAL_PILES - 1));
  }

  List<AnchorKeys> keysUnder(int anchor) {
    return keysByPart.get(Symbols.part(Symbols.code(anchor), parts));
  }

  /** Finds the piles of rows. Thread-safe. */
  final class Router {
    /** Takes a row's entry for one of its piles. */
    interface Taker {
      void take(int pile, long entry);
    }

    /** By size, part and depth: see {@link AnchorKeys#end}. */
    private final int[] ends = new int[SizeCensus.SIZES * parts * DEPTHS];

    Router(SizeCensus side) {
      for (int size : side.sizes) {
        for (int part = 0; part < parts; part++) {
          for (int depth = 0; depth < DEPTHS; depth++) {
            ends[(size * parts + part) * DEPTHS + depth] =
                keysByPart.get(part).get(depth).end(size);
          }
        }
      }
    }

    /**
     * No row is given twice for one pile.
     *
     * @param wanted for each pile, 1 if it is wanted, or else 0
     */
    void route(Rows rows, byte[] wanted, Taker taker) {
      char[] codes = new char[Symbols.LINE];
      int[] lastRows = new int[PILES];
      char[] data = rows.data();
      for (int i = 0; i < rows.count(); i++) {
        int at = rows.address(i);
        int locals = Row.locals(data, at);
        for (int position = at; Integer.compareUnsigned(position, at + locals) < 0; position++) {
          int pile = pileOfLocal(data[position]);
          if (wanted[pile] != 0 && lastRows[pile] != at) {
            lastRows[pile] = at;
            taker.take(pile, rows.entry(i));
          }
        }
        int count = Math.min(SYMBOLS, Row.length(data, at) - locals);
        Symbols.encode(data, at + locals, count, Symbols.LINE, codes, 0);
        for (long rest = positionsAmong(wanted, codes) & AnchorKeys.before(count);
            rest != 0;
            rest &= rest - 1) {
          int position = Long.numberOfTrailingZeros(rest);
          int pile = Symbols.ofCode(codes[position]);
          if (lastRows[pile] != at
              && isAnchor(codes, position, count, Row.size(data, at), locals)) {
            lastRows[pile] = at;
            taker.take(pile, rows.entry(i));
          }
        }
      }
    }

    private static int positionsAmong(byte[] wanted, char[] codes) {
      int positions = 0;
      for (int position = 0; position < SYMBOLS; position++) {
        positions |= wanted[Symbols.ofCode(codes[position])] << position;
      }
      return positions;
    }

    private boolean isAnchor(char[] codes, int position, int count, int size, int locals) {
      long following = AnchorKeys.following(codes, 0, position, parts, count);
      int at = (size * parts + Symbols.part(codes[position], parts)) * DEPTHS;
      for (int depth = MOST_DEPTH; depth >= 0; depth--) {
        int end = ends[at + depth] - locals;
        if (position < end && Long.bitCount(following & AnchorKeys.before(end)) >= depth) {
          return true;
        }
      }
      return false;
    }
  }
}
