package nearjoin.join.signatures.plan;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * Learns a plan in at most two rounds of questions: first what is common at some offices, for the
 * order, and then, if cuts might pay, which common words some records have. For a rule, a round
 * before them asks how many records it covers.
 */
public final class PlanLearner {
  /** Below this, a sample costs more than it saves. */
  public static final int LEAST_RECORDS = 200;

  /** Fewer make no plan for more records than there are, so theirs is left to be outgrown. */
  public static final int LEAST_RECORDS_TO_SCALE = 5000;

  /** For a plan that is learnt from nothing, and may have to serve more records than there are. */
  private static final RankOrder BY_HASH =
      new RankOrder(Stems.NONE, ListedTokens.NONE, 0, 2048, 32);

  private PlanLearner() {}

  /**
   * Learns from the offices that answer.
   *
   * @param candidatesBestFirst the offices that may own a cell: at least one
   * @param deadline the time that a run may take
   */
  public static Plan learn(
      MatchSettings settings,
      SortedMap<String, Position> offices,
      List<OwnerCapacity> candidatesBestFirst,
      Duration deadline,
      SampleSource source)
      throws InterruptedException {
    return learn(settings, offices, candidatesBestFirst, deadline, source, Sites.NONE, 1, 0);
  }

  /**
   * The same, for owners that share sites.
   *
   * @param leastCells makes this many cells, if there are as many candidates, whatever they cost.
   *     It is for tests that need several owners on few records
   * @param planFor the records to plan for under all rules, if that is more than the offices have
   */
  public static Plan learn(
      MatchSettings settings,
      SortedMap<String, Position> offices,
      List<OwnerCapacity> candidatesBestFirst,
      Duration deadline,
      SampleSource source,
      Sites sites,
      int leastCells,
      long planFor)
      throws InterruptedException {
    SortedMap<String, Long> sizes = sizesOf(offices);
    Survey all = new Survey(sizes, source);
    Survey survey = settings.coverage() == null ? all : all.ofCovered();
    boolean scales = planFor > all.records() && survey.records() >= LEAST_RECORDS_TO_SCALE;
    long records =
        scales
            ? Math.round((double) planFor * ((double) survey.records() / (double) all.records()))
            : survey.records();
    RankOrder order = order(survey, records, offices.size());
    int margin = Precision.margin(records);
    LengthRule lengths = new LengthRule(settings.threshold(), order, margin);
    PlacementCost cost =
        new PlacementCost(CostModel.of(order, lengths, records), sites, offices.size(), deadline);

    List<OwnerCapacity> candidates =
        OwnerOrder.of(sites.inTurns(candidatesBestFirst), sizes, cost.model()).stream()
            .limit(CutTree.MOST_LEAVES)
            .toList();
    Cells cells = Cells.one(candidates.getFirst().office());
    if (records >= LEAST_RECORDS && cost.mayGainFromCuts(candidates)) {
      List<SampledRecord> sample = survey.askForRecords(order.listed());
      SampledTree tree = new SampledTree(sample, settings.threshold(), order.listed().count());
      cells = new Placement(tree, candidates, cost).cheapest();
    }
    if (cells.owners().size() < Math.min(leastCells, candidates.size())) {
      cells =
          Cells.byHash(candidates.stream().limit(leastCells).map(OwnerCapacity::office).toList());
    }
    return new Plan(settings, records, order, margin, cells);
  }

  /** About how many of the offices' records a rule covers. */
  public static long countCovered(SortedMap<String, Position> offices, SampleSource source)
      throws InterruptedException {
    return new Survey(sizesOf(offices), source).ofCovered().records();
  }

  private static SortedMap<String, Long> sizesOf(SortedMap<String, Position> offices) {
    SortedMap<String, Long> sizes = new TreeMap<>();
    offices.forEach((office, cutoff) -> sizes.put(office, cutoff.records()));
    return sizes;
  }

  private static RankOrder order(Survey survey, long records, int offices)
      throws InterruptedException {
    if (survey.records() < LEAST_RECORDS) {
      return BY_HASH;
    }
    Survey.Counts counts = survey.askForCounts();
    return counts.offices().isEmpty()
        ? BY_HASH
        : new OrderLearner(counts, Precision.resolution(records), records / offices)
            .learn(offices, records);
  }
}
