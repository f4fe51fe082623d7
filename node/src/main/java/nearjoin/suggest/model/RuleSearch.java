package nearjoin.suggest.model;

import static nearjoin.records.roles.ColumnRole.DESCRIPTION;
import static nearjoin.records.roles.ColumnRole.NAME;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.records.roles.ColumnRole;
import nearjoin.suggest.pairs.Likeness;
import nearjoin.suggest.pairs.SampledPair;
import nearjoin.suggest.pairs.Sketch;
import org.jspecify.annotations.Nullable;

/**
 * Finds a few rules that together have the best expected F1 on a sample. It adds the rule that
 * gains most for as long as that is worth its bytes, and then tries to replace each by a better.
 */
public final class RuleSearch {
  private static final int MOST_RULES = 10;
  private static final int MOST_COUNTED_ROLES = 4;

  /** Under 0.3, a signature is nearly the whole record. */
  private static final int LOWEST_STEP = 6;

  /** Strangers' dates and codes share many grams. */
  private static final int LOWEST_STEP_WITHOUT_A_NAME = 12;

  /** So much of the loss just under a threshold counts, since the sample may hide some above it. */
  private static final double MARGIN = 0.1;

  /** The F1 that a rule must gain, and what more for each token in an average signature. */
  private static final double PRICE_OF_A_RULE = 0.0005;

  private static final double PRICE_OF_A_TOKEN = 0.0001;

  /** A rule that gains no more pairs of the sample than this may be chance. */
  private static final double FEWEST_PAIRS = 2;

  /** A false pair costs this power of the mean number of partners, in true pairs. */
  private static final double CHAINING = 1.3;

  private static final int PROBES_FOR_SIZES = 300;

  private record Rated(Draft draft, double gain) {}

  /**
   * The pairs that agree in a key and that no rule finds yet.
   *
   * @param atMost what a rule could gain that found only the right ones
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Open(int same, int[] pairs, double atMost) {}

  private final List<Sketch> probes;
  private final List<SampledPair> pairs;
  private final Map<Integer, int[]> pairsByKey = new LinkedHashMap<>();

  /** Bits of roles: the name, those that few records share by right, and all but the parts. */
  private final int name;

  private final int own;
  private final int wholes;
  private final int[] roleSets;
  private final double duplicates;

  /** By pair, what finding it adds to the F1, and a bit for each role that both records have. */
  private final double[] gains;

  private final int[] present;

  /**
   * @param chances of each pair to be a duplicate
   */
  public RuleSearch(
      List<ColumnRole> roles,
      List<Integer> keys,
      List<Sketch> probes,
      List<SampledPair> pairs,
      double[] chances) {
    int stride = Math.ceilDiv(probes.size(), PROBES_FOR_SIZES);
    this.probes =
        IntStream.range(0, probes.size())
            .filter(it -> it % stride == 0)
            .mapToObj(probes::get)
            .toList();
    this.pairs = pairs;
    own =
        bitsOf(
            roles.size(),
            it ->
                roles.get(it).isWhole()
                    && !Features.PLACE.contains(roles.get(it))
                    && roles.get(it) != DESCRIPTION);
    name = bitsOf(roles.size(), it -> roles.get(it) == NAME);
    wholes = bitsOf(roles.size(), it -> roles.get(it).isWhole());
    roleSets =
        IntStream.rangeClosed(1, wholes)
            .filter(it -> (it & ~wholes) == 0 && Integer.bitCount(it) <= MOST_COUNTED_ROLES)
            .toArray();
    present =
        pairs.stream().mapToInt(it -> bitsOf(roles.size(), it.likeness()::bothHave)).toArray();
    int[] agreed =
        pairs.stream().mapToInt(it -> bitsOf(roles.size(), it.likeness()::agreeIn)).toArray();
    // No sum over roles scores higher than the best of them.
    int[] alike =
        pairs.stream()
            .map(SampledPair::likeness)
            .mapToInt(it -> wholes & bitsOf(roles.size(), role -> reachesLowestStep(it, role)))
            .toArray();
    keys.forEach(
        key ->
            pairsByKey.put(
                key,
                IntStream.range(0, agreed.length)
                    .filter(it -> (agreed[it] & key) == key && (alike[it] & ~key) != 0)
                    .toArray()));
    double[] partners = new double[probes.size()];
    IntStream.range(0, chances.length)
        .forEach(it -> partners[pairs.get(it).probe()] += chances[it] * pairs.get(it).weight());
    duplicates = Arrays.stream(partners).sum();
    // A false pair joins two whole clusters, so it costs more where those are large.
    double meanPartners =
        Math.max(1, duplicates / Arrays.stream(partners).map(it -> Math.min(1, it)).sum());
    double costOfFalse = Math.pow(meanPartners, CHAINING);
    gains = new double[chances.length];
    Arrays.setAll(
        gains,
        it ->
            pairs.get(it).weight()
                * (chances[it] - costOfFalse * (1 - chances[it]))
                / (2 * duplicates));
  }

  public List<Draft> rules() {
    List<Draft> rules = new ArrayList<>();
    fill(rules);
    for (int left = rules.size(); left > 0; left--) {
      rules.removeFirst();
      bestBeside(rules).ifPresent(rules::add);
    }
    fill(rules);
    return rules;
  }

  private void fill(List<Draft> rules) {
    while (rules.size() < MOST_RULES) {
      Optional<Draft> next = bestBeside(rules);
      if (next.isEmpty()) {
        return;
      }
      rules.add(next.get());
    }
  }

  private Optional<Draft> bestBeside(List<Draft> rules) {
    var found = new BitSet();
    for (Draft rule : rules) {
      Arrays.stream(Objects.requireNonNull(pairsByKey.get(rule.same())))
          .filter(it -> rule.finds(pairs.get(it).likeness()))
          .forEach(found::set);
    }
    double least = Math.max(PRICE_OF_A_RULE, FEWEST_PAIRS / (2 * duplicates));
    Rated best = null;
    List<Open> keys =
        pairsByKey.entrySet().stream()
            .map(it -> open(it.getKey(), it.getValue(), found))
            .sorted(Comparator.comparingDouble(it -> -it.atMost()))
            .toList();
    for (Open key : keys) {
      if (key.atMost() > least) {
        var scores =
            new Scores(
                Arrays.stream(key.pairs()).mapToObj(it -> pairs.get(it).likeness()).toList(),
                wholes & ~key.same());
        for (int counted : roleSets) {
          Rated rated =
              isSound(key.same(), counted)
                  ? rate(key, counted, scores.stepsUnder(counted), least)
                  : null;
          if (rated != null) {
            best = rated;
            least = rated.gain();
          }
        }
      }
    }
    return Optional.ofNullable(best).map(Rated::draft);
  }

  /** Neighbours share a place and colleagues a description, so those alone make no rule. */
  private boolean isSound(int same, int counted) {
    return (same & counted) == 0
        && (((same | counted) & name) != 0 || (counted & ~own) == 0 || (same & own) != 0);
  }

  private Open open(int same, int[] agreeing, BitSet found) {
    int[] open = Arrays.stream(agreeing).filter(it -> !found.get(it)).toArray();
    return new Open(
        same, open, Arrays.stream(open).mapToDouble(it -> Math.max(0, gains[it])).sum());
  }

  /** The best threshold and coverage for these terms, unless none gains more than the least. */
  private @Nullable Rated rate(Open key, int counted, int[] steps, double least) {
    int same = key.same();
    int[] roles = Draft.places(counted).toArray();
    double[] ofAll = new double[Draft.STEPS + 1];
    double[] ofComplete = new double[Draft.STEPS + 1];
    for (int at = 0; at < steps.length; at++) {
      if (steps[at] >= LOWEST_STEP - 1) {
        int pair = key.pairs()[at];
        ofAll[steps[at]] += gains[pair];
        ofComplete[steps[at]] += (present[pair] & counted) == counted ? gains[pair] : 0;
      }
    }
    Rated best = null;
    for (boolean needsAll : roles.length == 1 ? List.of(false) : List.of(false, true)) {
      double sum = 0;
      double tokens = Double.NaN;
      double[] byStep = needsAll ? ofComplete : ofAll;
      for (int step = Draft.STEPS;
          step >= ((counted & name) == 0 ? LOWEST_STEP_WITHOUT_A_NAME : LOWEST_STEP);
          step--) {
        sum += byStep[step];
        if (sum > least) {
          tokens =
              Double.isNaN(tokens) ? meanTokens(needsAll ? same | counted : same, roles) : tokens;
          double gain =
              sum
                  + MARGIN * Math.min(0, byStep[step - 1])
                  - PRICE_OF_A_TOKEN * tokens * (1.1 - (double) step / Draft.STEPS);
          if (gain > (best == null ? least : best.gain())) {
            best = new Rated(new Draft(same, counted, needsAll, step), gain);
          }
        }
      }
    }
    return best;
  }

  /** Over all records, of which those that lack a needed role have none. */
  private double meanTokens(int needed, int[] roles) {
    double tokens = 0;
    for (Sketch probe : probes) {
      for (int role : probe.valueOf(needed) == 0 ? new int[0] : roles) {
        tokens += probe.grams()[role].length;
      }
    }
    return tokens / probes.size();
  }

  private static boolean reachesLowestStep(Likeness pair, int role) {
    return pair.bothHave(role)
        && Draft.STEPS * pair.overlap(role, true) >= (LOWEST_STEP - 1) * pair.union(role, true);
  }

  private static int bitsOf(int roles, IntPredicate wanted) {
    return IntStream.range(0, roles).filter(wanted).map(it -> 1 << it).sum();
  }
}
