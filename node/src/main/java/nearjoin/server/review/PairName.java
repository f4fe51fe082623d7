package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import nearjoin.records.tokens.Rule;
import nearjoin.results.query.ResultRecords;

/**
 * Two records as a user names them, in either order.
 *
 * @param rule {@link Rule#NONE} if the user names none
 */
public record PairName(
    String officeA,
    String idA,
    String officeB,
    String idB,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule) {
  PairName underAnyRule() {
    return new PairName(officeA, idA, officeB, idB, Rule.NONE);
  }

  static PairName of(ResultRecords records, int a, int b) {
    return new PairName(
        records.office(a), records.id(a), records.office(b), records.id(b), records.rule(a));
  }
}
