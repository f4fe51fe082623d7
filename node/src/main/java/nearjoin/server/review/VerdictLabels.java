package nearjoin.server.review;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.segment.LiveSegment;
import nearjoin.trial.Label;
import nearjoin.trial.RecordPair;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.SegmentVerdicts;

/** Auditors' verdicts as labels, for a trial or a suggestion. */
public final class VerdictLabels {
  /** One verdict on a large cluster must not outweigh all others. */
  private static final int MOST_FROM_A_CLUSTERS_VERDICT = 5;

  private VerdictLabels() {}

  /** A random sample, if there are too many. */
  public static List<Label> of(Review review) {
    if (review.verdicts().serial() == 0) {
      return List.of();
    }
    // Clusters are numbered by age, size and office, so the first are not like the rest.
    NavigableMap<Long, Label> byLot = new TreeMap<>();
    Stream.of(
            review.verdicts().index().withJudgedPairs(),
            review.verdicts().index().withParts(),
            review.verdicts().having(it -> it.finding() != null))
        .map(review.clusters()::select)
        .flatMap(chosen -> IntStream.range(0, chosen.count()).mapToObj(chosen::number))
        .flatMap(number -> labelsIn(review, review.clusters().get(number).records()))
        .forEach(
            label -> {
              byLot.put(lotOf(label.pair()), label);
              if (byLot.size() > Label.MOST) {
                byLot.pollLastEntry();
              }
            });
    return List.copyOf(byLot.values());
  }

  private static long lotOf(RecordPair pair) {
    return Hashing.xxh3_64()
        .hashStream()
        .putString(pair.officeA())
        .putString(pair.idA())
        .putString(pair.officeB())
        .putString(pair.idB())
        .getAsLong();
  }

  private static Stream<Label> labelsIn(Review review, int[] cluster) {
    LiveSegment home = review.result().segments().ofRecord(cluster[0]);
    SegmentVerdicts index = review.verdicts().index().of(home);

    Stream<Label> ofPairsAndWhole =
        Stream.concat(
            Arrays.stream(cluster)
                .boxed()
                .flatMap(
                    a -> index.judgedPartners(home, a).boxed().flatMap(b -> label(review, a, b))),
            Arrays.stream(cluster)
                .limit(MOST_FROM_A_CLUSTERS_VERDICT)
                .boxed()
                .flatMap(a -> label(review, a, review.result().partners(a).getFirst().record())));
    return Stream.concat(
        ofPairsAndWhole,
        EarlierVerdict.partsAround(review, cluster[0]).stream()
            .flatMap(it -> labelsIn(review, it, home.firstRecord())));
  }

  private static Stream<Label> labelsIn(Review review, Precedence.Part part, int first) {
    return Arrays.stream(part.records())
        .limit(MOST_FROM_A_CLUSTERS_VERDICT)
        .mapToObj(it -> first + it)
        .flatMap(
            a ->
                review.result().partners(a).stream()
                    .filter(it -> part.has(it.record() - first))
                    .limit(1)
                    .flatMap(it -> label(review, a, it.record())));
  }

  private static Stream<Label> label(Review review, int a, int b) {
    Verdict.Finding finding = review.verdicts().effective(a, b).standing().finding();
    ResultRecords records = review.records();
    return Stream.of(Verdict.Finding.DUPLICATE, Verdict.Finding.DISTINCT)
        .filter(it -> it == finding)
        .map(
            it ->
                new Label(
                    RecordPair.of(
                        records.office(a), records.id(a), records.office(b), records.id(b)),
                    it == Verdict.Finding.DUPLICATE));
  }
}
