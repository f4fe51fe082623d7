package nearjoin.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.audit.Partners.Partner;
import nearjoin.audit.Sample.Drawn;

/** Sets what the offices found against what was published. */
final class Comparison {
  /** The subject is an office, a record with another office, or a pair. */
  private record Disagreement(List<String> subject, String text) {}

  private final PublishedRun run;
  private final Predicate<String> isChecked;
  private final List<Disagreement> disagreements = new ArrayList<>();
  private final Set<List<String>> withPartners = new HashSet<>();
  private final Set<String> miscounted = new HashSet<>();
  private long pairsFound;
  private int sampled;
  private int rescored;

  Comparison(PublishedRun run, Predicate<String> isChecked) {
    this.isChecked = isChecked;
    this.run = run;
  }

  void add(List<Drawn> probes, Map<String, ScanAnswer> scans) {
    run.cutoffs()
        .forEach(
            (office, cutoff) -> {
              ScanAnswer scan = scans.get(office);
              if (isChecked.test(office)
                  && (scan == null || scan.recordsScanned() != cutoff.records())
                  && miscounted.add(office)) {
                note(
                    List.of(office),
                    "count: " + office + " did not scan as many records as the run had");
              }
            });
    List<Map<String, Partners>> published =
        run.pairs()
            .partnersOf(
                probes.stream()
                    .map(it -> new PublishedRun.Name(it.office(), it.record().id()))
                    .toList());
    for (int probe = 0; probe < probes.size(); probe++) {
      compare(probes.get(probe), partnersOf(probe, scans), published.get(probe));
    }
    sampled += probes.size();
  }

  void rescorePairsOf(Sample sample) {
    for (AuditedPair pair : sample.pairs()) {
      if (isChecked.test(pair.office()) && isChecked.test(pair.otherOffice())) {
        rescore(pair, sample);
        rescored++;
      }
    }
  }

  int rescored() {
    return rescored;
  }

  int sampled() {
    return sampled;
  }

  boolean agrees() {
    return disagreements.isEmpty();
  }

  /** Takes a comparison of the same records. Its words may differ where two hashes collided. */
  void keepOnlyDisagreementsOf(Comparison other) {
    Set<List<String>> subjects =
        other.disagreements.stream().map(Disagreement::subject).collect(Collectors.toSet());
    disagreements.removeIf(it -> !subjects.contains(it.subject()));
  }

  List<String> disagreements() {
    String rule = run.settings().rule();
    return disagreements.stream()
        .map(Disagreement::text)
        .map(it -> rule.isEmpty() ? it : it + " (rule " + rule + ")")
        .toList();
  }

  /** Each as its office and id. */
  Set<List<String>> withPartners() {
    return withPartners;
  }

  long pairsFound() {
    return pairsFound;
  }

  private void note(List<String> subject, String text) {
    disagreements.add(new Disagreement(subject, text));
  }

  private static Map<String, Partners> partnersOf(int probe, Map<String, ScanAnswer> scans) {
    Map<String, Partners> byOffice = new TreeMap<>();
    scans.forEach(
        (office, scan) -> byOffice.compute(office, (_, _) -> scan.partnersByProbe().get(probe)));
    return byOffice;
  }

  private void compare(Drawn drawn, Map<String, Partners> found, Map<String, Partners> published) {
    if (!found.isEmpty()) {
      withPartners.add(List.of(drawn.office(), drawn.record().id()));
    }
    pairsFound += found.values().stream().mapToLong(Partners::count).sum();
    Set<String> offices = new TreeSet<>(found.keySet());
    offices.addAll(published.keySet());
    offices.removeIf(isChecked.negate());
    var none = new Partners();
    for (String office : offices) {
      compare(
          drawn, office, found.getOrDefault(office, none), published.getOrDefault(office, none));
    }
  }

  private void compare(Drawn drawn, String office, Partners found, Partners published) {
    if (found.agreeWith(published)) {
      return;
    }
    if (found.areAllNamed() && published.areAllNamed()) {
      nameExtra("missing: ", drawn, office, found, published);
      nameExtra("false: ", drawn, office, published, found);
    } else {
      note(
          List.of(drawn.office(), drawn.record().id(), office),
          "different: %s %s has %d partners in %s, and the run's %d are not the same"
              .formatted(
                  drawn.office(), drawn.record().id(), found.count(), office, published.count()));
    }
  }

  /** A partner that is listed twice is extra too. */
  private void nameExtra(String label, Drawn drawn, String office, Partners these, Partners those) {
    List<Partner> extra = new ArrayList<>(these.named());
    those.named().forEach(extra::remove);
    for (Partner one : extra) {
      note(
          List.of(drawn.office(), drawn.record().id(), office),
          label
              + new AuditedPair(
                  drawn.office(),
                  drawn.record().id(),
                  office,
                  one.id(),
                  one.overlap(),
                  one.union()));
    }
  }

  private void rescore(AuditedPair pair, Sample sample) {
    List<String> subject = List.of(pair.office(), pair.id(), pair.otherOffice(), pair.otherId());
    Optional<long[]> first = sample.tokensOf(pair.office(), pair.id());
    Optional<long[]> second = sample.tokensOf(pair.otherOffice(), pair.otherId());
    if (first.isEmpty() || second.isEmpty()) {
      note(subject, "false: " + pair + "; one of them did not exist at the cutoff");
      return;
    }
    Set<Long> held = Arrays.stream(first.get()).boxed().collect(Collectors.toSet());
    int overlap = (int) Arrays.stream(second.get()).filter(held::contains).count();
    int union = first.get().length + second.get().length - overlap;
    boolean matches =
        run.settings().threshold().isMetBy(overlap, union)
            && !pair.office().equals(pair.otherOffice());
    if (!matches || overlap != pair.overlap() || union != pair.union()) {
      note(subject, "false: " + pair + "; they share " + overlap + " of " + union);
    }
  }
}
