package nearjoin.trial;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.audit.Partners;
import nearjoin.results.Score;

/** Chooses the pairs that a trial shows. */
final class Examples {
  private Examples() {}

  /**
   * A pair of each probe that has a partner, thinned evenly from the lowest score to the highest.
   */
  static List<TrialReport.Example> of(Observations seen, int most) {
    List<ProbeSet.Probe> all = seen.probes().all();
    long[] counts = seen.partners().counts();
    Map<Integer, TrialReport.Example> byProbe = new TreeMap<>();
    seen.answers()
        .forEach(
            (office, answer) ->
                answer
                    .partners()
                    .partnersByProbe()
                    .forEach(
                        (probe, some) ->
                            byProbe.putIfAbsent(
                                probe,
                                example(
                                    all.get(probe),
                                    counts[probe],
                                    office,
                                    some.named().getFirst()))));
    Set<Set<List<String>>> taken = new HashSet<>();
    List<TrialReport.Example> sorted =
        byProbe.values().stream()
            .filter(
                it ->
                    taken.add(
                        Set.of(List.of(it.officeA(), it.idA()), List.of(it.officeB(), it.idB()))))
            .sorted(Comparator.comparing(TrialReport.Example::jaccard))
            .toList();
    int count = Math.min(most, sorted.size());
    return IntStream.range(0, count)
        .mapToObj(at -> sorted.get(at * (sorted.size() - 1) / Math.max(1, count - 1)))
        .toList();
  }

  private static TrialReport.Example example(
      ProbeSet.Probe probe, long partners, String office, Partners.Partner partner) {
    return new TrialReport.Example(
        probe.office(),
        probe.record().id(),
        office,
        partner.id(),
        partner.overlap(),
        partner.union(),
        new Score(partner.overlap(), partner.union()).jaccard(),
        partners);
  }
}
