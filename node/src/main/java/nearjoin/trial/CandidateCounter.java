package nearjoin.trial;

import java.util.Arrays;
import java.util.List;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.TokenSet;

/** Counts the records that each step of the join cannot tell from each probe. For one thread. */
final class CandidateCounter {
  private final StepSignatures probes;
  private final Signer signer;
  private final PairFilter filter;
  private final SignatureList own = new SignatureList();
  private final long[][] counts;

  CandidateCounter(Plan plan, StepSignatures probes) {
    this.probes = probes;
    signer = plan.signer();
    filter = new PairFilter(plan.settings().threshold());
    counts = new long[plan.steps()][probes.count()];
  }

  void add(TokenSet tokens) {
    own.clear();
    for (int probe = 0; probe < probes.count(); probe++) {
      for (int step = 0; step < counts.length && passes(tokens, probe, step); step++) {
        counts[step][probe]++;
      }
    }
  }

  List<List<Long>> byStepAndProbe() {
    return Arrays.stream(counts).map(step -> Arrays.stream(step).boxed().toList()).toList();
  }

  private boolean passes(TokenSet tokens, int probe, int step) {
    if (own.count() == step) {
      signer.sign(tokens, step, own);
    }
    return filter.inDoubt(own, step, probes.steps().get(step), probe);
  }
}
