package nearjoin.trial;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.coding.RefinementCode;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.TokenSet;

/** Codes an office's first signatures as a run would, to see their size. For one thread. */
final class CodeSizes {
  /** A larger batch is hardly cheaper for each signature, and an office may have a small heap. */
  private static final int TOKENS_IN_THE_BATCH = 1_500_000;

  private static final int TOKENS_IN_LATER_STEPS = 60_000;

  private final Plan plan;
  private final Signer signer;
  private final SignatureList batch = new SignatureList();
  private final StepSignatures refined;
  private long tokensSeen;
  private long signatures;

  CodeSizes(Plan plan) {
    this.plan = plan;
    signer = plan.signer();
    refined = StepSignatures.none(plan);
  }

  void add(TokenSet tokens) {
    if (tokensSeen < TOKENS_IN_THE_BATCH) {
      signer.sign(tokens, 0, batch);
    }
    if (tokensSeen < TOKENS_IN_LATER_STEPS) {
      refined.sign(tokens, signer);
    }
    tokensSeen += tokens.size();
    signatures += Long.bitCount(signer.cellsOf(tokens));
  }

  /** One for each cell that a record goes to. */
  long signatures() {
    return signatures;
  }

  List<Long> bitsPerSignatureByStep() {
    return IntStream.range(0, plan.steps()).mapToObj(this::bitsPerSignature).toList();
  }

  private long bitsPerSignature(int step) {
    List<SignatureList> steps = refined.steps();
    return step == 0
        ? bitsEach(BatchCode.encode(plan, batch).bytes(), batch.count())
        : bitsEach(
            RefinementCode.encode(plan, step, steps.get(step - 1), steps.get(step)),
            refined.count());
  }

  private static long bitsEach(byte[] coded, int signatures) {
    return Math.round((double) Byte.SIZE * coded.length / Math.max(1, signatures));
  }
}
