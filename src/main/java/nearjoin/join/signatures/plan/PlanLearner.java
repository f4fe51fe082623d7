package nearjoin.join.signatures.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;

/**
 * Learns a plan in at most two rounds of questions: first what is common at some offices, for the
 * order, and then, if cuts might pay, which common words some records have.
 */
public final class PlanLearner {
  private static final int MOST_SAMPLED = 1000;

  private static final int SAMPLE_EVERY = 20;

  private static final int RESOLUTION = 24;

  private static final int MARGIN = 2;

  /** Below this, a sample costs more than it saves. */
  private static final int LEAST_RECORDS = 200;

  private static final int LEAST_RECORDS_FOR_STEMS = 5000;
  private static final int OFFICES_FOR_ORDER = 128;
  private static final int OFFICES_FOR_CUTS = 48;
  private static final int RECORDS_FOR_CUTS = 6000;

  /** For a plan that is learnt from nothing, and may have to serve more records than there are. */
  private static final RankOrder BY_HASH =
      new RankOrder(Stems.NONE, ListedTokens.NONE, 0, 2048, 32);

  private final SortedMap<String, Position> offices;
  private final SampleSource source;
  private final long records;

  private PlanLearner(SortedMap<String, Position> offices, SampleSource source) {
    this.offices = offices;
    this.source = source;
    records = offices.values().stream().mapToLong(Position::records).sum();
  }

  public static Plan learn(
      MatchSettings settings,
      SortedMap<String, Position> offices,
      List<OwnerCapacity> candidatesBestFirst,
      Duration deadline,
      SampleSource source)
      throws InterruptedException {
    return learn(settings, offices, candidatesBestFirst, deadline, source, 1);
  }

  /**
   * For tests that need several owners on few records.
   *
   * @param leastCells makes this many cells, if there are as many candidates, whatever they cost
   */
  public static Plan learn(
      MatchSettings settings,
      SortedMap<String, Position> offices,
      List<OwnerCapacity> candidatesBestFirst,
      Duration deadline,
      SampleSource source,
      int leastCells)
      throws InterruptedException {
    PlanLearner learner = new PlanLearner(offices, source);
    List<OwnerCapacity> candidates =
        candidatesBestFirst.stream().limit(CutTree.MOST_LEAVES).toList();
    RankOrder order = learner.order();
    int margin = MARGIN;
    LengthRule lengths = new LengthRule(settings.threshold(), order, margin);
    PlacementCost cost =
        new PlacementCost(CostModel.of(order, lengths, learner.records), offices.size(), deadline);
    Cells cells = learner.cells(settings.threshold(), order.listed(), candidates, cost);
    if (cells.owners().size() < Math.min(leastCells, candidates.size())) {
      cells =
          Cells.byHash(candidates.stream().limit(leastCells).map(OwnerCapacity::office).toList());
    }
    return new Plan(settings, learner.records, order, margin, cells);
  }

  private RankOrder order() throws InterruptedException {
    if (records < LEAST_RECORDS) {
      return BY_HASH;
    }
    SortedMap<String, Double> drawn = OfficeDraw.of(offices, OFFICES_FOR_ORDER);
    int each = Math.clamp(records / drawn.size() / SAMPLE_EVERY, 48, MOST_SAMPLED);
    int keyBits =
        Math.min(ListedTokens.MOST_SLOT_BITS, OrderLearner.bitsFor((long) each * drawn.size()) + 8);
    Question question = new Question.Counts(each, keyBits, records >= LEAST_RECORDS_FOR_STEMS);
    List<OfficeSample> samples = new ArrayList<>();
    ask(drawn, _ -> question)
        .forEach(
            (office, bytes) ->
                samples.add(
                    new OfficeSample(
                        drawn.getOrDefault(office, 0.0), TokenCounts.decode(bytes, keyBits))));
    samples.removeIf(sample -> sample.counts().records() == 0);
    double answered = samples.stream().mapToDouble(OfficeSample::weight).sum();
    samples.replaceAll(sample -> new OfficeSample(sample.weight() / answered, sample.counts()));
    return samples.isEmpty()
        ? BY_HASH
        : new OrderLearner(samples, keyBits, RESOLUTION, (double) records / offices.size())
            .learn(offices.size());
  }

  private Cells cells(
      Threshold threshold, ListedTokens listed, List<OwnerCapacity> candidates, PlacementCost cost)
      throws InterruptedException {
    if (records < LEAST_RECORDS || !cost.mayGainFromCuts(candidates)) {
      return Cells.one(candidates.getFirst().office());
    }
    SortedMap<String, Double> drawn = OfficeDraw.of(offices, OFFICES_FOR_CUTS);
    long wanted = Math.clamp(records / 1000, RECORDS_FOR_CUTS / 4, 2 * RECORDS_FOR_CUTS);
    List<SampledRecord> sample = new ArrayList<>();
    ask(
            drawn,
            weight ->
                new Question.Records(
                    (int) Math.min(Question.MOST_RECORDS, Math.ceil(weight * wanted)), listed))
        .forEach((_, bytes) -> sample.addAll(SampledRecord.decode(bytes, listed)));
    SampledTree tree = new SampledTree(sample, threshold, listed.count());
    return new Placement(tree, candidates, cost.model(), cost::of).cheapest();
  }

  /**
   * The answers are in order of the offices' names, so that the same answers give the same plan.
   */
  private SortedMap<String, byte[]> ask(
      SortedMap<String, Double> drawn, DoubleFunction<Question> questionByWeight)
      throws InterruptedException {
    Map<String, byte[]> questions = new TreeMap<>();
    drawn.forEach(
        (office, weight) -> questions.put(office, questionByWeight.apply(weight).encode()));
    return new TreeMap<>(source.ask(questions));
  }
}
