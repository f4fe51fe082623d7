package nearjoin.server.review;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.review.Window.Page;

/**
 * An opened cluster.
 *
 * @param members the new ones first
 * @param suggested the pair to show first
 * @param fits whether that pair passes the filters
 */
public record ClusterDetail(
    ClusterRow summary, Page<RecordRow> members, PairName suggested, boolean fits) {
  /** Bounds the search for a fitting pair in a cluster with a billion. */
  private static final long MOST_PAIRS_TRIED = 500_000;

  /** Narrows the list of members to an office, and to ids that contain some text. */
  public record MemberFilter(Optional<String> office, String idPart) {}

  public static ClusterDetail of(
      Review review, long number, Selection selection, MemberFilter filter, Window window) {
    filter.office.ifPresent(review::requireOffice);
    Cluster cluster = review.cluster(number);
    ResultRecords records = review.records();
    IntPredicate fresh = review.result()::isFresh;
    int[] members =
        IntStream.concat(
                Arrays.stream(cluster.records()).filter(fresh),
                Arrays.stream(cluster.records()).filter(fresh.negate()))
            .filter(review::sees)
            .toArray();
    int[] listed =
        Arrays.stream(members)
            .filter(it -> filter.office.isEmpty() || filter.office.get().equals(records.office(it)))
            .filter(it -> filter.idPart.isEmpty() || records.id(it).contains(filter.idPart))
            .toArray();
    Optional<PairName> fitting = fittingPair(review, members, selection);
    return new ClusterDetail(
        ClusterRow.of(review, cluster, 0),
        window.of(review, listed.length, at -> RecordRow.of(review, listed[at])),
        fitting.orElseGet(
            () ->
                PairName.of(
                    records, members[0], review.result().partners(members[0]).getFirst().record())),
        fitting.isPresent());
  }

  private static Optional<PairName> fittingPair(Review review, int[] members, Selection selection) {
    ResultRecords records = review.records();
    int[] wantedFirst =
        IntStream.concat(
                Arrays.stream(members).filter(it -> selection.wants(records, it)),
                // A limited auditor may ask for the partners that another office has.
                Arrays.stream(members)
                    .filter(it -> review.isLimited() && !selection.wants(records, it)))
            .toArray();
    long tried = 0;
    for (int at = 0; at < wantedFirst.length && tried < MOST_PAIRS_TRIED; at++) {
      int record = wantedFirst[at];
      for (Result.Partner partner : review.result().partners(record)) {
        if (selection.wantsScore(partner.score().overlap(), partner.score().union())
            && (selection.wants(records, record) || selection.wants(records, partner.record()))) {
          return Optional.of(PairName.of(records, record, partner.record()));
        }
      }
      tried += members.length;
    }
    return Optional.empty();
  }
}
