package nearjoin.suggest.pairs;

import static nearjoin.records.roles.ColumnRole.ADDRESS;
import static nearjoin.records.roles.ColumnRole.DESCRIPTION;
import static nearjoin.records.roles.ColumnRole.NAME;
import static nearjoin.records.roles.ColumnRole.TOWN;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.records.roles.ColumnRole;

/**
 * A <b>crowd</b> is many records under one name, such as a public body's or a firm's branches. Its
 * pairs grow with the square of its size, so one crowd would outweigh all other owners.
 *
 * @param roles those of the sketches
 */
public record Crowds(List<ColumnRole> roles) {
  /** So many probes of one name tell enough of the rest. */
  private static final int PROBES_OF_A_NAME = 5;

  /** Smaller groups cost a scan little, and make no key unusable. */
  private static final double SHARE_WORTH_THINNING = 0.004;

  private static final int MOST_ORDINARY_PARTNERS = 30;
  private static final double ALIKE = 0.5;

  /** Namesakes share these by chance. */
  private static final Set<ColumnRole> WIDE = Set.of(NAME, TOWN, DESCRIPTION);

  /** By probe, how many it stands for, or 0 if others stand for it. */
  public double[] thin(List<Sketch> probes) {
    int name = roles.indexOf(NAME);
    long[] names = probes.stream().mapToLong(it -> name < 0 ? 0 : it.valueOf(1 << name)).toArray();
    var sizes = new LongIntHashMap();
    for (long one : names) {
      sizes.addTo(one, 1);
    }
    double least = Math.max(MOST_ORDINARY_PARTNERS / 2.0, SHARE_WORTH_THINNING * names.length);
    var seen = new LongIntHashMap();
    double[] weights = new double[names.length];
    for (int at = 0; at < names.length; at++) {
      int size = sizes.get(names[at]);
      int place = seen.addTo(names[at], 1);
      // Probes come office by office, so those that stay are spread evenly.
      boolean stays = place * PROBES_OF_A_NAME % size < PROBES_OF_A_NAME;
      weights[at] =
          names[at] == 0 || size < least ? 1 : stays ? (double) size / PROBES_OF_A_NAME : 0;
    }
    return weights;
  }

  /** By probe, how many records are much like it. */
  public double[] partners(List<SampledPair> pairs, int probes) {
    double[] partners = new double[probes];
    pairs.stream()
        .filter(it -> isAlike(it.likeness()))
        .forEach(it -> partners[it.probe()] += it.weight());
    return partners;
  }

  /** The same pairs, but a crowded probe's weigh as if it had one partner. */
  public static List<SampledPair> damp(List<SampledPair> pairs, double[] partners) {
    return pairs.stream()
        .map(
            it ->
                isCrowded(partners[it.probe()])
                    ? new SampledPair(
                        it.probe(),
                        it.id(),
                        it.likeness(),
                        (float) (it.weight() / partners[it.probe()]))
                    : it)
        .toList();
  }

  public static boolean isCrowded(double partners) {
    return partners > MOST_ORDINARY_PARTNERS;
  }

  private boolean isAlike(Likeness pair) {
    int name = roles.indexOf(NAME);
    return name >= 0
        && pair.similarity(name) >= ALIKE
        && IntStream.range(0, roles.size())
            .filter(it -> roles.get(it).isWhole() && !WIDE.contains(roles.get(it)))
            .anyMatch(
                it ->
                    pair.agreeIn(it) || (roles.get(it) == ADDRESS && pair.similarity(it) >= ALIKE));
  }
}
