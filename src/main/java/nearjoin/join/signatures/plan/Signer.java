package nearjoin.join.signatures.plan;

import java.util.Arrays;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;

/** Finds a record's cells and makes its signatures. Each thread needs its own. */
public final class Signer {
  private final Threshold threshold;
  private final int cells;

  Signer(Plan plan) {
    threshold = plan.settings().threshold();
    cells = plan.cells();
  }

  /** A bit for each cell that the record goes to. The record must have a token. */
  public long cellsOf(TokenSet tokens) {
    long reach = (long) tokens.size() * (threshold.q() - threshold.p());
    long mask = 0;
    for (int cell = 0; cell < cells - 1; cell++) {
      long score = 0;
      for (int i = 0; i < tokens.size(); i++) {
        score += 2 * (tokens.hash(i) >>> cell & 1) - 1;
      }
      score *= threshold.q() + threshold.p();
      mask |= score <= reach ? 1L << cell : 0;
      if (-score > reach) {
        return mask;
      }
    }
    return mask | 1L << (cells - 1);
  }

  public void sign(TokenSet tokens, int cell, int step, SignatureList out) {
    int size = tokens.size();
    char[] ranks = new char[size];
    for (int i = 0; i < size; i++) {
      ranks[i] = (char) (tokens.hash(i) >>> (step < 2 ? 52 : 48));
    }
    Arrays.sort(ranks);
    int prefix = (int) ((long) size * (threshold.q() - threshold.p()) / threshold.q()) + 1;
    int length = step == 0 ? Math.min(size, prefix + 6) : size;
    while (length < size && ranks[length] == ranks[length - 1]) {
      length++;
    }
    out.add(size, ranks, 0, length);
  }
}
