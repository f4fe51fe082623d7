package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonValue;

/** Why a run lacks a pair that its base run had. */
public enum WhyGone {
  CORRECTED("a record was corrected"),
  DELETED("a record was deleted"),
  CORRECTED_OR_DELETED("a record was corrected or deleted; its office cannot say which now"),
  COLUMN_LOST("a record has lost a column that the rules read"),
  RULE_CHANGED("their rule was changed or removed"),
  SETTINGS_CHANGED("the settings changed"),
  OFFICE_RETIRED("an office has retired"),
  RECORDS_LOST("an office lost records");

  private final String clause;

  WhyGone(String clause) {
    this.clause = clause;
  }

  String clause() {
    return clause;
  }

  @JsonValue
  String label() {
    return Export.label(this);
  }
}
