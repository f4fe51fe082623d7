package nearjoin.history;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The verdicts of <em>distinct</em> that were sent, at most one for two records. Thread-safe. */
final class Separations {
  /** A verdict on a pair of one run, under one rule. It is given and withdrawn as a link is. */
  record Verdict(long run, String rule, Links.Life life) {}

  final Map<Links.Ends, Verdict> verdicts = new ConcurrentHashMap<>();

  /** A verdict that was given in time, on the same words. */
  boolean perhapsParts(Links.Ends ends, RightRuns.Run run, RightRuns runs) {
    Verdict verdict = verdicts.get(ends);
    return verdict != null
        && verdict.life().isPerhapsIn(run)
        && agree(ends, runs.complete.get(verdict.run()), run, it -> Set.copyOf(it.tokens()));
  }

  /**
   * A verdict on a rewritten record is pending while its office is silent, so only the last run,
   * which met no fault, must follow it. What a change of rules does is left to VerdictModelTest.
   */
  boolean surelyParts(Links.Ends ends, RightRuns.Run run, RightRuns runs) {
    if (!perhapsParts(ends, run, runs)) {
      return false;
    }
    Verdict verdict = verdicts.get(ends);
    RightRuns.Run judged = runs.complete.get(verdict.run());
    Function<Edit, Object> compared =
        run.number() == runs.complete.lastKey()
            ? it -> Set.copyOf(ModelRule.tokens(verdict.rule(), it))
            : it -> it;
    Pair pair = new Pair(ends.first(), ends.second(), 0, 0, verdict.rule());
    return verdict.life().isSurelyIn(run)
        && agree(ends, judged, run, compared)
        && runs.complete.subMap(judged.number(), run.number()).values().stream()
            .allMatch(it -> it.rules().equals(run.rules()))
        && run.pairs().stream().map(Pair::withoutScore).anyMatch(pair::equals);
  }

  private static boolean agree(
      Links.Ends ends, RightRuns.Run one, RightRuns.Run other, Function<Edit, Object> view) {
    return ends.areIn(other.records().keySet())
        && Stream.of(ends.first(), ends.second())
            .allMatch(
                it ->
                    view.apply(one.records().get(it)).equals(view.apply(other.records().get(it))));
  }
}
