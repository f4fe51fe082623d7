package nearjoin.trial;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.IntStream;
import nearjoin.join.signatures.plan.Plan;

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

  /** Of the pairs of probes that have at least so many partners; 0 if there are none. */
  double meanScore(long leastPartners) {
    long[] counts = partners().counts();
    return answers.values().stream()
        .flatMap(answer -> answer.partners().partnersByProbe().entrySet().stream())
        .filter(probe -> counts[probe.getKey()] >= leastPartners)
        .flatMap(probe -> probe.getValue().named().stream())
        .mapToDouble(partner -> (double) partner.overlap() / partner.union())
        .average()
        .orElse(0);
  }

  double meanTokens() {
    return probes.all().stream().mapToInt(it -> it.record().tokens().length).average().orElse(0);
  }

  private Tally tally(long[] counts) {
    return new Tally(counts, loadedRecords(), growth);
  }
}
