package nearjoin.join.signatures.plan;

import java.util.Map;

/** Carries the learner's questions to each office's {@link Sampler}. */
public interface SampleSource {
  /** One round of questions. Offices that are away are left out of the answer. */
  Map<String, byte[]> ask(Map<String, byte[]> questionByOffice) throws InterruptedException;
}
