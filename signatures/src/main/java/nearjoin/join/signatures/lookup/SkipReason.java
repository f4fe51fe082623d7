package nearjoin.join.signatures.lookup;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.records.tokens.AgreedWords;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.Coverage;
import nearjoin.records.tokens.MatchSettings;

/** Says why a record has no token under a rule, by naming the fields to look at. */
final class SkipReason {
  private SkipReason() {}

  static String of(MatchSettings rule, byte[] record) {
    Coverage coverage = rule.coverage();
    if (coverage == null || rule.covers(record)) {
      return rule.fields().isEmpty()
          ? "The record has no word."
          : "The record has no word in " + String.join(" or ", rule.fields()) + ".";
    }
    if (rule.withSame(null).covers(record)) {
      List<List<String>> lacked = new AgreedWords(rule).lackedBy(record);
      return "The rule needs a real value in " + Agreement.inWords(lacked) + ".";
    }
    Set<String> fields = new TreeSet<>(coverage.where().keySet());
    fields.addAll(coverage.except().keySet());
    return "The rule selects records by "
        + String.join(" and ", fields)
        + ", and leaves this one out.";
  }
}
