package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import nearjoin.common.codec.ByteReader;

/** The learner's rounds of questions. Each goes to some offices, drawn by their size. */
final class Survey {
  private static final int OFFICES_FOR_COUNTS = 128;
  private static final int OFFICES_FOR_RECORDS = 48;

  /** An office counts one record in this many, within the limits that follow. */
  private static final int COUNT_EVERY = 40;

  private static final int LEAST_COUNTED = 48;
  private static final int MOST_COUNTED = 1000;

  /** With fewer records in all, counting stems costs more than they save. */
  private static final int LEAST_RECORDS_FOR_STEMS = 5000;

  /** How many records each has. */
  private final SortedMap<String, Long> offices;

  private final SampleSource source;
  private final long records;

  /** The answers of the offices that had records, with the bits of a token's key in them. */
  record Counts(List<OfficeSample> offices, int keyBits) {}

  Survey(SortedMap<String, Long> offices, SampleSource source) {
    this.offices = offices;
    this.source = source;
    records = offices.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * The survey of just the records that a rule covers. Offices that do not say are like the rest.
   */
  Survey ofCovered() throws InterruptedException {
    Map<String, Double> drawn = draw(OFFICES_FOR_COUNTS);
    Map<String, Double> shares = new TreeMap<>();
    ask(drawn, _ -> new Question.Covered())
        .forEach(
            (office, answer) ->
                shares.put(
                    office,
                    (double) new ByteReader(answer).below(Question.Covered.OF + 1)
                        / Question.Covered.OF));
    double usual = shares.values().stream().mapToDouble(Double::doubleValue).average().orElse(1);
    SortedMap<String, Long> covered = new TreeMap<>(offices);
    covered.replaceAll(
        (office, all) -> Math.round(shares.getOrDefault(office, usual) * (double) all));
    return new Survey(covered, source);
  }

  long records() {
    return records;
  }

  Counts askForCounts() throws InterruptedException {
    Map<String, Double> drawn = draw(OFFICES_FOR_COUNTS);
    int each = Math.clamp(records / drawn.size() / COUNT_EVERY, LEAST_COUNTED, MOST_COUNTED);
    int keyBits = ListedTokens.slotBitsFor(2L * each * drawn.size());
    Question question = new Question.Counts(each, keyBits, records >= LEAST_RECORDS_FOR_STEMS);
    Map<String, TokenCounts> answers = new TreeMap<>();
    ask(drawn, _ -> question)
        .forEach((office, bytes) -> answers.put(office, TokenCounts.decode(bytes, keyBits)));
    answers.values().removeIf(counts -> counts.records() == 0);
    double answered = answers.keySet().stream().mapToDouble(drawn::get).sum();
    List<OfficeSample> samples = new ArrayList<>();
    answers.forEach(
        (office, counts) ->
            samples.add(new OfficeSample(drawn.getOrDefault(office, 0.0) / answered, counts)));
    return new Counts(samples, keyBits);
  }

  /** One record in a thousand, at about 45 bytes each, and enough to see a family of 2%. */
  List<SampledRecord> askForRecords(ListedTokens listed) throws InterruptedException {
    long wanted = Math.clamp(records / 1000, 1500, 12_000);
    DoubleFunction<Question> question =
        weight ->
            new Question.Records(
                (int) Math.min(Question.MOST_RECORDS, Math.ceil(weight * (double) wanted)), listed);
    return ask(draw(OFFICES_FOR_RECORDS), question).values().stream()
        .flatMap(bytes -> SampledRecord.decode(bytes, listed).stream())
        .toList();
  }

  /** At most {@code most} offices, each with the share of all records that it stands for. */
  private Map<String, Double> draw(int most) {
    Map<String, Double> drawn = new TreeMap<>();
    double before = 0;
    for (Map.Entry<String, Long> office : offices.entrySet()) {
      double share = (double) office.getValue() / (double) records;
      double draws = Math.rint((before + share) * most) - Math.rint(before * most);
      double weight = offices.size() <= most ? share : draws / most;
      if (weight > 0) {
        drawn.put(office.getKey(), weight);
      }
      before += share;
    }
    return drawn;
  }

  /** In order of the offices' names, so that the same answers give the same plan. */
  private Map<String, byte[]> ask(
      Map<String, Double> drawn, DoubleFunction<Question> questionByWeight)
      throws InterruptedException {
    Map<String, byte[]> questions = new TreeMap<>();
    drawn.forEach(
        (office, weight) -> questions.put(office, questionByWeight.apply(weight).encode()));
    return new TreeMap<>(source.ask(questions));
  }
}
