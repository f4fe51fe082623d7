package nearjoin.trial;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.audit.Partners;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.results.Score;

/**
 * What the offices measured under one rule.
 *
 * @param covered by office, the records that have tokens under the rule
 */
record Observations(
    ProbeSet probes,
    NavigableMap<String, Long> covered,
    NavigableMap<String, MeasureAnswer> answers,
    Growth growth) {

  Plan plan() {
    return probes.plan();
  }

  long loadedRecords() {
    return covered.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Those of the planned registry, if there is one. */
  long records() {
    return Math.round(growth.records() * (double) loadedRecords());
  }

  double cellsPerRecord() {
    long signatures = answers.values().stream().mapToLong(MeasureAnswer::signatures).sum();
    return (double) signatures / (double) Math.max(1, loadedRecords());
  }

  /** Of all signatures. One crosses no link to a cell that its own office owns. */
  double shareThatTravels() {
    double all = 0;
    double atHome = 0;
    for (int cell = 0; cell < plan().cells(); cell++) {
      all += plan().share(cell);
      atHome += plan().share(cell) * (double) covered.getOrDefault(plan().owner(cell), 0L);
    }
    return atHome == 0 ? 1 : 1 - atHome / all / (double) records();
  }

  Tally partners() {
    long[] counts = new long[probes.all().size()];
    for (MeasureAnswer answer : answers.values()) {
      answer.partners().partnersByProbe().forEach((probe, some) -> counts[probe] += some.count());
    }
    return tally(counts);
  }

  /** For the signed probes, in other offices than their own. */
  Tally candidates(int step) {
    List<String> homes = probes.signedOffices();
    long[] counts = new long[homes.size()];
    answers.forEach(
        (office, answer) -> {
          List<Long> found = answer.candidates().get(step);
          Arrays.setAll(
              counts, at -> counts[at] + (homes.get(at).equals(office) ? 0 : found.get(at)));
        });
    return tally(counts);
  }

  /**
   * Those that a signed probe has at the first step that does not crowd it, and that the last step
   * would have refuted.
   */
  Tally falseCandidates() {
    int last = plan().steps() - 1;
    List<long[]> byStep =
        IntStream.rangeClosed(0, last).mapToObj(step -> candidates(step).counts()).toList();
    long[] counts = new long[byStep.getFirst().length];
    for (int probe = 0; probe < counts.length; probe++) {
      int step = 0;
      while (step < last && byStep.get(step)[probe] >= plan().crowdLimit(step)) {
        step++;
      }
      counts[probe] = byStep.get(step)[probe] - byStep.get(last)[probe];
    }
    return tally(counts);
  }

  /** The mean over all records. */
  double bytesPerSignature(int step) {
    double bits = 0;
    for (var office : answers.entrySet()) {
      long records = Objects.requireNonNull(covered.get(office.getKey()));
      bits += (double) records * office.getValue().bitsPerSignature().get(step);
    }
    return bits / Byte.SIZE / (double) Math.max(1, loadedRecords());
  }

  double meanTokens() {
    return probes.all().stream().mapToInt(it -> it.record().tokens().length).average().orElse(0);
  }

  /**
   * A pair of each probe that has a partner, thinned evenly from the lowest score to the highest.
   */
  List<TrialReport.Example> examples(int most) {
    List<ProbeSet.Probe> all = probes.all();
    long[] counts = partners().counts();
    Map<Integer, TrialReport.Example> byProbe = new TreeMap<>();
    answers.forEach(
        (office, answer) ->
            answer
                .partners()
                .partnersByProbe()
                .forEach(
                    (probe, some) ->
                        byProbe.putIfAbsent(
                            probe,
                            example(
                                all.get(probe), counts[probe], office, some.named().getFirst()))));
    Set<Set<List<String>>> seen = new HashSet<>();
    List<TrialReport.Example> sorted =
        byProbe.values().stream()
            .filter(
                it ->
                    seen.add(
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

  private Tally tally(long[] counts) {
    return new Tally(counts, loadedRecords(), growth);
  }
}
