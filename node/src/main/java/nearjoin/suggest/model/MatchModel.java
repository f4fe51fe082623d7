package nearjoin.suggest.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import nearjoin.records.roles.ColumnRole;
import nearjoin.suggest.columns.RecordKind;
import nearjoin.suggest.pairs.Likeness;
import nearjoin.suggest.pairs.SampledPair;
import nearjoin.suggest.pairs.Sketch;

/**
 * A pair's chance of being a duplicate: Fellegi and Sunter's model with a class for each {@link
 * Relation}, fitted by expectation-maximisation. Labels then correct it by a logistic regression.
 */
public final class MatchModel {
  private static final int ROUNDS = 60;

  /** A belief weighs as much as so many pairs of the sample. */
  private static final double BELIEF_IN_PAIRS = 20;

  private static final int RANDOM_PAIRS = 1_000_000;

  /** What a level that no stranger showed counts as, in pairs. */
  private static final double UNSEEN = 0.1;

  /** Labels can overturn no stronger odds than e to this power, so none are taken to be. */
  private static final double MOST_LOG_ODDS = 7;

  private static final int STEPS_FOR_LABELS = 200;

  /** A pair that somebody has judged. */
  public record Labelled(Likeness likeness, boolean same) {}

  /** One feature's level, or with -1 just that both records have the feature. */
  private record Level(ColumnRole feature, int level) {}

  /** For each feature, a number for each level. */
  private static final class Table {
    private final Map<ColumnRole, double[]> rows = new EnumMap<>(ColumnRole.class);

    double[] of(ColumnRole feature) {
      return rows.computeIfAbsent(feature, _ -> new double[Features.LEVELS]);
    }

    double sum(ColumnRole feature) {
      return Arrays.stream(of(feature)).sum();
    }

    void add(Map<ColumnRole, Integer> levels, double pairs) {
      levels.forEach((feature, level) -> of(feature)[level] += pairs);
    }
  }

  private final Features features;
  private final List<Relation> relations;
  private final double allPairs;

  /** By relation, its number of pairs, and the chances of its levels. */
  private final double[] sizes;

  private final List<Table> chances;
  private final Map<Level, Double> corrections = new HashMap<>();

  /**
   * @param allPairs how many pairs the probes have with other offices' records
   */
  public MatchModel(
      RecordKind kind,
      List<ColumnRole> roles,
      List<Sketch> probes,
      List<SampledPair> pairs,
      double allPairs,
      long seed) {
    features = new Features(roles);
    relations = Relation.among(kind);
    this.allPairs = allPairs;
    sizes = relations.stream().mapToDouble(it -> it == Relation.STRANGERS ? allPairs : 0).toArray();
    chances = tables();
    Map<Map<ColumnRole, Integer>, Double> sampled = new LinkedHashMap<>();
    pairs.forEach(
        it -> sampled.merge(features.of(it.likeness()), (double) it.weight(), Double::sum));
    Map<Map<ColumnRole, Integer>, Double> random = randomPairs(probes, seed);
    var strangers = new Table();
    random.forEach(strangers::add);
    learn(strangers, tables(), 0);
    Arrays.fill(sizes, 0, sizes.length - 1, probes.size() / 10.0);
    for (int round = 0; round < ROUNDS; round++) {
      improve(sampled, random);
    }
  }

  public double chanceOf(Likeness pair) {
    Map<ColumnRole, Integer> levels = features.of(pair);
    double chance = posterior(levels)[0];
    return corrections.isEmpty()
        ? chance
        : logistic(Math.min(MOST_LOG_ODDS, logOdds(chance)) + correctionOf(termsOf(levels)));
  }

  /** Each correction has a standard normal prior, so a few labels change little. */
  public void correctBy(List<Labelled> labels) {
    List<Map<ColumnRole, Integer>> levels =
        labels.stream().map(it -> features.of(it.likeness())).toList();
    double[] odds =
        levels.stream()
            .mapToDouble(it -> Math.clamp(logOdds(posterior(it)[0]), -MOST_LOG_ODDS, MOST_LOG_ODDS))
            .toArray();
    Map<Level, List<Integer>> labelsByTerm = new LinkedHashMap<>();
    for (int at = 0; at < odds.length; at++) {
      for (Level term : termsOf(levels.get(at))) {
        labelsByTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(at);
      }
    }
    for (int step = 0; step < STEPS_FOR_LABELS; step++) {
      labelsByTerm.forEach(
          (term, some) -> {
            double slope =
                some.stream()
                        .mapToDouble(it -> (labels.get(it).same() ? 1 : 0) - logistic(odds[it]))
                        .sum()
                    - corrections.getOrDefault(term, 0.0);
            // The curvature is never above this, so no step overshoots.
            double change = slope / (1 + some.size() / 4.0);
            corrections.merge(term, change, Double::sum);
            some.forEach(it -> odds[it] += change);
          });
    }
  }

  private static List<Level> termsOf(Map<ColumnRole, Integer> levels) {
    return levels.entrySet().stream()
        .flatMap(it -> Stream.of(new Level(it.getKey(), -1), new Level(it.getKey(), it.getValue())))
        .toList();
  }

  private double correctionOf(List<Level> terms) {
    return terms.stream().mapToDouble(it -> corrections.getOrDefault(it, 0.0)).sum();
  }

  private Map<Map<ColumnRole, Integer>, Double> randomPairs(List<Sketch> probes, long seed) {
    Map<Map<ColumnRole, Integer>, Double> counts = new LinkedHashMap<>();
    var random = new SplittableRandom(seed);
    int size = probes.size();
    for (long left = Math.min(RANDOM_PAIRS, size * (size - 1L) / 2); left > 0; left--) {
      int first = random.nextInt(size);
      Sketch second = probes.get((first + random.nextInt(1, size)) % size);
      counts.merge(features.of(Likeness.of(probes.get(first), second)), 1.0, Double::sum);
    }
    return counts;
  }

  private void improve(
      Map<Map<ColumnRole, Integer>, Double> sampled, Map<Map<ColumnRole, Integer>, Double> random) {
    int last = sizes.length - 1;
    var strangers = new Table();
    random.forEach((levels, pairs) -> strangers.add(levels, pairs * posterior(levels)[last]));
    List<Table> seen = tables();
    double[] found = new double[sizes.length];
    sampled.forEach(
        (levels, pairs) -> {
          double[] posterior = posterior(levels);
          for (int at = 0; at < found.length; at++) {
            found[at] += pairs * posterior[at];
            seen.get(at).add(levels, pairs * posterior[at]);
          }
        });
    System.arraycopy(found, 0, sizes, 0, last);
    learn(strangers, seen, random.values().stream().mapToDouble(it -> it).sum() / allPairs);
  }

  /**
   * @param randomShare the random pairs, as a share of all
   */
  private void learn(Table strangers, List<Table> seen, double randomShare) {
    for (ColumnRole feature : features.roles()) {
      double[] byChance = chances.getLast().of(feature);
      double all = strangers.sum(feature) + UNSEEN * Features.LEVELS;
      // Random pairs hardly ever agree, but the sample has all the pairs that do.
      Arrays.setAll(
          byChance,
          it ->
              (Math.max(strangers.of(feature)[it], randomShare * seen.getLast().of(feature)[it])
                      + UNSEEN)
                  / all);
      for (int at = 0; at < sizes.length - 1; at++) {
        Relation.Belief belief = relations.get(at).beliefOf(feature);
        Table own = belief.firm() ? new Table() : seen.get(at);
        Arrays.setAll(
            chances.get(at).of(feature),
            it ->
                (own.of(feature)[it]
                        + BELIEF_IN_PAIRS
                            * (belief.levels()[it] + belief.byChance() * byChance[it]))
                    / (own.sum(feature) + BELIEF_IN_PAIRS));
      }
    }
  }

  /** By relation. */
  private double[] posterior(Map<ColumnRole, Integer> levels) {
    double[] posterior = sizes.clone();
    double sum = 0;
    for (int at = 0; at < posterior.length; at++) {
      for (Map.Entry<ColumnRole, Integer> level : levels.entrySet()) {
        posterior[at] *= chances.get(at).of(level.getKey())[level.getValue()];
      }
      sum += posterior[at];
    }
    for (int at = 0; at < posterior.length; at++) {
      posterior[at] /= sum;
    }
    return posterior;
  }

  private List<Table> tables() {
    return Stream.generate(Table::new).limit(relations.size()).toList();
  }

  private static double logOdds(double chance) {
    return Math.log(chance / (1 - chance));
  }

  private static double logistic(double logOdds) {
    return 1 / (1 + Math.exp(-logOdds));
  }
}
