package nearjoin.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import nearjoin.audit.Sample.Drawn;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * One audit, on the voter that was asked for it. The seed draws the same records under each rule.
 *
 * @param bytes the voter's running count of what audits move
 */
record Audit(PublishedRun run, int size, long seed, AuditedOffices offices, LongSupplier bytes) {
  private static final int MOST_DISAGREEMENTS_NAMED = 40;

  /** Two of the 40,000 tokens of a long record get one hash under about one seed in 1,400. */
  private static final int LOOKS_AT_A_DISAGREEMENT = 3;

  AuditReport perform() throws InterruptedException {
    long startNanos = System.nanoTime();
    long bytesBefore = bytes.getAsLong();
    List<String> disagreements = new ArrayList<>();
    Set<List<String>> withPartners = new HashSet<>();
    long pairsFound = 0;
    int rescored = 0;
    int sampled = size;
    for (PublishedRun rule : run.byRule()) {
      Choice choice = offices.calls().compute(() -> Choice.of(rule, size, seed));
      Comparison found = compare(rule, choice);
      disagreements.addAll(found.disagreements());
      withPartners.addAll(found.withPartners());
      pairsFound += found.pairsFound();
      rescored += found.rescored();
      sampled = Math.min(sampled, found.sampled());
    }
    boolean drewAll = sampled == total(Position::records) && offices.unchecked().isEmpty();
    return new AuditReport(
        run.run(),
        disagreements.isEmpty(),
        offices.unchecked().entrySet().stream()
            .map(it -> new AuditReport.Unchecked(it.getKey(), it.getValue()))
            .toList(),
        seed,
        total(Position::records),
        sampled,
        withPartners.size(),
        pairsFound,
        rescored,
        AuditReport.bound(sampled, drewAll),
        AuditReport.bound(withPartners.size(), drewAll),
        disagreements.size(),
        disagreements.stream().limit(MOST_DISAGREEMENTS_NAMED).toList(),
        bytes.getAsLong() - bytesBefore,
        total(Position::dataBytes),
        (System.nanoTime() - startNanos) / 1e9);
  }

  /** A fault in the run shows under every seed of the hashes, and a collision does not. */
  private Comparison compare(PublishedRun rule, Choice choice) throws InterruptedException {
    Comparison found = new Comparison(rule, offices::isChecked);
    check(rule, choice, found);
    for (int look = 1; look < LOOKS_AT_A_DISAGREEMENT && !found.agrees(); look++) {
      Comparison again = new Comparison(rule, offices::isChecked);
      new Audit(run, size, seed + look, offices, bytes).check(rule, choice, again);
      found.keepOnlyDisagreementsOf(again);
    }
    return found;
  }

  /** Long records take several parts, so that no message or heap has to hold them all. */
  private void check(PublishedRun rule, Choice choice, Comparison found)
      throws InterruptedException {
    Sample sample;
    try {
      sample = new Sample(rule, choice, seed, offices);
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.OVER_LIMIT || !choice.canBeHalved()) {
        throw e;
      }
      for (Choice half : choice.halves()) {
        check(rule, half, found);
      }
      return;
    }
    for (List<Drawn> probes : sample.scans()) {
      Map<String, ScanAnswer> scans = scan(probes, rule.settings());
      offices.calls().pool().run(() -> found.add(probes, scans));
    }
    offices.calls().pool().run(() -> found.rescorePairsOf(sample));
  }

  private Map<String, ScanAnswer> scan(List<Drawn> drawn, MatchSettings rule)
      throws InterruptedException {
    Probes probes =
        offices
            .calls()
            .compute(() -> Probes.of(drawn.stream().map(one -> one.record().tokens()).toList()));
    Map<String, ScanAnswer> scans = new TreeMap<>();
    offices
        .askEach(
            run.cutoffs().keySet(),
            ScanRequest.ROUTE,
            to -> request(to, drawn, probes, rule).encode())
        .forEach((office, answer) -> scans.put(office, ScanAnswer.decode(answer)));
    return scans;
  }

  private ScanRequest request(String office, List<Drawn> drawn, Probes probes, MatchSettings rule) {
    Position cutoff = Objects.requireNonNull(run.cutoffs().get(office));
    long[] own =
        LongStream.range(0, drawn.size())
            .filter(probe -> drawn.get((int) probe).office().equals(office))
            .toArray();
    return new ScanRequest(new Scope(cutoff, rule.at(office), seed), own, probes);
  }

  private long total(ToLongFunction<Position> part) {
    return run.cutoffs().values().stream().mapToLong(part).sum();
  }
}
