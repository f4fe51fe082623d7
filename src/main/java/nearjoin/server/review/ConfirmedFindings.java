package nearjoin.server.review;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearjoin.cluster.verdicts.RunVerdicts;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.results.segment.LiveSegment;
import nearjoin.server.review.Findings.Finding;

/** The records that a verdict calls duplicates. */
final class ConfirmedFindings implements FindingsByOffice.Source {
  private final Review review;
  private final RunVerdicts verdicts;

  /** The records that were last read: those of one office in one segment, from some index on. */
  private Stretch open = new Stretch("", 0, new int[0]);

  /** Hashing a large cluster to find its verdict is not worth doing for each of its records. */
  private final Map<Integer, VerdictReader.Applied> byCluster = new HashMap<>();

  private record Stretch(String office, int firstIndex, int[] records) {
    boolean has(String wanted, int index) {
      return office.equals(wanted) && index >= firstIndex && index - firstIndex < records.length;
    }
  }

  ConfirmedFindings(Review review) {
    this.review = review;
    verdicts = review.verdicts().index();
  }

  /** A verdict on the pair itself comes before one on its cluster. */
  static boolean isConfirmed(Review review, int[] pair) {
    VerdictState own = VerdictState.of(review, pair);
    int cluster = review.clusters().numberOf(pair[0]).orElseThrow();
    return (own.verdict() != null
            ? own
            : VerdictState.of(review, review.clusters().get(cluster).records()))
        .is(Verdict.Finding.DUPLICATE);
  }

  @Override
  public int count(String office) {
    return review.result().segments().all().stream()
        .mapToInt(it -> verdicts.of(it).confirmed(it, office))
        .sum();
  }

  @Override
  public Finding get(String office, int index) {
    open = open.has(office, index) ? open : stretchWith(office, index);
    int record = open.records()[index - open.firstIndex()];
    VerdictReader.Applied applied = onPairOf(record).orElseGet(() -> onClusterOf(record));

    int other =
        Arrays.stream(applied.records())
            .filter(it -> it != record && review.result().score(record, it).isPresent())
            .findFirst()
            .orElseThrow();
    PairName name = PairName.of(review.records(), record, other);
    return new Finding(
        Findings.State.CONFIRMED,
        name.officeA(),
        name.idA(),
        name.officeB(),
        name.idB(),
        applied.records().length,
        applied.verdict(),
        name.rule());
  }

  private Stretch stretchWith(String office, int index) {
    int before = 0;
    for (LiveSegment segment : review.result().segments().all()) {
      int count = verdicts.of(segment).confirmed(segment, office);
      if (index < before + count) {
        return new Stretch(office, before, verdicts.of(segment).confirmedRecords(segment, office));
      }
      before += count;
    }
    throw new IndexOutOfBoundsException(index);
  }

  private Optional<VerdictReader.Applied> onPairOf(int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    return verdicts.of(home).confirmedPartner(home, record).stream()
        .mapToObj(partner -> on(Math.min(record, partner), Math.max(record, partner)))
        .findFirst();
  }

  private VerdictReader.Applied onClusterOf(int record) {
    int number = review.clusters().numberOf(record).orElseThrow();
    return review.clusters().size(number) == 2
        ? onCluster(number)
        : byCluster.computeIfAbsent(number, this::onCluster);
  }

  private VerdictReader.Applied onCluster(int number) {
    return on(review.clusters().get(number).records());
  }

  private VerdictReader.Applied on(int... subject) {
    return new VerdictReader.Applied(
        subject, Objects.requireNonNull(review.verdicts().on(subject)));
  }
}
