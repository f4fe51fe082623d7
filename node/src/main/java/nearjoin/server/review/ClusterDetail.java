package nearjoin.server.review;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.review.Window.Page;

/**
 * An opened cluster.
 *
 * @param members first those that an earlier verdict does not cover, or without one, the new ones
 * @param suggested the pair to show first
 * @param fits whether that pair passes the filters
 */
public record ClusterDetail(
    ClusterRow summary, Page<RecordRow> members, PairName suggested, boolean fits) {
  /** Narrows the list of members to an office, and to ids that contain some text. */
  public record MemberFilter(Optional<String> office, String idPart) {}

  public static ClusterDetail of(
      Review review, long number, Selection selection, MemberFilter filter, Window window) {
    filter.office.ifPresent(review::requireOffice);
    Cluster cluster = review.cluster(number);
    ResultRecords records = review.records();
    IntPredicate fresh =
        EarlierVerdict.countIn(review, cluster.records()).isEmpty()
            ? review.result()::isFresh
            : it -> EarlierVerdict.on(review, it).isEmpty();
    int[] members =
        IntStream.concat(
                Arrays.stream(cluster.records()).filter(fresh),
                Arrays.stream(cluster.records()).filter(fresh.negate()))
            .filter(review::sees)
            .toArray();
    int[] listed =
        Arrays.stream(review.onceEach(members))
            .filter(it -> filter.office.isEmpty() || filter.office.get().equals(records.office(it)))
            .filter(it -> filter.idPart.isEmpty() || records.id(it).contains(filter.idPart))
            .toArray();
    Optional<PairName> fitting = new PairFilter(review, selection).firstAmong(members);
    return new ClusterDetail(
        ClusterRow.of(review, cluster, 0),
        window.of(review, listed.length, at -> RecordRow.of(review, listed[at])),
        fitting.orElseGet(
            () ->
                PairName.of(
                    records, members[0], review.result().partners(members[0]).getFirst().record())),
        fitting.isPresent());
  }
}
