package nearjoin.server.review;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.RecordTable;
import nearjoin.results.Score;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.ClusterSet;
import nearjoin.results.query.Clusters;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.Control;
import nearjoin.server.node.PinnedResult;
import nearjoin.server.review.Window.Page;
import org.jspecify.annotations.Nullable;

/** The lists that an auditor pages through, all from one run. */
public final class RunReview {
  private final long run;
  private final Result result;
  private final ResultRecords records;
  private final Verdicts verdicts;

  /** Which of the selected clusters to list. */
  public enum Show {
    ALL,
    NEW,
    UNREVIEWED
  }

  /**
   * A record in a list.
   *
   * @param fresh whether this version is new to the results since the base run
   * @param cluster 0 if the record is in no pair
   */
  public record RecordRow(
      String office, String id, String kind, boolean fresh, int cluster, int partners) {}

  /** A cluster in a list. Its {@code offices} say how many of its records each has. */
  public record ClusterRow(
      int cluster,
      int records,
      long pairs,
      boolean fresh,
      int lowestPercent,
      int highestPercent,
      SortedMap<String, Integer> offices,
      RecordRow first,
      @Nullable Verdict verdict) {}

  public record PartnerRow(
      RecordRow record, int overlap, int union, BigDecimal jaccard, @Nullable Verdict verdict) {}

  public record ClusterDetail(ClusterRow summary, Page<RecordRow> members) {}

  public RunReview(PinnedResult pinned, Control control) {
    run = pinned.report().run();
    result = pinned.result();
    records = result.records();
    verdicts = new Verdicts(pinned, control);
  }

  public long run() {
    return run;
  }

  public Verdicts verdicts() {
    return verdicts;
  }

  public Page<ClusterRow> clusters(Selection selection, Show show, Window window) {
    Clusters clusters = result.clusters();
    ClusterSet chosen =
        clusters.select(
            ClusterFilter.withRecord(selection.office(), selection.kind()),
            ClusterFilter.scoring(selection.leastPercent()),
            shown(show));
    return window.of(run, chosen.count(), at -> row(clusters.get(chosen.number(at))));
  }

  public ClusterDetail cluster(long number, Window window) {
    Cluster cluster = result.clusters().get(number);
    int[] members = cluster.records();
    return new ClusterDetail(row(cluster), window.of(run, members.length, at -> row(members[at])));
  }

  /** The most similar first. A record that the result does not name has none. */
  public Page<PartnerRow> partners(String office, String id, Window window) {
    int record = records.withId(office, id).orElse(RecordTable.ABSENT);
    List<Result.Partner> partners =
        record == RecordTable.ABSENT ? List.of() : result.partners(record);
    return window.of(run, partners.size(), at -> row(record, partners.get(at)));
  }

  /** The records with this id, in any office, that are in a pair. */
  public Page<RecordRow> lookUp(String id, Window window) {
    int[] found = records.withId(id).filter(at -> result.clusters().partnerCount(at) > 0).toArray();
    return window.of(run, found.length, at -> row(found[at]));
  }

  public int[] recordsOfCluster(long number) {
    return result.clusters().get(number).records();
  }

  /** The two records, ascending. Throws {@code NOT_FOUND} unless they are a pair. */
  public int[] recordsOfPair(PairName name) {
    int[] pair =
        IntStream.concat(
                records.withId(name.officeA(), name.idA()).stream(),
                records.withId(name.officeB(), name.idB()).stream())
            .sorted()
            .toArray();
    if (pair.length < 2 || result.score(pair[0], pair[1]).isEmpty()) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, "These records are no pair in run " + run + ".");
    }
    return pair;
  }

  private ClusterFilter shown(Show show) {
    return switch (show) {
      case ALL -> ClusterFilter.ALL;
      case NEW -> ClusterFilter.fresh();
      case UNREVIEWED -> verdicts.unreviewed();
    };
  }

  private RecordRow row(int record) {
    return new RecordRow(
        records.office(record),
        records.id(record),
        records.kind(record),
        result.isFresh(record),
        result.clusters().numberOf(record).orElse(0),
        result.clusters().partnerCount(record));
  }

  private ClusterRow row(Cluster cluster) {
    SortedMap<String, Integer> offices = new TreeMap<>();
    Arrays.stream(cluster.records())
        .forEach(at -> offices.merge(records.office(at), 1, Integer::sum));
    return new ClusterRow(
        cluster.number(),
        cluster.records().length,
        cluster.pairs(),
        cluster.fresh(),
        cluster.lowestPercent(),
        cluster.highestPercent(),
        offices,
        row(cluster.records()[0]),
        verdicts.on(cluster.records()));
  }

  private PartnerRow row(int record, Result.Partner partner) {
    Score score = partner.score();
    return new PartnerRow(
        row(partner.record()),
        score.overlap(),
        score.union(),
        score.jaccard(),
        verdicts.on(Math.min(record, partner.record()), Math.max(record, partner.record())));
  }
}
