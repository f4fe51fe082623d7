package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import nearjoin.results.query.ResultRecords;
import org.jspecify.annotations.Nullable;

/**
 * A record in a list.
 *
 * @param fresh whether it is new to the results since the base run
 * @param cluster 0 if the record is in no pair
 * @param rule under which it has that cluster and those partners
 */
public record RecordRow(
    String office,
    String id,
    String kind,
    boolean fresh,
    int cluster,
    int partners,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EarlierVerdict earlier,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule) {

  static RecordRow of(Review review, int record) {
    ResultRecords records = review.records();
    return new RecordRow(
        records.office(record),
        records.id(record),
        records.kind(record),
        review.result().isFresh(record),
        review.clusters().numberOf(record).orElse(0),
        review.clusters().partnerCount(record),
        EarlierVerdict.on(review, record).orElse(null),
        records.rule(record));
  }
}
