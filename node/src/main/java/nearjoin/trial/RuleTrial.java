package nearjoin.trial;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import nearjoin.audit.OfficeCalls;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.plan.Estimate;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.join.signatures.plan.SampleSource;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/**
 * One rule's part of a trial, on the voter.
 *
 * @param sampleBytes what learning the plan took
 * @param estimate the planner's own, which counts signatures alone
 */
record RuleTrial(
    Observations seen, long sampleBytes, Estimate estimate, List<OwnerCapacity> owners) {
  /** The planner's questions go here and not on its own route, to be counted as a trial's. */
  static final Route SAMPLE = new Route(123, Trials.PHASE);

  private static final int EXAMPLES = 10;

  /** A cluster escapes n probes one time in twenty if it holds about this many n-ths of all. */
  private static final double ESCAPE = 3;

  static RuleTrial perform(int rule, TrialSpec spec, Census census, OfficeCalls calls)
      throws InterruptedException {
    MatchSettings settings = spec.settings().byRule().get(rule);
    NavigableMap<String, Long> covered = census.coveredBy(rule);
    Growth growth =
        spec.planned() == null
            ? Growth.NONE
            : Growth.of(covered.values(), census.size(), spec.planned());
    var sampleBytes = new AtomicLong();
    SampleSource source =
        questions -> {
          Map<String, byte[]> answers =
              calls.askEach(
                  questions.keySet(),
                  SAMPLE,
                  to ->
                      new SampleRequest(
                              settings.at(to),
                              census.position(to),
                              Objects.requireNonNull(questions.get(to)))
                          .encode());
          Stream.of(questions, answers)
              .forEach(all -> all.values().forEach(it -> sampleBytes.addAndGet(it.length)));
          return answers;
        };
    Plan plan =
        Parallel.onPlatformThread(
            () ->
                PlanLearner.learn(
                    settings, grown(census, growth), census.owners(), spec.deadline(), source));
    ProbeSet probes = ProbeSet.draw(plan, covered, spec, census, calls);
    var seen =
        new Observations(
            probes, covered, probes.measure(covered.keySet(), spec, census, calls), growth);
    List<OwnerCapacity> owners = plan.ownersAmong(census.owners());
    return new RuleTrial(
        seen, sampleBytes.get(), Estimate.of(plan, plan.records(), owners), owners);
  }

  TrialReport.RuleReport report() {
    MatchSettings settings = seen.plan().settings();
    Tally partners = seen.partners();
    long[] counts = partners.counts();
    ByteForecast bytes = ByteForecast.of(seen);
    long records = seen.loadedRecords();
    return new TrialReport.RuleReport(
        settings.rule(),
        settings.threshold().toString(),
        settings.tokeniser(),
        settings.fields(),
        settings.readsRoles(),
        settings.same() == null ? List.of() : settings.same().fields(),
        records,
        seen.covered().size(),
        counts.length,
        Arrays.stream(counts).filter(count -> count > 0).count(),
        Arrays.stream(counts).max().orElse(0),
        Math.round(ESCAPE * (double) (records - counts.length) / Math.max(1, counts.length)),
        partners.total(count -> count / 2),
        RunForecast.withModelError(bytes.total()),
        new TreeMap<>(
            Map.of(
                "signatures", bytes.signatures().expected(),
                "crowds", bytes.crowds().expected(),
                "verification", bytes.verification().expected(),
                "results", bytes.results().expected())),
        Examples.of(seen, EXAMPLES));
  }

  /** A plan's precision and cells depend on the number of records that it must serve. */
  private static NavigableMap<String, Position> grown(Census census, Growth growth) {
    NavigableMap<String, Position> grown = new TreeMap<>();
    for (String office : census.offices().keySet()) {
      Position now = census.position(office);
      long records = Math.round(growth.records() * (double) now.records());
      grown.put(
          office,
          new Position(
              now.incarnation(), now.sequence(), now.runningHash(), records, now.dataBytes()));
    }
    return grown;
  }
}
