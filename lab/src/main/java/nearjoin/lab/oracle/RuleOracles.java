package nearjoin.lab.oracle;

import java.util.List;
import java.util.function.LongPredicate;
import nearjoin.records.tokens.MatchSettings;

/** The right pairs under all of a cluster's rules. */
public record RuleOracles(List<Oracle> oracles) implements PairSource {
  public static RuleOracles of(List<Batch> batches, MatchSettings settings) {
    return new RuleOracles(
        settings.byRule().stream().map(rule -> new Oracle(batches, rule)).toList());
  }

  /** Those that no rule covers included. */
  public int records() {
    return oracles.getFirst().records();
  }

  @Override
  public PairTally tally() {
    return PairTally.sum(oracles.stream().map(Oracle::tally).toList());
  }

  @Override
  public List<Pair> select(LongPredicate wanted) {
    return oracles.stream().flatMap(oracle -> oracle.select(wanted).stream()).toList();
  }
}
