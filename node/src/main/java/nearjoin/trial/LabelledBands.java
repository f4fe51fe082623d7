package nearjoin.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates shares of pairs from labels that are spread unevenly over the rules' bands of scores.
 *
 * <p>Questions come from every band in turn. So a label stands for more pairs in a large band than
 * in a small one, and a pair that lies in bands of several rules is asked about sooner than its
 * neighbours. Each label is weighted by the inverse of that chance, within each band. Labels from
 * elsewhere may have no such bias, and nothing tells them apart, so the range allows for both.
 */
final class LabelledBands {
  /**
   * The scores of one rule from one threshold up to the next.
   *
   * @param pairs no fewer than its labels
   */
  record Band(double pairs, List<Label> labels) {}

  private final List<Band> all = new ArrayList<>();

  /** Proportional to each label's chance of being asked about. */
  private final Map<Label, Double> chances = new HashMap<>();

  void add(Band band) {
    all.add(band);
    band.labels().forEach(it -> chances.merge(it, 1 / band.pairs(), Double::sum));
  }

  /** The share of duplicates among the pairs that lie in any of these bands. */
  @Nullable Share precision(List<Band> found) {
    return share(found, _ -> true, Label::same);
  }

  /**
   * Any number of duplicates may lie in no band, so the share of the others that is found is only
   * an upper bound of the recall.
   */
  double mostRecall(Predicate<Label> found) {
    Share withinBands = share(all, Label::same, found);
    return withinBands == null ? 1 : withinBands.high();
  }

  private @Nullable Share share(
      List<Band> bands, Predicate<Label> among, Predicate<Label> counted) {
    Share asked = share(bands, among, counted, it -> 1 / chances.getOrDefault(it, 1.0));
    Share even = share(bands, among, counted, _ -> 1);
    return asked == null || even == null ? null : asked.widenedTo(even);
  }

  private static @Nullable Share share(
      List<Band> bands,
      Predicate<Label> among,
      Predicate<Label> counted,
      ToDoubleFunction<Label> weight) {
    Map<Label, Double> pairs = pairsByLabel(bands, weight);
    pairs.keySet().removeIf(among.negate());
    double known = pairs.values().stream().mapToDouble(it -> it).sum();
    if (known == 0) {
      return null;
    }
    double squares = pairs.values().stream().mapToDouble(it -> it * it).sum();
    double unlabelled =
        bands.stream().filter(it -> it.labels().isEmpty()).mapToDouble(Band::pairs).sum();
    pairs.keySet().removeIf(counted.negate());
    double part = pairs.values().stream().mapToDouble(it -> it).sum();
    // Kish's effective sample size.
    Share share = Share.of(Math.min(1, part / known), known * known / squares);
    return share == null ? null : share.knownFor(known / (known + unlabelled));
  }

  /** How many pairs each label stands for. A pair in several of the bands counts once. */
  private static Map<Label, Double> pairsByLabel(List<Band> bands, ToDoubleFunction<Label> weight) {
    Map<Label, Double> pairs = new HashMap<>();
    Map<Label, Integer> bandCounts = new HashMap<>();
    for (Band band : bands) {
      double weights = band.labels().stream().mapToDouble(weight).sum();
      for (Label label : band.labels()) {
        pairs.merge(label, band.pairs() * weight.applyAsDouble(label) / weights, Double::sum);
        bandCounts.merge(label, 1, Integer::sum);
      }
    }
    pairs.replaceAll((label, sum) -> sum / bandCounts.getOrDefault(label, 1));
    return pairs;
  }
}
