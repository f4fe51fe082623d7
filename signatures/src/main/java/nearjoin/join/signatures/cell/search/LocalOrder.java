package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.BitSet;
import java.util.List;
import nearjoin.join.signatures.cell.storage.Chunk;
import nearjoin.join.signatures.cell.storage.ChunkReader;

/**
 * Moves the local ranks that many offices share after all to the end of the local area, where the
 * search takes them for ordinary ranks. Each would otherwise cost a large join of its own.
 *
 * <p>Signatures that go beyond the local area list all of it, so its order does not change their
 * distance. Any other row is left out, and must be searched in the plan's order.
 */
final class LocalOrder {
  /** Of the rows, outside the office that has the rank most often. */
  private static final double SHARED = 0.004;

  private static final int SAMPLE_CHUNKS = 1 << 11;
  private static final int ROWS_PER_SAMPLED = 16;

  private final char[] newRanks;
  private final int stillLocal;
  private final BitSet leftOut = new BitSet();

  private LocalOrder(int localRanks, BitSet shared) {
    newRanks = new char[localRanks];
    stillLocal = localRanks - shared.cardinality();
    for (int rank = 0, early = 0, late = stillLocal; rank < localRanks; rank++) {
      newRanks[rank] = (char) (shared.get(rank) ? late++ : early++);
    }
  }

  static LocalOrder unchanged(int localRanks) {
    return new LocalOrder(localRanks, new BitSet());
  }

  static LocalOrder of(List<Chunk> chunks, int localRanks) {
    LongIntHashMap byOffice = new LongIntHashMap();
    ChunkReader reader = new ChunkReader();
    int rows = 0;
    for (int i = 0; i < chunks.size(); i += Math.ceilDiv(chunks.size(), SAMPLE_CHUNKS)) {
      rows += sample(chunks.get(i), reader, localRanks, byOffice);
    }
    int[] all = new int[localRanks];
    int[] atHome = new int[localRanks];
    for (LongIntCursor count : byOffice) {
      int rank = (char) count.key;
      all[rank] += count.value;
      atHome[rank] = Math.max(atHome[rank], count.value);
    }
    BitSet shared = new BitSet();
    for (int rank = 0; rank < localRanks; rank++) {
      shared.set(rank, all[rank] - atHome[rank] > SHARED * rows);
    }
    return new LocalOrder(localRanks, shared);
  }

  /** The ranks below this one are local in this order. */
  int localRanks() {
    return stillLocal;
  }

  /** Puts a row in this order, or returns false if it is left out. Thread-safe. */
  boolean apply(char[] data, int at) {
    if (stillLocal == newRanks.length) {
      return true;
    } else if (Row.lastRank(data, at) < newRanks.length) {
      synchronized (leftOut) {
        leftOut.set(Row.number(data, at));
      }
      return false;
    }
    for (int i = at; data[i] < newRanks.length; i++) {
      char rank = newRanks[data[i]];
      int place = i;
      for (; place > at && data[place - 1] > rank; place--) {
        data[place] = data[place - 1];
      }
      data[place] = rank;
    }
    return true;
  }

  /** The rows' numbers, once all have been read. */
  BitSet leftOut() {
    return leftOut;
  }

  /** Returns how many rows it has counted. */
  private static int sample(
      Chunk chunk, ChunkReader reader, int localRanks, LongIntHashMap byOffice) {
    char[] ranks = new char[chunk.ranks()];
    reader.seek(List.of(chunk), 0);
    for (int row = 0; row < chunk.rows(); row++) {
      reader.nextRow();
      if (row % ROWS_PER_SAMPLED == 0) {
        reader.readRanks(ranks, 0);
        for (int i = 0; i < reader.length() && ranks[i] < localRanks; i++) {
          byOffice.addTo((long) chunk.office() << Character.SIZE | ranks[i], 1);
        }
      } else {
        reader.skipRanks();
      }
    }
    return Math.ceilDiv(chunk.rows(), ROWS_PER_SAMPLED);
  }
}
