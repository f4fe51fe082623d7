package nearjoin.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.CapacityReport;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongRecordsTrialTest {
  private final MemoryNetwork network = new MemoryNetwork(1);

  @Test
  void fewerProbesAreDrawnSoThatAnOfficeIsSentNoMoreBytes(@TempDir Path folder) throws Exception {
    TrialReport report = trial(folder, 200, 1000, List.of());

    assertThat(report.rules().getFirst().sampled()).isBetween(30, 100);
    assertThat(network.traffic("b").byPhase().get(Trials.PHASE).received()).isLessThan(500_000);
  }

  @Test
  void allLabelsCountHoweverManyTokensTheirRecordsHave(@TempDir Path folder) throws Exception {
    List<Label> labels =
        IntStream.range(0, 2100)
            .mapToObj(id -> new Label(RecordPair.of("a", "d" + id, "b", "d" + id), false))
            .toList();

    assertThat(trial(folder, 2100, 2000, labels).accuracy().labelsUsed()).isEqualTo(2100);
  }

  private TrialReport trial(Path folder, int records, int words, List<Label> labels)
      throws Exception {
    Timing timing = Timing.of(Duration.ofSeconds(10), Duration.ofMinutes(2));
    List<String> offices = List.of("a", "b");
    List<AutoCloseable> opened = new ArrayList<>();
    List<Trials> nodes = new ArrayList<>();
    Random random = new Random(1);
    try {
      for (String office : offices) {
        var store = RecordStore.open(Disk.REAL, Stamps.of(office), List.of(folder.resolve(office)));
        store.write(IntStream.range(0, records).mapToObj(id -> deed(id, words, random)).toList());
        Transport transport = network.join(office);
        var capacity =
            new CapacityReport(new OwnerCapacity(office, 10_000_000, 2, 1L << 30, 1L << 40));
        transport.serve(SignatureRoutes.CAPACITY, (_, _) -> capacity.encode());
        nodes.add(new Trials(transport, network.traffic(office), timing));
        nodes.getLast().serve(store, () -> {});
        opened.addAll(List.of(nodes.getLast(), store));
      }
      var spec =
          new TrialSpec(
              MatchSettings.DEFAULT,
              TrialSpec.USUAL_SAMPLE,
              1,
              null,
              offices,
              offices,
              Duration.ofHours(1),
              labels,
              0,
              false);

      return nodes.getFirst().trial("key", () -> spec, Duration.ofMinutes(10)).orElseThrow();
    } finally {
      for (AutoCloseable each : opened) {
        each.close();
      }
    }
  }

  private static Change deed(int id, int words, Random random) {
    String text =
        random.ints(words, 0, 1_000_000).mapToObj(it -> "w" + it).collect(Collectors.joining(" "));
    return Change.put(new ValidRecord("d" + id, Json.bytes(Map.of("text", text))));
  }
}
