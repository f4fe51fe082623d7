package nearjoin.join.postings;

import java.util.Set;
import java.util.TreeSet;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.postings.messages.OfficePlan;

/**
 * Which pass of a run is under way. A new one starts when an office has lost its index, a night's
 * completeness check fails, or the last cutoffs call for another kind of pass than the head
 * start's.
 *
 * @param basis what it was planned from: the {@link #cutoffs}, or a head start's {@link
 *     #kindOfPass}
 * @param mismatch what the completeness check of this run's night found; empty if nothing
 */
record Epoch(int number, long basis, Set<String> lostState, String mismatch) {
  static long cutoffs(RunInput input) {
    ByteWriter out = new ByteWriter();
    input.cutoffs().forEach((name, cutoff) -> new OfficePlan(name, cutoff, true, 0).write(out));
    return Hashes.digest(out.toBytes());
  }

  /** Passes of one kind give an office the same order and the same index, whoever else is there. */
  static long kindOfPass(RunInput input) {
    PassPlan plan = PassPlan.of(input, 0, Set.of());
    return Hashes.digest(
        plan.generation().write(new ByteWriter()).flag(plan.night() == null).toBytes());
  }

  PassPlan plan(RunInput input) {
    PassPlan plan = PassPlan.of(input, number, lostState);
    return mismatch.isEmpty()
        ? plan
        : plan.anew(input, number, "a pass on saved state did not balance. " + mismatch);
  }

  Epoch losing(Set<String> offices) {
    Set<String> lost = new TreeSet<>(lostState);
    lost.addAll(offices);
    return new Epoch(number + 1, basis, lost, mismatch);
  }

  Epoch unbalanced(String finding) {
    return new Epoch(number + 1, basis, lostState, finding);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().number(number).fixed(basis, Long.BYTES);
    return out.list(lostState, out::text).text(mismatch).toBytes();
  }

  static Epoch read(ByteReader in) {
    return new Epoch(
        in.smallNumber(), in.fixed(Long.BYTES), Set.copyOf(in.list(in::text)), in.text());
  }
}
