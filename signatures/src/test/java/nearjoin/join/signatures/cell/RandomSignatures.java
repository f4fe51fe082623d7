package nearjoin.join.signatures.cell;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/** Signatures of one randomly shaped cell, with many pairs just inside and just outside doubt. */
final class RandomSignatures {
  private final SplittableRandom random;
  private final Threshold threshold;
  private int leastSize;
  private int mostSize;
  private int ranks;
  private int rankStep;
  private int extra;
  private final boolean variesExtra;
  private int copiesPercent;
  private int passagePercent;
  private final List<Integer> passage = new ArrayList<>();
  private final List<List<Integer>> clauses = new ArrayList<>();
  private double endRankPerToken;
  private final List<List<Integer>> records = new ArrayList<>();

  RandomSignatures(SplittableRandom random, Threshold threshold) {
    this.random = random;
    this.threshold = threshold;
    leastSize = oneOf(1, 1, 4, 12, 30, 60);
    mostSize = leastSize + oneOf(0, 3, 10, 30, 100);
    ranks = Math.max(3, mostSize * oneOf(1, 4, 16, 64) / oneOf(1, 1, 4));
    rankStep = oneOf(1, 1, 65_535 / ranks);
    extra = oneOf(-2, 0, 2, 6, 6, 6, 24, 1000);
    variesExtra = random.nextInt(4) == 0;
    copiesPercent = oneOf(5, 30, 60);
    passagePercent = oneOf(0, 0, 20, 70, 100);
    for (int left = random.nextInt(leastSize); left > 0; left--) {
      passage.add(random.nextInt(ranks / 3));
    }
  }

  /** Shaped like land records, so that few pairs are in doubt. */
  static RandomSignatures ofStrangers(SplittableRandom random, Threshold threshold) {
    RandomSignatures source = new RandomSignatures(random, threshold);
    source.leastSize = source.oneOf(25, 40, 70);
    source.mostSize = source.leastSize + source.oneOf(4, 20, 50);
    source.ranks = source.mostSize * source.oneOf(6, 12, 24);
    source.rankStep = 1;
    source.extra = source.oneOf(2, 3, 3, 6);
    source.copiesPercent = source.oneOf(10, 40);
    source.passagePercent = source.oneOf(0, 0, 2);
    return source;
  }

  /**
   * Most have one of a few clauses among their first ranks. As in a later step, each signature goes
   * on to a rank that depends on its size.
   */
  static RandomSignatures ofCrowds(SplittableRandom random, Threshold threshold) {
    RandomSignatures source = ofStrangers(random, threshold);
    source.leastSize += 20;
    source.mostSize += 20;
    source.endRankPerToken = source.oneOf(0, 3, 4, 6) / 10.0 * source.ranks / source.mostSize;
    for (int left = source.oneOf(1, 1, 2, 5); left > 0; left--) {
      source.clauses.add(
          random.ints(source.oneOf(6, 12, 20), 0, source.ranks / 4).boxed().toList());
    }
    return source;
  }

  /** Any number is right, since it affects only the speed. */
  int localRanks() {
    return ranks * rankStep * oneOf(0, 1, 2, 8) / 16;
  }

  SignatureList next(int count) {
    SignatureList signatures = new SignatureList();
    for (int i = 0; i < count; i++) {
      List<Integer> record =
          !records.isEmpty() && random.nextInt(100) < copiesPercent ? nearCopy() : original();
      record.sort(null);
      records.add(record);
      sign(record, signatures);
    }
    return signatures;
  }

  private List<Integer> original() {
    List<Integer> record = new ArrayList<>();
    if (random.nextInt(100) < passagePercent) {
      record.addAll(passage);
    }
    if (!clauses.isEmpty() && random.nextInt(5) > 0) {
      record.addAll(clauses.get(random.nextInt(clauses.size())));
    }
    for (int size = random.nextInt(leastSize, mostSize + 1); record.size() < size; ) {
      record.add(random.nextInt(ranks));
    }
    return record;
  }

  /** The edits are among the first ranks, where they use up the skips that a search may allow. */
  private List<Integer> nearCopy() {
    List<Integer> record = new ArrayList<>(records.get(random.nextInt(records.size())));
    int reach = record.size() * (threshold.q() - threshold.p()) / threshold.q() + 2;
    int edits = random.nextInt(reach + 1);
    int insertsPercent = oneOf(0, 50, 50, 100);
    for (int i = 0; i < edits; i++) {
      int position = random.nextInt(Math.min(record.size(), oneOf(1, reach, 2 * reach)));
      if (random.nextInt(100) < insertsPercent) {
        record.add(random.nextInt(record.get(position) + 1));
      } else if (record.size() > 1) {
        record.remove(/* index */ position);
      }
    }
    return record;
  }

  private void sign(List<Integer> record, SignatureList into) {
    int size = record.size();
    int prefix = size - Math.ceilDiv(size * threshold.p(), threshold.q()) + 1;
    int length = Math.clamp(prefix + extra + (variesExtra ? random.nextInt(-3, 4) : 0), 1, size);
    while (length < size
        && record.get(length) <= Math.max(record.get(length - 1), endRankPerToken * size)) {
      length++;
    }
    char[] first = new char[length];
    for (int i = 0; i < length; i++) {
      first[i] = (char) (record.get(i) * rankStep);
    }
    into.add(size, first, 0, length);
  }

  private int oneOf(int... values) {
    return values[random.nextInt(values.length)];
  }
}
