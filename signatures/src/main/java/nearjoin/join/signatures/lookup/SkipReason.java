package nearjoin.join.signatures.lookup;

import java.util.List;
import java.util.function.UnaryOperator;
import nearjoin.join.RuleColumns;
import nearjoin.records.tokens.AgreedWords;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.Coverage;
import nearjoin.records.tokens.MatchSettings;

/** Says why a record has no token under a rule, by naming the fields to look at. */
final class SkipReason {
  private SkipReason() {}

  static String of(RuleColumns columns, byte[] record) {
    MatchSettings rule = columns.rule();
    UnaryOperator<List<String>> inWords = names -> names.stream().map(columns::inWords).toList();
    Coverage coverage = rule.coverage();
    if (coverage == null || rule.covers(record)) {
      return rule.fields().isEmpty()
          ? "The record has no word."
          : "The record has no word in " + String.join(" or ", inWords.apply(rule.fields())) + ".";
    }
    if (rule.withSame(null).covers(record)) {
      List<List<String>> lacked =
          new AgreedWords(rule).lackedBy(record).stream().map(inWords).toList();
      return "The rule needs a real value in " + Agreement.inWords(lacked) + ".";
    }
    return "The rule selects records by "
        + String.join(" and ", inWords.apply(coverage.fields().distinct().sorted().toList()))
        + ", and leaves this one out.";
  }
}
