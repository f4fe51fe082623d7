package nearjoin.join.signatures.plan;

import java.util.Arrays;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.TokenSet;
import org.jspecify.annotations.Nullable;

/** Finds a record's cells and makes its signatures. Each thread needs its own. */
public final class Signer {
  private final Plan plan;
  private final RankOrder order;
  private final LengthRule.Meter meter;

  /** The record that {@link #entries} is for. Callers ask several things about one in a row. */
  private @Nullable TokenSet current;

  private int[] entries = new int[0];
  private char[] ranks = new char[0];

  Signer(Plan plan) {
    this.plan = plan;
    order = plan.order();
    meter = plan.lengths().meter();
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
  public void sign(TokenSet tokens, int cell, int step, SignatureList out) {
    lookUp(tokens);
    int size = tokens.size();
    for (int i = 0; i < size; i++) {
      ranks[i] = (char) order.rank(tokens, i, entries[i]);
    }
    if (step == plan.steps() - 1) {
      for (int i = 0; i < size; i++) {
        ranks[i] = (char) plan.fineRanks().of(ranks[i], tokens.hash(i));
      }
      Arrays.sort(ranks, 0, size);
      out.add(size, ranks, 0, size);
    } else {
      out.add(size, ranks, 0, sortSignature(size, step));
    }
  }

  /** Returns its length. Most signatures end before the listed ranks, which then need no sort. */
  private int sortSignature(int size, int step) {
    int sorted = moveToFront(size, order.firstListedRank());
    Arrays.sort(ranks, 0, sorted);
    meter.start(size, step);
    for (int length = 0; length < size; length++) {
      if (length > 0 && ranks[length] != ranks[length - 1] && meter.isFull()) {
        return length;
      }
      if (length == sorted) {
        Arrays.sort(ranks, sorted, size);
      }
      meter.add(ranks[length]);
    }
    return size;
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
      ranks = new char[entries.length];
    }
    ListedTokens listed = order.listed();
    for (int i = 0; i < tokens.size(); i++) {
      entries[i] = listed.entryOf(tokens.hash(i));
    }
  }
}
