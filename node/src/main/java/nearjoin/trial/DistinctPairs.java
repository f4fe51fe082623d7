package nearjoin.trial;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import nearjoin.audit.OfficeCalls;
import nearjoin.audit.Partners;

/**
 * Estimates the pairs of records that rules find together. It scores some of the rules' pairs under
 * every rule: one that n rules find counts an n-th for each.
 */
record DistinctPairs(TrialSpec spec, Census census, OfficeCalls calls) {
  private static final int MOST_PAIRS = 1000;
  private static final int FEWEST_PAIRS = 16;

  /** For each rule. Fewer pairs are scored if their records are long. */
  private static final int TOKENS = 100_000;

  /**
   * @param ofRules the sum of the rules' pairs
   */
  Range among(List<Observations> rules, Range ofRules) throws InterruptedException {
    Map<RecordPair, Double> named = new LinkedHashMap<>();
    rules.forEach(rule -> addNamed(rule, named));
    if (rules.size() == 1 || named.isEmpty()) {
      return ofRules;
    }
    double tokens = rules.stream().mapToDouble(Observations::meanTokens).max().orElseThrow();
    int most = Math.clamp(Math.round(TOKENS / (2 * tokens)), FEWEST_PAIRS, MOST_PAIRS);
    Map<RecordPair, Double> scored = named.size() <= most ? named : draw(named, most);
    Map<RecordPair, Integer> finders = new HashMap<>();
    for (Observations rule : rules) {
      new PairScorer(rule.plan(), spec, census, calls)
          .score(List.copyOf(scored.keySet()))
          .forEach(
              (pair, score) -> {
                if (rule.plan().settings().threshold().isMetBy(score.overlap(), score.union())) {
                  finders.merge(pair, 1, Integer::sum);
                }
              });
    }
    double share =
        scored.entrySet().stream()
                .mapToDouble(it -> it.getValue() / finders.getOrDefault(it.getKey(), 1))
                .sum()
            / sumOf(scored);
    if (ofRules.low() == ofRules.high()
        && finders.values().stream().mapToLong(it -> it).sum() == ofRules.high()) {
      // These are all the pairs.
      return Range.exactly(finders.size());
    }
    Share bounds = Share.of(share, Math.min(most, named.size()));
    return bounds == null ? ofRules : ofRules.times(bounds);
  }

  /** Adds the pairs that the offices have named, each with how many of the rule's it stands for. */
  private static void addNamed(Observations rule, Map<RecordPair, Double> named) {
    List<ProbeSet.Probe> probes = rule.probes().all();
    double recordsOfAProbe = (double) rule.loadedRecords() / Math.max(1, probes.size());
    for (Map.Entry<String, MeasureAnswer> office : rule.answers().entrySet()) {
      for (Map.Entry<Integer, Partners> found :
          office.getValue().partners().partnersByProbe().entrySet()) {
        ProbeSet.Probe probe = probes.get(found.getKey());
        Partners some = found.getValue();
        for (Partners.Partner partner : some.named()) {
          named.merge(
              RecordPair.of(probe.office(), probe.record().id(), office.getKey(), partner.id()),
              recordsOfAProbe * (double) some.count() / some.named().size(),
              Double::sum);
        }
      }
    }
  }

  /** A systematic sample in proportion to the weights, with how often each pair was hit. */
  private Map<RecordPair, Double> draw(Map<RecordPair, Double> named, int count) {
    double step = sumOf(named) / count;
    double reached = new SplittableRandom(spec.seed()).nextDouble();
    Map<RecordPair, Double> drawn = new LinkedHashMap<>();
    for (Map.Entry<RecordPair, Double> pair : named.entrySet()) {
      reached += pair.getValue() / step;
      double hits = Math.floor(reached);
      if (hits > 0) {
        drawn.put(pair.getKey(), hits);
        reached -= hits;
      }
    }
    return drawn;
  }

  private static double sumOf(Map<RecordPair, Double> weights) {
    return weights.values().stream().mapToDouble(it -> it).sum();
  }
}
