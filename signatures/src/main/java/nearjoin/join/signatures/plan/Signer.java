package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.TokenSet;
import org.jspecify.annotations.Nullable;

/** Finds a record's cells and makes its signatures. Each thread needs its own. */
public final class Signer {
  private final Plan plan;
  private final RankOrder order;
  private final MovedWords moved;
  private final LengthRule.Meter meter;

  /** The record that {@link #entries} is for. Callers ask several things about one in a row. */
  private @Nullable TokenSet current;

  private int[] entries = new int[0];
  private char[] coarseRanks = new char[0];
  private char[] ranks = new char[0];
  private char[] signature = new char[0];

  /**
   * By rank beyond the local area: a bit if the record has it, and how often. Zero between calls.
   */
  private final long[] present;

  private final int[] copies;
  private final IntArrayList movable = new IntArrayList();

  Signer(Plan plan, MovedWords moved) {
    this.plan = plan;
    this.moved = moved;
    order = plan.order();
    meter = plan.lengths().meter();
    copies = new int[order.ranks() - order.localRanks()];
    present = new long[Math.ceilDiv(copies.length, Long.SIZE)];
  }

  /** A bit for each cell that the record goes to. The record must have a token. */
  public long cellsOf(TokenSet tokens) {
    if (plan.cells() == 1) {
      return 1;
    }
    lookUp(tokens);
    return plan.tree().cellsOf(tokens, entries, plan.settings().threshold());
  }

  /** Adds the record's signature of a step to {@code out}. All cells have the same order. */
  public void sign(TokenSet tokens, int step, SignatureList out) {
    int size = tokens.size();
    rank(tokens, step);
    if (step == plan.steps() - 1) {
      Arrays.sort(ranks, 0, size);
      out.add(size, ranks, 0, size);
    } else {
      out.add(size, signature, 0, sortSignature(size, step));
    }
  }

  /** No amendment changes the record's signatures unless it moves one of these words. */
  public int[] movableWords(TokenSet tokens) {
    lookUp(tokens);
    return movable.toArray();
  }

  /** The tokens that have the same rank as one at these positions of the record's signature. */
  public BitSet tokensOfRanksAt(TokenSet tokens, int step, int[] positions) {
    BitSet found = new BitSet();
    if (positions.length == 0) {
      return found;
    } else if (positions[positions.length - 1] >= tokens.size()) {
      throw ByteReader.malformed("a position beyond a record's tokens");
    }
    rank(tokens, step);
    char[] sorted = Arrays.copyOf(ranks, tokens.size());
    Arrays.sort(sorted);
    char[] wanted = new char[positions.length];
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = sorted[positions[i]];
    }
    for (int i = 0; i < sorted.length; i++) {
      found.set(i, Arrays.binarySearch(wanted, ranks[i]) >= 0);
    }
    return found;
  }

  /** Fills {@link #ranks}, in the order of the tokens. */
  private void rank(TokenSet tokens, int step) {
    lookUp(tokens);
    boolean isFine = step == plan.steps() - 1;
    for (int i = 0; i < tokens.size(); i++) {
      int coarse = coarseRanks[i];
      ranks[i] = (char) (isFine ? plan.fineRanks().of(coarse, tokens.hash(i)) : coarse);
    }
  }

  /**
   * Returns its length. Beyond the few local ranks it is a counting sort, which stops with the
   * signature.
   */
  private int sortSignature(int size, int step) {
    int locals = order.localRanks();
    int length = moveToFront(size, locals);
    for (int i = length; i < size; i++) {
      int rank = ranks[i] - locals;
      present[rank >>> 6] |= 1L << rank;
      copies[rank]++;
    }
    Arrays.sort(ranks, 0, length);
    meter.start(size, step);
    for (int i = 0; i < length; i++) {
      meter.add(ranks[i]);
    }
    int firstCounted = length;
    System.arraycopy(ranks, 0, signature, 0, length);
    for (int word = 0; word < present.length && !meter.isFull(); word++) {
      for (long bits = present[word]; bits != 0 && !meter.isFull(); bits &= bits - 1) {
        int rank = Long.SIZE * word + Long.bitCount(~bits & (bits - 1));
        for (int left = copies[rank]; left > 0; left--) {
          signature[length++] = (char) (locals + rank);
          meter.add(locals + rank);
        }
      }
    }
    Arrays.fill(present, 0);
    for (int i = firstCounted; i < size; i++) {
      copies[ranks[i] - locals] = 0;
    }
    return length;
  }

  private int moveToFront(int size, int limit) {
    int below = 0;
    for (int i = 0; i < size; i++) {
      // Always a swap and never a branch, which would often be guessed wrong.
      char rank = ranks[i];
      ranks[i] = ranks[below];
      ranks[below] = rank;
      below += (rank - limit) >>> (Integer.SIZE - 1);
    }
    return below;
  }

  @SuppressWarnings("ReferenceEquality")
  private void lookUp(TokenSet tokens) {
    if (tokens == current) {
      return;
    }
    current = tokens;
    if (entries.length < tokens.size()) {
      entries = new int[2 * tokens.size()];
      coarseRanks = new char[entries.length];
      ranks = new char[entries.length];
      signature = new char[entries.length];
    }
    movable.elementsCount = 0;
    ListedTokens listed = order.listed();
    for (int i = 0; i < tokens.size(); i++) {
      entries[i] = listed.entryOf(tokens.hash(i));
      int rank = order.rank(tokens, i, entries[i]);
      if (order.isMovable(rank)) {
        int word = MovedWords.wordOf(tokens.hash(i));
        movable.add(word);
        rank = moved.contains(word) ? order.movedRank(word) : rank;
      }
      coarseRanks[i] = (char) rank;
    }
  }
}
