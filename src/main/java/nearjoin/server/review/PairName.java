package nearjoin.server.review;

import nearjoin.results.query.ResultRecords;

/** Two records as a user names them, in either order. */
public record PairName(String officeA, String idA, String officeB, String idB) {
  static PairName of(ResultRecords records, int a, int b) {
    return new PairName(records.office(a), records.id(a), records.office(b), records.id(b));
  }
}
