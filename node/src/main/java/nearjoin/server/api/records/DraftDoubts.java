package nearjoin.server.api.records;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import nearjoin.join.CheckResult.Missing;
import nearjoin.join.RuleColumns;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.DraftReading;
import nearjoin.records.tokens.Rule;

/**
 * Why a draft may not have been read as it was meant. A field that the office does not know may be
 * a misnamed one, so it puts in doubt each rule that reads a field which the draft lacks.
 */
record DraftDoubts(List<String> unknownFields, List<Missing> missing) {
  private static final int MOST_NAMED = 10;

  /** {@code ofOffice} says whether the office has a field. */
  static DraftDoubts about(
      DraftReading draft, List<RuleColumns> rules, Predicate<String> ofOffice) {
    List<String> ofRules = rules.stream().flatMap(it -> it.all().stream()).toList();
    List<String> unknown =
        draft.fields().stream()
            .filter(name -> !Columns.isAmong(name, ofRules) && !ofOffice.test(name))
            .toList();
    List<Missing> missing = new ArrayList<>();
    draft.faults().forEach(fault -> missing.add(new Missing(Rule.NONE, null, null, fault)));
    if (unknown.isEmpty()) {
      return new DraftDoubts(unknown, missing);
    }
    for (RuleColumns rule : rules) {
      List<String> lacked = rule.lackedBy(draft.readings().getFirst(), draft.fields());
      // A rule may have other offices' names for a field too. A new office has none of its own.
      if (rule.all().stream().anyMatch(ofOffice)) {
        lacked = lacked.stream().filter(ofOffice).toList();
      }
      if (!lacked.isEmpty()) {
        missing.add(misnamed(rule.name(), unknown, lacked));
      }
    }
    if (missing.isEmpty() && !draft.lacked().isEmpty()) {
      missing.add(misnamed(Rule.NONE, unknown, draft.lacked()));
    }
    return new DraftDoubts(unknown, missing);
  }

  private static Missing misnamed(String rule, List<String> unknown, List<String> lacked) {
    return new Missing(
        rule,
        null,
        null,
        "The office has no field %s, and the record lacks %s. Rename the field, or leave it out."
            .formatted(quoted(unknown, " or "), quoted(lacked, " and ")));
  }

  private static String quoted(List<String> names, String between) {
    return "'" + String.join("'" + between + "'", names.stream().limit(MOST_NAMED).toList()) + "'";
  }
}
