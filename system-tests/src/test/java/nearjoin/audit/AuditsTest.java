package nearjoin.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.config.Timing;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Oracle;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Audits results that start as the oracle's, on three real stores. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AuditsTest {
  private static final int RECORDS = 1_500;

  private final MemoryNetwork network = new MemoryNetwork(1);
  private final List<Audits> nodes = new ArrayList<>();
  private final List<RecordStore> stores = new ArrayList<>();
  private final SortedMap<String, Position> cutoffs = new TreeMap<>();
  private final List<AuditedPair> truth = new ArrayList<>();

  private record Listed(List<AuditedPair> pairs) implements PublishedRun.Pairs {
    @Override
    public PublishedRun.Pairs ofRule(String rule) {
      return this;
    }

    @Override
    public List<Map<String, Partners>> partnersOf(List<PublishedRun.Name> records) {
      return records.stream().map(it -> partnersOf(it.office(), it.id())).toList();
    }

    List<AuditedPair> of(String office, String id) {
      return pairs.stream()
          .flatMap(pair -> Stream.of(pair, turned(pair)))
          .filter(pair -> pair.office().equals(office) && pair.id().equals(id))
          .toList();
    }

    private Map<String, Partners> partnersOf(String office, String id) {
      Map<String, Partners> byOffice = new TreeMap<>();
      of(office, id)
          .forEach(
              pair -> {
                var partner = new Partners.Partner(pair.otherId(), pair.overlap(), pair.union());
                byOffice
                    .computeIfAbsent(pair.otherOffice(), _ -> new Partners())
                    .add(partner, partner.digest());
              });
      return byOffice;
    }

    @Override
    public List<AuditedPair> draw(int count, RandomGenerator random) {
      return pairs.reversed().stream().limit(count).toList();
    }
  }

  @BeforeAll
  void fillStores(@TempDir Path folder) {
    var workload =
        new Workload(WorkloadSpec.of(RECORDS, 3, Profile.STORM, 4).withEqualOffices(true));
    var timing = Timing.of(Duration.ofMillis(100), Duration.ofMillis(200));
    for (String office : workload.offices()) {
      var store = RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office)));
      store.write(
          workload
              .live(workload.numberOf(office), 0)
              .map(record -> Change.put(new ValidRecord(record.id(), record.fieldsJson())))
              .toList());
      cutoffs.put(office, store.position());
      // No audit may see what happens after the cutoff.
      store.write(
          workload
              .liveIndexes(0, 0)
              .limit(200)
              .mapToObj(Workload::idOf)
              .map(Change::delete)
              .toList());
      stores.add(store);
      nodes.add(new Audits(network.join(office), store, network.traffic(office), timing));
    }
    new Oracle(Batch.of(workload, 0), MatchSettings.DEFAULT)
        .select(_ -> true)
        .forEach(
            p ->
                truth.add(
                    new AuditedPair(
                        p.officeA(), p.idA(), p.officeB(), p.idB(), p.overlap(), p.union())));
  }

  @AfterAll
  void close() {
    nodes.forEach(Audits::close);
    stores.forEach(RecordStore::close);
  }

  @Test
  void twoTokensWithOneHashMakeNoRightRunWrongAndHideNoFault(@TempDir Path folder)
      throws Exception {
    int words = 40_000;
    long seed = 288;
    String points =
        IntStream.range(10_000, 10_000 + words)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(" "));
    var survey = new ValidRecord("s", Json.bytes(Map.of("points", points)));
    var timing = Timing.of(Duration.ofSeconds(10), Duration.ofMinutes(2));
    List<RecordStore> opened = new ArrayList<>();
    List<Audits> two = new ArrayList<>();
    var own = new MemoryNetwork(1);
    SortedMap<String, Position> positions = new TreeMap<>();
    for (String office : List.of("a", "b")) {
      var store = RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office)));
      store.write(List.of(Change.put(survey)));
      positions.put(office, store.position());
      opened.add(store);
      two.add(new Audits(own.join(office), store, own.traffic(office), timing));
    }
    var scope = new Scope(positions.get("a"), MatchSettings.DEFAULT, seed);
    long[] hashes =
        scope.hashes(
            new Tokeniser(MatchSettings.DEFAULT).tokenise(Json.bytes(Map.of("points", points))));
    assertThat(Arrays.stream(hashes).distinct().count()).isEqualTo(words - 1);

    for (int overlap : List.of(words, words - 1)) {
      var listed = new Listed(List.of(new AuditedPair("a", "s", "b", "s", overlap, words)));
      var run = new PublishedRun(1, MatchSettings.DEFAULT, positions, listed);
      AuditReport report =
          two.getFirst()
              .audit("key" + overlap, () -> run, 10, seed, false, Duration.ofMinutes(10))
              .orElseThrow();
      assertThat(report.disagreements().isEmpty()).isEqualTo(overlap == words);
    }
    two.forEach(Audits::close);
    opened.forEach(RecordStore::close);
  }

  @Test
  void aScanOfEveryRecordFindsExactlyTheOraclesPairs() throws Exception {
    AuditReport report = audit(truth, RECORDS);

    assertThat(report.disagreements()).isEmpty();
    assertThat(report.pairsCompared()).isEqualTo(2L * truth.size()).isGreaterThan(1_000);
    assertThat(report.wrongRecordsBound()).isZero();
  }

  @Test
  void aSampleSaysWhatItRulesOut() throws Exception {
    AuditReport report = audit(truth, 300);

    assertThat(report.agrees()).isTrue();
    assertThat(report.sampled()).isEqualTo(300);
    assertThat(report.wrongRecordsBound()).isBetween(0.0099, 0.0100);
    assertThat(report.missRateBound()).isGreaterThan(report.wrongRecordsBound());
  }

  @Test
  void namesALonePairThatWasRemoved() throws Exception {
    AuditedPair lone =
        truth.stream()
            .filter(p -> new Listed(truth).of(p.office(), p.id()).size() == 1)
            .findAny()
            .orElseThrow();

    AuditReport report = audit(truth.stream().filter(p -> !p.equals(lone)).toList(), RECORDS);

    assertThat(report.agrees()).isFalse();
    assertThat(report.disagreements()).contains("missing: " + lone);
  }

  @Test
  void aSmallSampleSeesPairsRemovedFromALargeCluster() throws Exception {
    List<AuditedPair> thinned = truth.stream().filter(p -> !p.otherId().endsWith("9")).toList();

    assertThat(audit(thinned, 100).disagreements())
        .anyMatch(line -> line.startsWith("different: "));
  }

  @Test
  void scoringAgainExposesAnAddedPairAWrongScoreAndARecordThatNeverWas() throws Exception {
    AuditedPair real = truth.getFirst();
    List<AuditedPair> added =
        List.of(
            new AuditedPair("office-0000", "0000001", "office-0001", "0000002", 70, 72),
            new AuditedPair("office-0000", "0000001", "office-0001", "nobody", 70, 72),
            new AuditedPair(
                real.office(),
                real.id(),
                real.otherOffice(),
                real.otherId(),
                real.overlap(),
                real.union() + 1));
    for (AuditedPair wrong : added) {
      AuditReport report = audit(Stream.concat(truth.stream(), Stream.of(wrong)).toList(), 1);

      assertThat(report.disagreements()).anyMatch(line -> line.startsWith("false: " + wrong));
    }
  }

  @Test
  void anOfficeThatStaysAwayFailsTheAuditByName() {
    network.cut("office-0000", "office-0002");
    try {
      assertThatThrownBy(() -> audit(truth, 10)).hasMessageContaining("needs office-0002");
    } finally {
      network.heal();
    }
  }

  @Test
  void aPartialAuditNamesItAndStillFindsWhatIsWrongAmongTheOthers() throws InterruptedException {
    List<AuditedPair> others =
        truth.stream()
            .filter(it -> !List.of(it.office(), it.otherOffice()).contains("office-0002"))
            .toList();
    network.cut("office-0000", "office-0002");
    try {
      AuditReport report = audit(truth, RECORDS, true);
      assertThat(report.disagreements()).isEmpty();
      assertThat(report.unchecked())
          .extracting(AuditReport.Unchecked::office)
          .containsExactly("office-0002");
      assertThat(report.sampled()).isEqualTo(RECORDS - cutoffs.get("office-0002").records());
      assertThat(report.pairsCompared()).isEqualTo(2L * others.size());
      assertThat(report.wrongRecordsBound()).isPositive();

      List<AuditedPair> thinned =
          truth.stream().filter(it -> !it.equals(others.getLast())).toList();
      assertThat(audit(thinned, RECORDS, true).agrees()).isFalse();
    } finally {
      network.heal();
    }
  }

  private AuditReport audit(List<AuditedPair> published, int sample) throws InterruptedException {
    return audit(published, sample, false);
  }

  private AuditReport audit(List<AuditedPair> published, int sample, boolean partial)
      throws InterruptedException {
    var run = new PublishedRun(1, MatchSettings.DEFAULT, cutoffs, new Listed(published));
    return nodes
        .getFirst()
        .audit(UUID.randomUUID().toString(), () -> run, sample, 7, partial, Duration.ofMinutes(2))
        .orElseThrow();
  }

  private static AuditedPair turned(AuditedPair p) {
    return new AuditedPair(
        p.otherOffice(), p.otherId(), p.office(), p.id(), p.overlap(), p.union());
  }
}
