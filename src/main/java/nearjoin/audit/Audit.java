package nearjoin.audit;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import nearjoin.audit.Sample.Drawn;
import nearjoin.records.store.Position;

/**
 * One audit, on the voter that was asked for it.
 *
 * @param bytes the voter's running count of what audits move
 */
record Audit(PublishedRun run, int size, long seed, OfficeCalls offices, LongSupplier bytes) {
  private static final int MOST_DISAGREEMENTS_NAMED = 40;

  AuditReport perform() throws InterruptedException {
    long startNanos = System.nanoTime();
    long bytesBefore = bytes.getAsLong();
    var sample = new Sample(run, size, seed, offices);
    Map<String, ScanAnswer> scans = scan(sample.records());
    Comparison found = offices.compute(() -> new Comparison(run, sample, scans));
    List<String> disagreements = found.disagreements();
    int sampled = sample.records().size();
    boolean drewAll = sampled == total(Position::records);
    return new AuditReport(
        run.run(),
        disagreements.isEmpty(),
        seed,
        total(Position::records),
        sampled,
        found.withPartners(),
        found.pairsFound(),
        sample.pairs().size(),
        AuditReport.bound(sampled, drewAll),
        AuditReport.bound(found.withPartners(), drewAll),
        disagreements.size(),
        disagreements.stream().limit(MOST_DISAGREEMENTS_NAMED).toList(),
        bytes.getAsLong() - bytesBefore,
        total(Position::dataBytes),
        (System.nanoTime() - startNanos) / 1e9);
  }

  private Map<String, ScanAnswer> scan(List<Drawn> drawn) throws InterruptedException {
    Probes probes =
        offices.compute(() -> Probes.of(drawn.stream().map(one -> one.record().tokens()).toList()));
    Map<String, ScanAnswer> scans = new TreeMap<>();
    offices
        .askEach(
            run.cutoffs().keySet(), ScanRequest.ROUTE, to -> request(to, drawn, probes).encode())
        .forEach((office, answer) -> scans.put(office, ScanAnswer.decode(answer)));
    return scans;
  }

  private ScanRequest request(String office, List<Drawn> drawn, Probes probes) {
    Position cutoff = Objects.requireNonNull(run.cutoffs().get(office));
    long[] own =
        LongStream.range(0, drawn.size())
            .filter(probe -> drawn.get((int) probe).office().equals(office))
            .toArray();
    return new ScanRequest(new Scope(cutoff, run.settings(), seed), own, probes);
  }

  private long total(ToLongFunction<Position> part) {
    return run.cutoffs().values().stream().mapToLong(part).sum();
  }
}
