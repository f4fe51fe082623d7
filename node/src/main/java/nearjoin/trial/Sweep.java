package nearjoin.trial;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.audit.OfficeCalls;
import nearjoin.audit.ScanRequest;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/** One rule's pairs in each band of scores, on the voter. */
final class Sweep {
  private static final BigDecimal STEP = new BigDecimal("0.1");
  private static final int STEPS_BELOW = 2;

  final List<Threshold> thresholds;
  private final long records;

  /** By band and probe, its partners in that band or a higher one. */
  private final long[][] partners;

  /** By band, a random few of its pairs, by their lot. */
  private final List<TreeMap<Double, RecordPair>> drawn;

  Sweep(Observations seen, TrialSpec spec, Census census, OfficeCalls calls)
      throws InterruptedException {
    thresholds = around(seen.plan().settings().threshold());
    records = seen.loadedRecords();
    List<ProbeSet.Probe> probes = seen.probes().all();
    partners = new long[thresholds.size()][probes.size()];
    drawn = Stream.generate(TreeMap<Double, RecordPair>::new).limit(thresholds.size()).toList();
    var random = new SplittableRandom(spec.seed());
    Function<String, ScanRequest> scans = seen.probes().scans(spec, census, calls);
    calls
        .askEach(
            seen.covered().keySet(),
            SweepRequest.ROUTE,
            office -> new SweepRequest(scans.apply(office), thresholds).encode())
        .forEach(
            (office, answer) -> {
              for (SweepAnswer.Found found : SweepAnswer.decode(answer).found()) {
                IntStream.rangeClosed(0, found.band())
                    .forEach(band -> partners[band][found.probe()] += found.partners());
                ProbeSet.Probe probe = probes.get(found.probe());
                TreeMap<Double, RecordPair> some = drawn.get(found.band());
                some.put(
                    random.nextExponential() / (double) found.partners(),
                    RecordPair.of(probe.office(), probe.record().id(), office, found.id()));
                if (some.size() > Label.MOST_QUESTIONS) {
                  some.pollLastEntry();
                }
              }
            });
  }

  /** Some random pairs of each band. */
  Stream<List<RecordPair>> drawnByBand() {
    return drawn.stream().map(it -> List.copyOf(it.values()));
  }

  /**
   * Ascending.
   *
   * @param bands of each label
   */
  List<LabelledBands.Band> bands(Map<Label, Integer> bands) {
    return IntStream.range(0, thresholds.size())
        .mapToObj(
            band -> {
              List<Label> own =
                  bands.keySet().stream()
                      .filter(it -> bands.getOrDefault(it, SweepRequest.NO_BAND) == band)
                      .toList();
              double seen = pairsFrom(band) - pairsFrom(band + 1);
              double pairs = seen / 2 * (double) records / Math.max(1, partners[band].length);
              return new LabelledBands.Band(Math.max(pairs, own.size()), own);
            })
        .toList();
  }

  /** For the threshold at which this band begins. */
  Accuracy.Row row(int band, @Nullable Share precision, @Nullable Share recall) {
    long most = Arrays.stream(partners[band]).max().orElse(0);
    return new Accuracy.Row(
        thresholds.get(band).toString(),
        new Tally(partners[band], records, Growth.NONE).total(count -> count / 2),
        precision,
        recall,
        most == 0 ? 0 : most + 1);
  }

  private double pairsFrom(int band) {
    return band == partners.length ? 0 : (double) Arrays.stream(partners[band]).sum();
  }

  private static List<Threshold> around(Threshold own) {
    BigDecimal lowest =
        new BigDecimal(own.toString()).subtract(STEP.multiply(BigDecimal.valueOf(STEPS_BELOW)));
    return Stream.iterate(lowest, it -> it.compareTo(BigDecimal.ONE) <= 0, STEP::add)
        .filter(it -> it.signum() > 0)
        .map(it -> Threshold.parse(it.toPlainString()))
        .toList();
  }
}
