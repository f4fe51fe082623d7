package nearjoin.join.signatures.coding;

import java.util.Arrays;
import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * The longer or finer signatures of crowded records, given those of the step before. For each
 * record, it codes whether it is like the one before, the coarse ranks that its signature gains,
 * and in the last step the fine rank of every token.
 *
 * <p>Keep the records in the order in which their batches decoded, where look-alikes are together.
 */
public final class RefinementCode {
  private final Coder coder;
  private final Plan plan;
  private final int step;
  private final Alphabet alphabet;
  private final SignatureModel model;
  private final FineModel fineModel;
  private final BitModel following = new BitModel(4);
  private final Symbols coded = new Symbols();
  private final Symbols truth = new Symbols();
  private int followed;

  private RefinementCode(Coder coder, Plan plan, int step) {
    this.coder = coder;
    this.plan = plan;
    this.step = step;
    alphabet = Alphabet.withOneLocal(plan.order());
    model = new SignatureModel(alphabet, plan.lengths());
    fineModel = new FineModel(plan);
  }

  public static byte[] encode(Plan plan, int step, SignatureList known, SignatureList finer) {
    RangeEncoder out = new RangeEncoder();
    RefinementCode code = new RefinementCode(new Coder.Writer(out), plan, step);
    SignatureList coarse = code.isFine() ? coarsen(plan, finer) : finer;
    Likeness likeness = new Likeness(coarse);
    for (int i = 0; i < known.count(); i++) {
      code.truth.load(coarse, i, code.alphabet);
      char[] ranks = Arrays.copyOfRange(finer.ranks(), finer.start(i), finer.start(i + 1));
      boolean follows = i > 0 && likeness.bitsSaved(i - 1, i, known.length(i)) > 0;
      if (!Arrays.equals(code.code(known, i, ranks, follows), ranks)) {
        throw new IllegalArgumentException("A signature does not continue the known one.");
      }
    }
    return out.finish();
  }

  public static SignatureList decode(Plan plan, int step, SignatureList known, byte[] bytes) {
    RefinementCode code = new RefinementCode(new Coder.Reader(new RangeDecoder(bytes)), plan, step);
    SignatureList finer = new SignatureList();
    for (int i = 0; i < known.count(); i++) {
      char[] ranks = code.code(known, i, new char[known.size(i)], false);
      finer.add(known.size(i), ranks, 0, ranks.length);
    }
    return finer;
  }

  private char[] code(SignatureList known, int index, char[] trueRanks, boolean truthFollows) {
    boolean follows = coder.bit(following, followed & 3, truthFollows);
    followed = followed << 1 | (follows ? 1 : 0);
    coded.load(known, index, alphabet);
    model.code(coder, coded, truth, step, follows);
    char[] ranks = new char[coded.length()];
    for (int at = 0; at < ranks.length; at++) {
      ranks[at] =
          (char) (at < known.length(index) ? known.rank(index, at) : alphabet.rank(coded.get(at)));
    }
    if (isFine()) {
      fineModel.code(coder, ranks, trueRanks, follows);
    }
    return ranks;
  }

  private boolean isFine() {
    return step == plan.steps() - 1;
  }

  private static SignatureList coarsen(Plan plan, SignatureList fine) {
    SignatureList coarse = new SignatureList();
    for (int i = 0; i < fine.count(); i++) {
      char[] ranks = new char[fine.length(i)];
      for (int at = 0; at < ranks.length; at++) {
        ranks[at] = (char) plan.fineRanks().coarse(fine.rank(i, at));
      }
      coarse.add(fine.size(i), ranks, 0, ranks.length);
    }
    return coarse;
  }
}
