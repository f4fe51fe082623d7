package nearjoin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongRecordsAuditTest {
  private record NoPairs() implements PublishedRun.Pairs {
    @Override
    public PublishedRun.Pairs ofRule(String rule) {
      return this;
    }

    @Override
    public List<Map<String, Partners>> partnersOf(List<PublishedRun.Name> records) {
      return Collections.nCopies(records.size(), Map.of());
    }

    @Override
    public List<AuditedPair> draw(int count, RandomGenerator random) {
      return List.of();
    }
  }

  @Test
  void aSampleWithMoreTokensThanTheHeapHoldsIsCheckedInParts(@TempDir Path folder)
      throws Exception {
    SmallHeap.run(192, getClass(), "audit", folder);
  }

  @Test
  void aSmallerHeapTakesSmallerParts(@TempDir Path folder) throws Exception {
    SmallHeap.run(64, getClass(), "auditFewer", folder);
  }

  static void audit(Path folder) throws InterruptedException {
    auditOf(2_400, folder);
  }

  static void auditFewer(Path folder) throws InterruptedException {
    auditOf(600, folder);
  }

  private static void auditOf(int records, Path folder) throws InterruptedException {
    MemoryNetwork network = new MemoryNetwork(1);
    Timing timing = Timing.of(Duration.ofSeconds(10), Duration.ofMinutes(2));
    SortedMap<String, Position> cutoffs = new TreeMap<>();
    List<Audits> nodes = new ArrayList<>();
    for (String office : List.of("a", "b")) {
      var store = RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office)));
      // The one record of b is a copy of the last of a.
      int first = office.equals("a") ? 0 : records - 1;
      store.write(IntStream.range(first, records).mapToObj(LongRecordsAuditTest::survey).toList());
      cutoffs.put(office, store.position());
      nodes.add(new Audits(network.join(office), store, network.traffic(office), timing));
    }
    var run = new PublishedRun(1, MatchSettings.DEFAULT, cutoffs, new NoPairs());

    AuditReport report =
        nodes
            .getFirst()
            .audit("key", () -> run, 10_000, 7, false, Duration.ofMinutes(10))
            .orElseThrow();

    assertThat(report.sampled()).isEqualTo(records + 1);
    assertThat(report.disagreements()).hasSize(2).allMatch(line -> line.startsWith("missing: "));
  }

  private static Change survey(int number) {
    String points =
        IntStream.range(0, 1000)
            .mapToObj(at -> "" + (1000 * number + at))
            .collect(Collectors.joining(" x "));
    return Change.put(new ValidRecord("s" + number, Json.bytes(Map.of("points", points))));
  }
}
