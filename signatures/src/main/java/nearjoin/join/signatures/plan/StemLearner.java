package nearjoin.join.signatures.plan;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses, for each shape of token, the window that offices share least and repeat most. */
final class StemLearner {
  /** What a token costs beyond the usual, if its stem is one that its office seldom has. */
  private static final double BITS_FOR_RARE_STEM = 4;

  /** What it costs that a stranger has a record's stem too: the pair stays in doubt for longer. */
  private static final double BITS_FOR_SHARING = 40;

  /** For an average record. Less may be the sample's noise. */
  private static final double LEAST_BITS_SAVED = 0.02;

  /**
   * An owner searches the records of each stem once more, among themselves. That is dear if a whole
   * region shares it, as with the degrees of a latitude. See journal/running-the-registry.md.
   */
  private static final double MOST_RECORDS_ABROAD = 5e6;

  /** The rules, and how many tokens of an average record they cover. */
  record Learnt(Stems stems, double rate) {}

  private final Map<Integer, Spread> spreadByStem = new TreeMap<>();
  private double rate;

  private StemLearner() {}

  static Learnt learn(List<OfficeSample> offices, int resolution, long records) {
    Map<Integer, StemLearner> byShape = new TreeMap<>();
    for (OfficeSample office : offices) {
      for (StemCounts counts : office.counts().shapes()) {
        byShape
            .computeIfAbsent(counts.shape(), _ -> new StemLearner())
            .add(office, counts, resolution);
      }
    }
    SortedMap<Integer, Integer> windowByShape = new TreeMap<>();
    byShape.forEach(
        (shape, learner) ->
            learner.bestWindow(records).ifPresent(window -> windowByShape.put(shape, window)));
    double rate =
        windowByShape.keySet().stream().map(byShape::get).mapToDouble(it -> it.rate).sum();
    return new Learnt(new Stems(windowByShape), rate);
  }

  private void add(OfficeSample office, StemCounts counts, int resolution) {
    rate += office.weight() * office.rate(counts.uses());
    counts
        .countByStem()
        .forEach(
            (key, count) ->
                spreadByStem
                    .computeIfAbsent(key, _ -> new Spread())
                    .add(office.weight(), office.rate(count), resolution));
  }

  private Optional<Integer> bestWindow(long records) {
    double[] recordsAbroad = new double[Stems.WINDOWS];
    double[] bitsSaved = new double[Stems.WINDOWS];
    Arrays.fill(bitsSaved, -BITS_FOR_RARE_STEM * rate);
    spreadByStem.forEach(
        (key, stem) -> {
          double sharing = BITS_FOR_SHARING * stem.rateAbroad();
          int window = StemCounts.windowOf(key);
          recordsAbroad[window] += stem.rate() / rate * stem.rateAbroad() * (double) records;
          bitsSaved[window] += stem.bitsSaved() + stem.rate() * (BITS_FOR_RARE_STEM - sharing);
        });
    return IntStream.range(0, Stems.WINDOWS)
        .filter(window -> recordsAbroad[window] <= MOST_RECORDS_ABROAD)
        .boxed()
        .max(Comparator.comparingDouble(window -> bitsSaved[window]))
        .filter(window -> bitsSaved[window] >= LEAST_BITS_SAVED);
  }
}
