package nearjoin.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.audit.Probes;
import nearjoin.audit.ScanRequest;
import nearjoin.audit.Scope;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.CapacityReport;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Oracle;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RulesJson;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trials on four real stores, against the oracle. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TrialsTest {
  private static final int RECORDS = 2_000;

  private final Workload workload =
      new Workload(WorkloadSpec.of(RECORDS, 4, Profile.STORM, 4).withEqualOffices(true));
  private final MemoryNetwork network = new MemoryNetwork(1);
  private final List<Trials> nodes = new ArrayList<>();
  private final List<RecordStore> stores = new ArrayList<>();

  @BeforeAll
  void fillStores(@TempDir Path folder) {
    var timing = Timing.of(Duration.ofMillis(100), Duration.ofSeconds(5));
    for (String office : workload.offices()) {
      var store = RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office)));
      store.write(
          workload
              .live(workload.numberOf(office), 0)
              .map(record -> Change.put(new ValidRecord(record.id(), record.fieldsJson())))
              .toList());
      stores.add(store);
      Transport transport = network.join(office);
      var capacity =
          new CapacityReport(new OwnerCapacity(office, 10_000_000, 2, 1L << 30, 1L << 40));
      transport.serve(SignatureRoutes.CAPACITY, (_, _) -> capacity.encode());
      nodes.add(new Trials(transport, network.traffic(office), timing));
      nodes.getLast().serve(store, () -> {});
    }
  }

  @AfterAll
  void close() {
    nodes.forEach(Trials::close);
    stores.forEach(RecordStore::close);
  }

  @Test
  void drawingEveryRecordGivesEachRuleTheOraclesPairs() throws Exception {
    String rules =
        """
        [{"name": "deeds", "where": {"kind": ["deed"]}, "threshold": "0.7"},
         {"name": "places", "except": {"kind": ["deed"]}, "fields": ["address"], "tokeniser": "qgram:3", "threshold": "0.5"}]
        """;
    MatchSettings settings =
        MatchSettings.DEFAULT.withRules(RulesJson.parse(Json.MAPPER.readTree(rules)));

    TrialReport report = trial(settings, RECORDS, null, workload.offices());

    for (int rule = 0; rule < 2; rule++) {
      List<String> truth = pairs(settings.byRule().get(rule));
      TrialReport.RuleReport found = report.rules().get(rule);
      assertThat(found.pairs()).isEqualTo(Range.exactly(truth.size()));
      assertThat(found.unseenCluster()).isZero();
      assertThat(found.examples())
          .isNotEmpty()
          .allMatch(
              it ->
                  truth.contains(
                      name(it.officeA(), it.idA(), it.officeB(), it.idB(), it.overlap())));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, RECORDS})
  void aPairThatSeveralRulesFindCountsOnce(int sample) throws Exception {
    String rules =
        """
        [{"name": "loose", "threshold": "0.7"}, {"name": "usual"}, {"name": "strict", "threshold": "0.9"}]
        """;
    MatchSettings settings =
        MatchSettings.DEFAULT.withRules(RulesJson.parse(Json.MAPPER.readTree(rules)));

    TrialReport report = trial(settings, sample, null, workload.offices());

    long truth = pairs(settings.byRule().getFirst()).size();
    assertThat(truth).isBetween(report.pairs().low(), report.pairs().high());
    assertThat(report.pairs().high()).isLessThan(2 * truth);
    assertThat(report.pairsOfRules().expected()).isGreaterThan(2 * truth);
  }

  @Test
  void aSampleBracketsThePairs() throws Exception {
    Range pairs = trial(MatchSettings.DEFAULT, 500, null, workload.offices()).pairs();

    assertThat((long) pairs(MatchSettings.DEFAULT).size()).isBetween(pairs.low(), pairs.high());
    assertThat(pairs.high()).isLessThan(3 * pairs.low());
  }

  @Test
  void halfTheOfficesTellOfAll() throws Exception {
    TrialReport half =
        trial(
            MatchSettings.DEFAULT, RECORDS, new Size(RECORDS, 4), workload.offices().subList(0, 2));

    assertThat(half.loaded()).isEqualTo(new Size(RECORDS / 2, 2));
    assertThat((double) half.pairs().expected() / pairs(MatchSettings.DEFAULT).size())
        .isBetween(0.7, 1.4);
  }

  @Test
  void aRuleIsPricedByTheRecordsThatItCovers() throws Exception {
    MatchSettings sameByFields =
        new MatchSettings(Threshold.DEFAULT, "words", List.of("grantor", "grantee"));
    List<Rule> covering =
        List.of(
            new Rule("deeds", Map.of("kind", List.of("deed")), Map.of(), null, null, null, null));
    long[] bytes = new long[2];
    for (MatchSettings settings : List.of(sameByFields, sameByFields.withRules(covering))) {
      TrialReport.RuleReport rule =
          trial(settings, 100, null, workload.offices()).rules().getFirst();
      bytes[settings.rules().size()] = Objects.requireNonNull(rule.bytesByPart().get("signatures"));
    }

    assertThat((double) bytes[1] / (double) bytes[0]).isBetween(0.8, 1.25);
  }

  @Test
  void anOfficeThatIsAwayIsNamedAndLeftOut() throws Exception {
    List<String> offices = Stream.concat(workload.offices().stream(), Stream.of("away")).toList();

    TrialReport report = trial(MatchSettings.DEFAULT, 10, null, offices);

    assertThat(report.absent()).containsOnlyKeys("away");
    assertThat(report.loaded()).isEqualTo(new Size(RECORDS, 4));
  }

  @Test
  void anOfficeMayHaveProbesButNoSignedOne() {
    var none = new StepSignatures(List.of(new SignatureList(), new SignatureList()));

    assertThat(ProbeAnswer.decode(new ProbeAnswer(List.of(), none).encode()).signatures().count())
        .isZero();
  }

  @Test
  void mangledMessagesAreRefused() throws Exception {
    var office = new OfficeTrial(stores.getFirst());
    var census = new CensusRequest(List.of(MatchSettings.DEFAULT));
    var scope = new Scope(stores.getFirst().position(), MatchSettings.DEFAULT, 1);
    Plan plan =
        PlanLearner.learn(
            MatchSettings.DEFAULT,
            new TreeMap<>(),
            List.of(new OwnerCapacity("a", 1, 1, 1, 1)),
            Duration.ofHours(1),
            _ -> Map.of());
    var draw = new ProbeRequest(scope, plan, new long[] {1, 2}, new long[] {2}, 1000);
    ProbeAnswer drawn = office.draw(draw);
    Probes probes = Probes.of(drawn.records().stream().map(it -> it.tokens()).toList());
    var measure =
        new MeasureRequest(new ScanRequest(scope, new long[0], probes), plan, drawn.signatures());
    Fuzz fuzz = Fuzz.DEFAULT.withTrials(300);

    fuzz.check(census.encode(), CensusRequest::decode);
    fuzz.check(office.census(census).encode(), CensusAnswer::decode);
    fuzz.check(draw.encode(), ProbeRequest::decode);
    fuzz.check(drawn.encode(), ProbeAnswer::decode);
    fuzz.check(measure.encode(), MeasureRequest::decode);
    fuzz.check(office.measure(measure).encode(), MeasureAnswer::decode);
  }

  private TrialReport trial(
      MatchSettings settings, int sample, @Nullable Size planned, List<String> offices)
      throws InterruptedException {
    var spec =
        new TrialSpec(
            settings,
            sample,
            1,
            planned,
            offices,
            offices,
            Duration.ofHours(1),
            List.of(),
            0,
            false);
    return nodes.getFirst().trial(spec.toString(), () -> spec, Duration.ofMinutes(2)).orElseThrow();
  }

  private List<String> pairs(MatchSettings rule) {
    List<String> pairs = new ArrayList<>();
    new Oracle(Batch.of(workload, 0), rule)
        .select(_ -> true)
        .forEach(
            it -> pairs.add(name(it.officeA(), it.idA(), it.officeB(), it.idB(), it.overlap())));
    return pairs;
  }

  private static String name(String officeA, String idA, String officeB, String idB, int overlap) {
    return new TreeSet<>(List.of(officeA + idA, officeB + idB)) + " " + overlap;
  }
}
