package nearjoin.verdicts.model;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.RuleTimeline.Period;
import nearjoin.cluster.log.RuleTimeline.Terms;
import nearjoin.results.NumberColumn;

/** The rules that each run has had, and the losses that offices have accepted. */
public record Timeline(List<Period> periods, List<AcceptedLoss> losses) {
  /** Empty also for a run that is older than all that are remembered. */
  public Optional<Terms> termsOf(String rule, long run) {
    return rulesOf(run).stream().filter(it -> it.name().equals(rule)).findAny();
  }

  public boolean hasHadSeveralRules() {
    return periods.stream().anyMatch(it -> it.rules().size() > 1);
  }

  /**
   * Whether the author of a judgement was shown an earlier one. Up to 0.6.0, each rule had its own
   * verdicts, and saw only those of the rules whose place it had taken.
   */
  boolean follows(VerdictEvent judgement, VerdictEvent earlier) {
    if (judgement.isForAllRules() || judgement.rule().equals(earlier.rule())) {
      return true;
    }
    List<Terms> before = rulesOf(earlier.runOnShow());
    List<Terms> after = rulesOf(judgement.runOnShow());
    Terms old = termsOf(earlier.rule(), earlier.runOnShow()).orElse(null);
    Terms own = termsOf(judgement.rule(), judgement.runOnShow()).orElse(null);
    if (old == null || own == null) {
      return true;
    } else if (hasName(before, own) || hasName(after, old)) {
      return false;
    }
    return likeness(old, own) >= Math.max(likest(old, after, before), likest(own, before, after));
  }

  /** The last write that two incarnations of an office have in common. */
  public long lastShared(String office, int one, int other) {
    int from = Math.min(one, other);
    int to = Math.max(one, other);
    if (from == to) {
      return Long.MAX_VALUE;
    }
    LongSummaryStatistics surviving =
        losses.stream()
            .filter(it -> it.office().equals(office))
            .filter(it -> it.incarnation() > from && it.incarnation() <= to)
            .mapToLong(AcceptedLoss::survivingSequence)
            .summaryStatistics();
    return surviving.getCount() == to - from ? surviving.getMin() : 0;
  }

  private List<Terms> rulesOf(long run) {
    int next = NumberColumn.firstAtLeast(run + 1, periods.size(), at -> periods.get(at).firstRun());
    return next == 0 ? List.of() : periods.get(next - 1).rules();
  }

  /** Among the rules of one run that another lacks. */
  private static int likest(Terms rule, List<Terms> among, List<Terms> lackedBy) {
    return among.stream()
        .filter(it -> !hasName(lackedBy, it))
        .mapToInt(it -> likeness(it, rule))
        .max()
        .orElse(0);
  }

  private static int likeness(Terms one, Terms other) {
    if (one.others() != other.others()) {
      return 0;
    }
    return one.threshold().equals(other.threshold()) ? 2 : 1;
  }

  private static boolean hasName(List<Terms> rules, Terms rule) {
    return rules.stream().anyMatch(it -> it.name().equals(rule.name()));
  }
}
