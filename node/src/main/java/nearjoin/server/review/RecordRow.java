package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import nearjoin.results.query.Clusters;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import org.jspecify.annotations.Nullable;

/**
 * A record in a list.
 *
 * @param fresh whether it is new to the results since the base run
 * @param cluster 0 if the record is in no pair
 * @param rule under which it has that cluster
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

  /** In the largest cluster that any rule gives it, and with each of its partners counted once. */
  static RecordRow underAllRules(Review review, int record) {
    ResultRecords records = review.records();
    if (review.result().rules().size() == 1) {
      return of(review, record);
    }
    Clusters clusters = review.clusters();
    List<Integer> all =
        review
            .versions(records.office(record), records.id(record))
            .filter(it -> clusters.partnerCount(it) > 0)
            .boxed()
            .toList();
    RecordRow row =
        of(
            review,
            Collections.max(
                all,
                Comparator.comparingInt(it -> clusters.size(clusters.numberOf(it).orElseThrow()))));
    int[] partners =
        all.stream()
            .flatMap(it -> review.result().partners(it).stream())
            .mapToInt(Result.Partner::record)
            .toArray();
    return new RecordRow(
        row.office,
        row.id,
        row.kind,
        row.fresh,
        row.cluster,
        review.onceEach(partners).length,
        row.earlier,
        row.rule);
  }
}
